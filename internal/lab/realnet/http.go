package realnet

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
)

// DialFunc opens a connection to a host:port.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// NewTransport returns an HTTP transport with no open connections.
func NewTransport(dial DialFunc) *http.Transport {
	return &http.Transport{
		DialContext:        func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		DisableCompression: true,
	}
}

// FetchBody follows redirects from url, and returns the body of a 200 response with a length.
func FetchBody(ctx context.Context, transport http.RoundTripper, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Transport: transport}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.ContentLength < 0 {
		return nil, fmt.Errorf("GET %s returned status %d and Content-Length %d, expected 200 and a length",
			url, response.StatusCode, response.ContentLength)
	}
	body := make([]byte, response.ContentLength)
	_, err = io.ReadFull(response.Body, body)
	return body, err
}

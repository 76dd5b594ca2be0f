package realnet

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"bitlark.example/bitlark/internal/lab/labtls"
	"bitlark.example/bitlark/internal/lab/runner/wire"
)

// NewTransport returns an HTTP transport with no open connections. It uses TLS unless identity is nil.
func NewTransport(dialSocket labtls.DialFunc, identity *labtls.Identity) *http.Transport {
	return wire.NewPooledTransport(labtls.WrapDialer(dialSocket, identity))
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

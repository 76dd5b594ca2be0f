package wire

import (
	"context"
	"net"
	"net/http"
	"time"
)

// idleTimeout closes the connections to nodes that a client has stopped using.
const idleTimeout = 5 * time.Second

// NewPooledTransport returns a standard transport over dial, for the few clients that send bodies
// or concurrent requests.
func NewPooledTransport(dial DialFunc) *http.Transport {
	return &http.Transport{
		DialContext:        func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		DisableCompression: true,
		IdleConnTimeout:    idleTimeout,
	}
}

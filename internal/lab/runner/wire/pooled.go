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
// or concurrent requests. For an https URL, dial performs the handshake.
func NewPooledTransport(dial DialFunc) *http.Transport {
	dialContext := func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }
	return &http.Transport{
		DialContext:        dialContext,
		DialTLSContext:     dialContext,
		DisableCompression: true,
		IdleConnTimeout:    idleTimeout,
	}
}

package wire

import (
	"context"
	"net"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// idleTimeout closes the connections to nodes that a client has stopped using.
const idleTimeout = 5 * time.Second

// NewPooledTransport returns a standard transport over dial, for the few clients that send bodies
// or concurrent requests. For an https URL, dial performs the handshake.
func NewPooledTransport(dial DialFunc) *http.Transport {
	dialContext := func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }
	return &http.Transport{
		DialContext:         dialContext,
		DialTLSContext:      dialContext,
		MaxIdleConnsPerHost: api.MaxPartsInFlight,
		DisableCompression:  true,
		IdleConnTimeout:     idleTimeout,
	}
}

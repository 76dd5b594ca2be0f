package peer

import (
	"context"
	"net"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	maxIdleConnectionsPerNode = 8
	// idleConnectionTimeout is below that of package httpserver, so the client closes first.
	idleConnectionTimeout = 20 * time.Second
)

// NewHTTPTransport returns a transport for URLs of the form http://NODE-ID/path, which it sends
// to the listener of protocol on that node.
func (n *Network) NewHTTPTransport(protocol string) *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			id, _, err := net.SplitHostPort(address)
			if err != nil {
				return nil, err
			}
			return n.Dial(ctx, cluster.NodeID(id), protocol)
		},
		MaxIdleConnsPerHost: maxIdleConnectionsPerNode,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
	}
}

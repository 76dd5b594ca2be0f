package peer

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// A connection that finds no idle slot is closed, and the next burst of requests pays a TLS handshake for it.
	maxIdleConnectionsPerNode = 1024
	// maxDialsPerNode lets a slow node complete the handshakes that have begun. Further requests also take a connection that becomes idle.
	maxDialsPerNode = 32
	// idleConnectionTimeout is below that of package httpserver, so the client closes first.
	idleConnectionTimeout = 20 * time.Second
)

// NewHTTPTransport returns a transport for URLs of the form http://NODE-ID/path, which it sends
// to the listener of protocol on that node.
func (n *Network) NewHTTPTransport(protocol string) *http.Transport {
	var dialSlots sync.Map // Node ID to *semaphore.Weighted.
	return &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			id, _, err := net.SplitHostPort(address)
			if err != nil {
				return nil, err
			}
			slots, _ := dialSlots.LoadOrStore(id, semaphore.NewWeighted(maxDialsPerNode))
			ctx, cancel := context.WithTimeout(ctx, handshakeTimeout) // The transport does not end a dial with its request.
			defer cancel()
			if err := slots.(*semaphore.Weighted).Acquire(ctx, 1); err != nil {
				return nil, fmt.Errorf("dial node %q: %d other dials have not ended: %w", id, maxDialsPerNode, err)
			}
			defer slots.(*semaphore.Weighted).Release(1)
			return n.Dial(context.WithoutCancel(ctx), cluster.NodeID(id), protocol)
		},
		MaxIdleConnsPerHost: maxIdleConnectionsPerNode,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
	}
}

package peer

import (
	"maps"
	"net"
	"slices"
	"sync"

	"bitlark.example/bitlark/internal/cluster"
)

// Conn is a connection whose remote end has proved that it holds a cluster secret.
type Conn struct {
	net.Conn
	Peer cluster.NodeID

	unregister func()
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.unregister()
	return c.Conn.Close()
}

// registerConnection counts connection for ListConnectedPeers until the result is closed.
func (n *Network) registerConnection(connection net.Conn, peer cluster.NodeID) *Conn {
	addCount := func(delta int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.connectionCounts[peer] += delta; n.connectionCounts[peer] == 0 {
			delete(n.connectionCounts, peer)
		}
	}
	addCount(1)
	return &Conn{Conn: connection, Peer: peer, unregister: sync.OnceFunc(func() { addCount(-1) })}
}

// ListConnectedPeers returns the nodes with which a connection of any protocol is open.
func (n *Network) ListConnectedPeers() []cluster.NodeID {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Keys(n.connectionCounts))
}

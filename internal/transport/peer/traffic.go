package peer

import (
	"sync"
	"sync/atomic"
)

// TrafficKey identifies the connections of one protocol with the nodes of one region.
type TrafficKey struct{ Region, Protocol string }

// trafficTable maps each TrafficKey to the *atomic.Uint64 that counts its sent bytes.
type trafficTable struct{ counters sync.Map }

// findCounter returns nil while the roster lacks the peer of connection, which may have registered a moment ago.
func (n *Network) findCounter(connection *Conn) *atomic.Uint64 {
	region := n.options.Roster.GetRoster().GetRegion(connection.Peer)
	if region == "" {
		return nil
	}
	counter, _ := n.traffic.counters.LoadOrStore(TrafficKey{region, connection.protocol}, new(atomic.Uint64))
	return counter.(*atomic.Uint64)
}

// Write counts the bytes for Network.ListSentBytes.
func (c *Conn) Write(data []byte) (int, error) {
	length, err := c.Conn.Write(data)
	counter := c.sentBytes.Load()
	if counter == nil {
		if counter = c.network.findCounter(c); counter == nil {
			return length, err
		}
		c.sentBytes.Store(counter)
	}
	counter.Add(uint64(length))
	return length, err
}

// ListSentBytes returns the bytes that this node has sent to members, without the overhead of TLS and TCP.
func (n *Network) ListSentBytes() map[TrafficKey]uint64 {
	totals := make(map[TrafficKey]uint64)
	for key, counter := range n.traffic.counters.Range {
		totals[key.(TrafficKey)] = counter.(*atomic.Uint64).Load()
	}
	return totals
}

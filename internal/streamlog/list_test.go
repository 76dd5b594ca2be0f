package streamlog

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// mutedConn discards what it receives while isMuted returns true.
type mutedConn struct {
	net.Conn
	isMuted func() bool
}

func (c mutedConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isMuted() {
			return count, err
		}
	}
}

func TestListingDoesNotWaitForASilentHolder(t *testing.T) {
	for _, isOwnerSilent := range []bool{true, false} {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			var mutedPair atomic.Value
			c.fabric.WrapConn = func(from, to cluster.NodeID, connection net.Conn) net.Conn {
				return mutedConn{connection, func() bool { return mutedPair.Load() == [2]cluster.NodeID{from, to} }}
			}
			c.servers[0].publishSegments(t, 0, 4)
			owner, silent := c.getHolders()
			if isOwnerSilent {
				silent = owner
			}
			reader, startedAt := c.getBystander(), time.Now()
			mutedPair.Store([2]cluster.NodeID{reader.options.Self.ID, silent.options.Self.ID})
			listing, err := reader.ListWindow(t.Context(), testStream)
			infos := listing.Segments
			if elapsed := time.Since(startedAt); err != nil || len(infos) != 5 || elapsed >= readHedgeDelay {
				t.Errorf("owner silent %v: ListWindow() = %d segments, %v after %v; expected 5 at once", isOwnerSilent, len(infos), err, elapsed)
			}
		})
	}
}

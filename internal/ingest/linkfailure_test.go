package ingest

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// interregionalConn discards all bytes while isCut is set.
type interregionalConn struct {
	net.Conn
	isCut *atomic.Bool
}

func (c interregionalConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isCut.Load() {
			return count, err
		}
	}
}

func (c interregionalConn) Write(content []byte) (int, error) {
	if c.isCut.Load() {
		return len(content), nil
	}
	return c.Conn.Write(content)
}

func TestOwnerKeepsItsStreamWhenTwoRegionsLoseTheirLink(t *testing.T) {
	for _, serversPerRegion := range []int{2, 3, 7} {
		for phase := range 5 {
			runInBubble(t, func(t *testing.T) {
				var isCut atomic.Bool
				c := startCluster(t, 2, serversPerRegion)
				c.fabric.WrapConn = func(from, to cluster.NodeID, connection net.Conn) net.Conn {
					sender, _ := c.fabric.Roster.GetMember(from)
					if receiver, _ := c.fabric.Roster.GetMember(to); sender.Region == receiver.Region {
						return connection
					}
					return interregionalConn{connection, &isCut}
				}
				owner := c.servers[0]
				owner.publishSegments(t, 0, 2)
				time.Sleep(time.Duration(phase) * 100 * time.Millisecond)
				isCut.Store(true)
				time.Sleep(15 * time.Second)
				if actual, _ := c.getHolders(); actual != owner {
					t.Fatalf("owner with %d servers in each region, in phase %d = %s, expected server-0", serversPerRegion, phase, actual.options.Self.ID)
				}
				owner.publishSegments(t, 3, 4)
				owner.expectWindow(t, 4)
			})
		}
	}
}

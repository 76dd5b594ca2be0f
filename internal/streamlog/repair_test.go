package streamlog

import (
	"net"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// rateLimitedConn carries one byte in each millisecond and direction, like a connection whose TCP window is full.
type rateLimitedConn struct{ net.Conn }

func (c rateLimitedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), 100)])
	time.Sleep(time.Duration(byteCount) * time.Millisecond)
	return byteCount, err
}

func (c rateLimitedConn) Write(data []byte) (int, error) {
	defer time.Sleep(time.Duration(len(data)) * time.Millisecond)
	return c.Conn.Write(data)
}

func TestRepairIsFasterThanOneConnection(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const segmentCount, timeout = 140, 12 * time.Second // One connection needs 18 s.
		t.Cleanup(func() { time.Sleep(time.Minute) })       // Outlasts the sleeps of the connections.
		c := startCluster(t, 1, 3)
		c.fabric.WrapConn = func(_, _ cluster.NodeID, connection net.Conn) net.Conn { return rateLimitedConn{connection} }
		c.servers[0].publishSegments(t, 0, segmentCount-1)
		owner, _ := c.getHolders()
		successor := c.getBystander()
		owner.stop()
		time.Sleep(timeout)
		if summary := successor.getSummary(); summary.BackedUpCount != 1 || summary.UnrepairedCount > 0 {
			t.Errorf("summary of the new backup after %v = %+v, expected one stream without unrepaired segments", timeout, summary)
		}
	})
}

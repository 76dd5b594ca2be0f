package streamlog

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
)

const largeWriteBytes = 900

// largeWriteConn delays each write of largeWriteBytes by delay. If that is negative, it discards that write and all
// later ones, as TCP does behind a packet that never arrives.
type largeWriteConn struct {
	net.Conn
	delay     *atomic.Int64
	isStalled atomic.Bool
}

func (c *largeWriteConn) Write(content []byte) (int, error) {
	if delay := time.Duration(c.delay.Load()); len(content) >= largeWriteBytes {
		c.isStalled.Store(c.isStalled.Load() || delay < 0)
		time.Sleep(delay)
	}
	if c.isStalled.Load() {
		return len(content), nil
	}
	return c.Conn.Write(content)
}

// startLargeWriteCluster returns a cluster whose first server owns the stream, and the delay of large writes to that server.
func startLargeWriteCluster(t *testing.T) (*testCluster, *atomic.Int64) {
	c, delay := startCluster(t, 1, 3), new(atomic.Int64)
	c.fabric.WrapConn = func(_, to cluster.NodeID, connection net.Conn) net.Conn {
		if to != c.servers[0].options.Self.ID {
			return connection
		}
		return &largeWriteConn{Conn: connection, delay: delay}
	}
	c.servers[0].publishSegments(t, 0, 1)
	return c, delay
}

func TestOwnerThatGetsNoLargePacketsIsReplaced(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, delay := startLargeWriteCluster(t)
		delay.Store(-1)
		forwarder, startedAt := c.getBystander(), time.Now()
		for forwarder.serveRequest(newUpload("a", 2, make([]byte, largeWriteBytes))).Code != http.StatusCreated {
			if elapsed := time.Since(startedAt); elapsed > 10*time.Second {
				t.Fatalf("no save within %v, expected another owner", elapsed)
			}
		}
		if owner, backup := c.getHolders(); owner == c.servers[0] || backup == c.servers[0] {
			t.Error("the server that gets no large packets is still a holder")
		}
	})
}

func TestOwnerThatGetsLongSegmentsSlowlyKeepsItsStream(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, delay := startLargeWriteCluster(t)
		epoch, forwarder := c.metadata.getRecord(testStream).Epoch, c.getBystander()
		for index := 2; index < 12; index++ {
			request, encodedAt := newUpload("a", index, make([]byte, largeWriteBytes)), time.Now()
			request.Header.Set(api.HeaderDuration, "10")
			if response := forwarder.serveRequest(request); response.Code != http.StatusCreated {
				t.Fatalf("upload %d = %d %s, expected 201", index, response.Code, response.Body)
			}
			delay.Store(min(delay.Load()+int64(2*time.Second), int64(5*time.Second)))
			time.Sleep(time.Until(encodedAt.Add(10 * time.Second)))
		}
		if actual := c.metadata.getRecord(testStream).Epoch; actual != epoch {
			t.Errorf("epoch = %d, expected %d", actual, epoch)
		}
	})
}

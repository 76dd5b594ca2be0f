package ingest

import (
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
)

// slowPathConn writes 100 bytes at a time, at the rate that its path sets.
type slowPathConn struct {
	net.Conn
	timePerByte *atomic.Int64
}

func (c slowPathConn) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, 100) {
		byteCount, err := c.Conn.Write(chunk)
		if writtenCount += byteCount; err != nil {
			return writtenCount, err
		}
		if len(data) > 1000 { // Pings have their own connection, and need no share of the path.
			time.Sleep(time.Duration(int64(byteCount) * c.timePerByte.Load()))
		}
	}
	return writtenCount, nil
}

// startSlowPathCluster returns a cluster with the window of a broadcast of 10 s segments, in which each
// connection then needs transferTime for a segment.
func startSlowPathCluster(t *testing.T, segmentCount int, transferTime time.Duration) *testCluster {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Outlasts the sleeps of the connections.
	c, timePerByte := startCluster(t, 1, 3), new(atomic.Int64)
	c.fabric.WrapConn = func(_, _ cluster.NodeID, connection net.Conn) net.Conn { return slowPathConn{connection, timePerByte} }
	for index := range segmentCount {
		c.servers[0].uploadLongSegment(t, index)
		time.Sleep(10 * time.Second)
	}
	timePerByte.Store(int64(transferTime / testMaxSegmentBytes))
	return c
}

func (s *testServer) uploadLongSegment(t *testing.T, index int) {
	t.Helper()
	for range 5 { // An upload waits for 4 s.
		request := newUpload("a", index, make([]byte, testMaxSegmentBytes))
		request.Header.Set(api.HeaderDuration, "10")
		if s.serveRequest(request).Code < http.StatusMultipleChoices {
			return
		}
	}
	t.Fatalf("upload %d was not saved in 5 attempts", index)
}

func TestRepairOnASlowPathSendsEachSegmentOnce(t *testing.T) {
	for segmentCount, transferTime := range map[int]time.Duration{24: 7 * time.Second, 8: 20 * time.Second} {
		runInBubble(t, func(t *testing.T) {
			c := startSlowPathCluster(t, segmentCount, transferTime)
			owner, backup := c.getHolders()
			successor := c.getBystander()
			backup.stop()
			time.Sleep(55 * time.Second)
			if summary := successor.getSummary(); summary.EntryCount != segmentCount {
				t.Errorf("with %v for a segment, the summary of the new backup = %+v, expected %d segments", transferTime, summary, segmentCount)
			}
			if actual := int(testutil.ToFloat64(owner.metrics.repairBytes)) / testMaxSegmentBytes; actual != segmentCount {
				t.Errorf("with %v for a segment, the repair sent %d segments, expected %d", transferTime, actual, segmentCount)
			}
		})
	}
}

func TestLongSegmentIsNotSentAgainDuringItsTransfer(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const transferTime = 5500 * time.Millisecond
		c := startSlowPathCluster(t, 1, transferTime)
		for index := 1; index < 8; index++ {
			startedAt := time.Now()
			c.servers[0].uploadLongSegment(t, index)
			if elapsed := time.Since(startedAt); elapsed > transferTime+time.Second/2 {
				t.Fatalf("save %d took %v, expected about %v", index, elapsed, transferTime)
			}
			time.Sleep(time.Until(startedAt.Add(10 * time.Second)))
		}
	})
}

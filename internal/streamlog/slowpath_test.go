package streamlog

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/timing"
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

// slowBodyEgress makes each segment that a server reads for another one take 4 s.
type slowBodyEgress struct{ Egress }

func (e slowBodyEgress) AcquireGrant(ctx context.Context, _ egress.Class, _ int, _ time.Time) error {
	timing.SleepFor(ctx, 4*time.Second)
	return ctx.Err()
}

func TestFetchThatIsTooSlowBetweenServersIsRedirectedToAHolder(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 1)
		c.wrapEgress = func(inner Egress) Egress { return slowBodyEgress{inner} }
		for _, server := range c.servers {
			server.stop()
			c.startServer(server.index, server.disk.SimulateRestart())
		}
		c.servers[0].publishSegments(t, 0, 1)
		const path = "/v1/streams/" + testStream + "/segments/1?signature=s"
		startedAt := time.Now()
		response := c.getBystander().serveRequest(httptest.NewRequest(http.MethodGet, path, nil))
		owner, backup := c.getHolders()
		expected := []string{owner.options.Self.PublicURL + path, backup.options.Self.PublicURL + path}
		if location := response.Header().Get("Location"); response.Code != http.StatusTemporaryRedirect || !slices.Contains(expected, location) || time.Since(startedAt) > readTimeout {
			t.Fatalf("fetch = %d with Location %q after %v, expected 307 to one of %q within %v", response.Code, location, time.Since(startedAt), expected, readTimeout)
		}
		owner.expectSegment(t, 0)
	})
}

package streamlog

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// latencyConn delivers each write after latency, in order and at any rate.
type latencyConn struct {
	net.Conn
	latency *atomic.Int64

	mu sync.Mutex
	// lastDelivery, unless nil, is closed once the latest write has been delivered.
	lastDelivery chan struct{}
}

func (c *latencyConn) Write(data []byte) (int, error) {
	latency := time.Duration(c.latency.Load())
	if latency == 0 {
		return c.Conn.Write(data)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	copied, previous, delivery := bytes.Clone(data), c.lastDelivery, make(chan struct{})
	c.lastDelivery = delivery
	time.AfterFunc(latency, func() {
		defer close(delivery)
		if previous != nil {
			<-previous
		}
		_, _ = c.Conn.Write(copied) // The reader reports a closed connection.
	})
	return len(data), nil
}

// addLatency returns a connection that is connection with latency in each direction.
func addLatency(connection net.Conn, latency *atomic.Int64) net.Conn {
	delayed, proxy := net.Pipe()
	copyBytes := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(&latencyConn{Conn: destination, latency: latency}, source) // An error closes the other end.
	}
	go copyBytes(connection, proxy)
	go copyBytes(proxy, connection)
	return delayed
}

// windowShape describes streamCount streams with equal windows.
type windowShape struct {
	streamCount, segmentCount, segmentBytes int
	duration                                time.Duration
}

// publishWindows saves the segments of shapes at the first server, and returns their count.
func (c *testCluster) publishWindows(shapes ...windowShape) (segmentCount int) {
	for shapeIndex, shape := range shapes {
		for index := range shape.segmentCount {
			c.publishRound(shapeIndex, shape, index)
			segmentCount += shape.streamCount
			time.Sleep(shape.duration)
		}
	}
	return segmentCount
}

// publishRound saves the segment with index of each stream of shape.
func (c *testCluster) publishRound(shapeIndex int, shape windowShape, index int) {
	for streamIndex := range shape.streamCount {
		upload := ingest.Upload{
			Stream: fmt.Sprintf("stream-%d-%d", shapeIndex, streamIndex), Key: testKey, BroadcastID: "a", Index: uint64(index),
			Duration: shape.duration, Body: make([]byte, shape.segmentBytes),
		}
		if _, err := c.servers[0].UploadSegment(c.t.Context(), upload); err != nil {
			c.t.Fatal(err)
		}
	}
}

// expectDistantRepair requires that a backup with an empty disk has the windows of shapes after 60 s.
func expectDistantRepair(t *testing.T, roundTrip time.Duration, shapes ...windowShape) {
	if missingCount := countMissingAfterRepairTime(t, roundTrip, shapes...); missingCount != 0 {
		t.Errorf("%d segments are missing 60 s after the loss of the disk, expected 0", missingCount)
	}
}

// countMissingAfterRepairTime returns how many segments of shapes a backup lacks 60 s after the loss of its disk.
func countMissingAfterRepairTime(t *testing.T, roundTrip time.Duration, shapes ...windowShape) int {
	return countMissingAfterRepairOnPath(t, roundTrip, addLatency, shapes...)
}

// countMissingAfterRepairOnPath is countMissingAfterRepairTime with wrapConnection in place of addLatency.
func countMissingAfterRepairOnPath(t *testing.T, roundTrip time.Duration, wrapConnection func(net.Conn, *atomic.Int64) net.Conn, shapes ...windowShape) int {
	successor, segmentCount := startDistantRepair(t, roundTrip, wrapConnection, shapes...)
	time.Sleep(60 * time.Second)
	return segmentCount - successor.getSummary().EntryCount
}

// startDistantRepair saves shapes, and restarts their backup with an empty disk.
func startDistantRepair(
	t *testing.T, roundTrip time.Duration, wrapConnection func(net.Conn, *atomic.Int64) net.Conn, shapes ...windowShape,
) (successor *testServer, segmentCount int) {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Outlasts the delayed writes.
	c, latency := startCluster(t, 2, 1), new(atomic.Int64)
	c.fabric.WrapConn = func(_, _ cluster.NodeID, connection net.Conn) net.Conn { return wrapConnection(connection, latency) }
	segmentCount = c.publishWindows(shapes...)
	latency.Store(int64(roundTrip / 2))
	c.servers[1].stop()
	return c.startServer(1, memfs.New()), segmentCount
}

func TestRepairOfShortSegmentsFromADistantSourceEndsInTime(t *testing.T) {
	for _, test := range []struct {
		roundTrip                 time.Duration
		streamCount, segmentCount int
	}{
		{300 * time.Millisecond, 1, 3600}, {300 * time.Millisecond, 64, 210},
		{600 * time.Millisecond, 64, 158}, {2900 * time.Millisecond, 1, 1000},
	} {
		t.Run(fmt.Sprint(test.streamCount, " streams at ", test.roundTrip), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				expectDistantRepair(t, test.roundTrip, windowShape{test.streamCount, test.segmentCount, 1, 50 * time.Millisecond})
			})
		})
	}
}

// The fetches of small segments wait behind the large ones, which take 49 s of the link.
func TestRepairOfMixedSegmentsFromADistantSourceEndsInTime(t *testing.T) {
	for _, roundTrip := range []time.Duration{170 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				expectDistantRepair(t, roundTrip, windowShape{50, 30, testMaxSegmentBytes, 7 * time.Second}, windowShape{32, 150, 1, 50 * time.Millisecond})
			})
		})
	}
}

// The large segments take 53.1 s of the link, so the small ones must not need round trips after them.
func TestRepairOfSmallSegmentsKeepsUpWithThatOfLargeOnes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		expectDistantRepair(t, 600*time.Millisecond, windowShape{54, 30, testMaxSegmentBytes, 7 * time.Second}, windowShape{32, 150, 1, 50 * time.Millisecond})
	})
}

// slowProtocolConn needs 2 s for a segment if its handshake names protocol.
type slowProtocolConn struct {
	slowPathConn
	protocol  string
	slowCount *atomic.Int64
	// hasWritten is true after the handshake. The answers in later writes name the protocols of other connections.
	hasWritten *atomic.Bool
}

func (c slowProtocolConn) Write(data []byte) (int, error) {
	if !c.hasWritten.Swap(true) && bytes.Contains(data, []byte(c.protocol)) {
		c.timePerByte.Store(int64(2 * time.Second / testMaxSegmentBytes))
		c.slowCount.Add(1)
	}
	return c.slowPathConn.Write(data)
}

// A quarter of the segments would take 150 s on the slow connection.
func TestOneSlowConnectionDoesNotMakeARepairLate(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var slowCount atomic.Int64
		wrapConnection := func(connection net.Conn, latency *atomic.Int64) net.Conn {
			path := slowPathConn{addLatency(connection, latency), new(atomic.Int64)}
			return slowProtocolConn{path, "ingest-repair-1", &slowCount, new(atomic.Bool)}
		}
		missingCount := countMissingAfterRepairOnPath(t, 170*time.Millisecond, wrapConnection, windowShape{10, 30, testMaxSegmentBytes, 7 * time.Second})
		if slowCount.Load() != 1 {
			t.Fatalf("%d connections were slow, expected 1", slowCount.Load())
		}
		if missingCount != 0 {
			t.Errorf("%d segments are missing 60 s after the loss of the disk, expected 0", missingCount)
		}
	})
}

// fullLinkShape takes 54.1 s of the link.
var fullLinkShape = windowShape{55, 30, testMaxSegmentBytes, 7 * time.Second}

func TestRepairThatNeedsMostOfTheLinkEndsInTime(t *testing.T) {
	runInBubble(t, func(t *testing.T) { expectDistantRepair(t, 170*time.Millisecond, fullLinkShape) })
}

// waitForRepair returns once successor stores segmentCount segments, or fails after timeout.
func waitForRepair(t *testing.T, successor *testServer, segmentCount int, timeout time.Duration) {
	t.Helper()
	for startedAt := time.Now(); successor.getSummary().EntryCount < segmentCount; time.Sleep(100 * time.Millisecond) {
		if time.Since(startedAt) >= timeout {
			t.Fatalf("the backup has %d of %d segments after %v, expected all", successor.getSummary().EntryCount, segmentCount, timeout)
		}
	}
}

// estimateRepairTime returns the value of the gauge that warns operators.
func (s *testServer) estimateRepairTime() time.Duration {
	return s.options.Egress.(*egress.Scheduler).EstimateRepairTime(s.EstimateLargestRepairBytes())
}

// No repair ends before its bytes have crossed the link, and the connections and the takeover need round trips before that.
func TestRepairNeedsOnlyItsLinkTimeAndFourRoundTrips(t *testing.T) {
	const roundTrip = 2500 * time.Millisecond
	for _, shape := range []windowShape{fullLinkShape, {50, 150, 750, 1500 * time.Millisecond}} {
		runInBubble(t, func(t *testing.T) {
			successor, segmentCount := startDistantRepair(t, roundTrip, addLatency, shape)
			linkTime := time.Duration(segmentCount*shape.segmentBytes*8) * time.Second / (testCapacityBps * 98 / 100)
			waitForRepair(t, successor, segmentCount, linkTime+4*roundTrip)
		})
	}
}

// Of the streams, 30 continue. Their copies take 14% of the link, so the link cannot carry all bytes in 60 s.
func TestRepairThatExceedsTheLinkIsAnnouncedAndRefusesNoSave(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, liveShape := startCluster(t, 2, 1), fullLinkShape
		segmentCount := c.publishWindows(fullLinkShape)
		if actual := c.servers[0].estimateRepairTime(); actual < 60*time.Second {
			t.Errorf("estimated repair time = %v, expected over 60 s", actual)
		}
		c.servers[1].stop()
		successor, deadline := c.startServer(1, memfs.New()), time.Now().Add(60*time.Second)
		liveShape.streamCount = 30
		for index := liveShape.segmentCount; time.Until(deadline) > liveShape.duration; index++ {
			time.Sleep(liveShape.duration)
			c.publishRound(0, liveShape, index)
			segmentCount += liveShape.streamCount
		}
		time.Sleep(time.Until(deadline))
		if summary := successor.getSummary(); summary.UnrepairedCount != segmentCount-summary.EntryCount {
			t.Errorf("the backup reports %d unrepaired segments, expected %d", summary.UnrepairedCount, segmentCount-summary.EntryCount)
		}
		waitForRepair(t, successor, segmentCount, 10*time.Second)
	})
}

// The link time and the 2.5 round trips of a connection and its first answer add up to 59.1 s.
func TestRepairEndsInTimeIfItsLinkAndPathAllowIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		missingCount := countMissingAfterRepairTime(t, 2*time.Second, fullLinkShape)
		if segmentCount := fullLinkShape.streamCount * fullLinkShape.segmentCount; missingCount > segmentCount/4 {
			t.Fatalf("%d of %d segments are missing, expected a repair that is only a few seconds late", missingCount, segmentCount)
		}
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if missingCount != 0 {
				t.Errorf("%d segments are missing 60 s after the loss of the disk, expected 0", missingCount)
			}
		})
	})
}

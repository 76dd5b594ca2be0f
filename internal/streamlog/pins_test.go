package streamlog

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// refusingEgress has no link time for window fetches while isRefusing is true.
type refusingEgress struct {
	Egress
	isRefusing *atomic.Bool
}

func (e refusingEgress) AcquireGrant(ctx context.Context, class egress.Class, bytes int, deadline time.Time) error {
	if class == egress.ClassWindow && e.isRefusing.Load() {
		return egress.ErrLinkBusy
	}
	return e.Egress.AcquireGrant(ctx, class, bytes, deadline)
}

func (e refusingEgress) WriteBody(ctx context.Context, writer http.ResponseWriter, class egress.Class, body []byte, deadline time.Time) error {
	if e.isRefusing.Load() {
		return egress.ErrLinkBusy
	}
	return e.Egress.WriteBody(ctx, writer, class, body, deadline)
}

func (s *testServer) setLinkRefusal(isRefusing bool) {
	s.options.Egress.(refusingEgress).isRefusing.Store(isRefusing)
}

func (s *testServer) setMemoryRefusal(isRefusing bool) {
	memory := &s.windowFetches.memory
	memory.mu.Lock()
	defer memory.mu.Unlock()
	if memory.freeBytes = 0; !isRefusing {
		memory.freeBytes = fetchMemorySegments * testMaxSegmentBytes
	}
}

// startClusterAtWindowEnd returns once segment 1 of an ended broadcast is in the last seconds of the window.
func startClusterAtWindowEnd(t *testing.T) *testCluster {
	c := startCluster(t, 1, 4)
	c.wrapEgress = func(inner Egress) Egress { return refusingEgress{inner, new(atomic.Bool)} }
	for index, server := range c.servers {
		server.stop()
		c.startServer(index, memfs.New())
	}
	c.servers[0].publishSegments(t, 0, 2)
	time.Sleep(segment.WindowDuration - 8*time.Second)
	return c
}

func (s *testServer) expectRefusals(t *testing.T, duration time.Duration) {
	t.Helper()
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(10 * time.Second) {
		if status := s.fetchSegment(1).Code; status != http.StatusServiceUnavailable && status != http.StatusTemporaryRedirect {
			t.Fatalf("fetch after %v of refusals = %d, expected 503 or 307", time.Since(startedAt), status)
		}
	}
}

func TestRefusedFetchKeepsItsSegmentForTheRetry(t *testing.T) {
	for name, setRefusal := range map[string]func(c *testCluster, entry *testServer, isRefusing bool){
		"link of the entry server":   func(_ *testCluster, entry *testServer, isRefusing bool) { entry.setLinkRefusal(isRefusing) },
		"memory of the entry server": func(_ *testCluster, entry *testServer, isRefusing bool) { entry.setMemoryRefusal(isRefusing) },
		"links of all servers": func(c *testCluster, _ *testServer, isRefusing bool) {
			for _, server := range c.servers {
				server.setLinkRefusal(isRefusing)
			}
		},
	} {
		for _, stopsOwner := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", owner stops: ", stopsOwner), func(t *testing.T) {
				runInBubble(t, func(t *testing.T) {
					c := startClusterAtWindowEnd(t)
					owner, _ := c.getHolders()
					entry := c.getBystander()
					setRefusal(c, entry, true)
					if entry.expectRefusals(t, time.Minute); stopsOwner {
						owner.stop()
						entry.expectRefusals(t, time.Minute)
					}
					setRefusal(c, entry, false)
					entry.expectWindow(t, 2)
					time.Sleep(ownership.PinDuration)
					if status := entry.fetchSegment(1).Code; status != http.StatusGone {
						t.Errorf("fetch %v after the last refusal = %d, expected 410", ownership.PinDuration, status)
					}
				})
			})
		}
	}
}

func TestRefusedFetchesAtMostDoubleTheRetention(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		entry := startClusterAtWindowEnd(t).getBystander()
		entry.setMemoryRefusal(true)
		entry.expectRefusals(t, ownership.Retention+30*time.Second)
		entry.setMemoryRefusal(false)
		if status := entry.fetchSegment(1).Code; status != http.StatusGone {
			t.Errorf("fetch after twice the retention = %d, expected 410", status)
		}
	})
}

// expectNoExpiredFetch loses the backup's disk, and then fetches streamCount streams from 290 s behind for 30 s. Each
// refused fetch is repeated. The owner's link yields to the repair, as package delivery makes it do.
func expectNoExpiredFetch(t *testing.T, shape windowShape, streamCount int) {
	c := startCluster(t, 2, 1)
	c.publishWindows(shape)
	c.servers[1].stop()
	c.startServer(1, memfs.New())
	owner := c.servers[0]
	go func() {
		for scheduler := owner.options.Egress.(*egress.Scheduler); timing.SleepFor(t.Context(), 500*time.Millisecond); {
			scheduler.SetRequiredRates(testCapacityBps, owner.GetRequiredRepairBps())
			scheduler.SetReservedRates(owner.GetCopyBps(), owner.GetRepairBps())
		}
	}()
	var fetches sync.WaitGroup
	var refusalCount atomic.Int64
	for offset := range int(30 * time.Second / shape.duration) {
		c.publishRound(0, shape, shape.segmentCount+offset)
		for streamIndex := range streamCount {
			url := fmt.Sprintf("/v1/streams/stream-0-%d/segments/%d", streamIndex, int(10*time.Second/shape.duration)+1+offset)
			fetches.Go(func() {
				fetchStatus := func() int { return owner.serveRequest(httptest.NewRequest(http.MethodGet, url, nil)).Code }
				status := fetchStatus()
				for ; status == http.StatusServiceUnavailable; status = fetchStatus() {
					refusalCount.Add(1)
					time.Sleep(time.Second)
				}
				if status != http.StatusOK {
					t.Errorf("GET %s ended with %d, expected 200", url, status)
				}
			})
		}
		time.Sleep(shape.duration)
	}
	if fetches.Wait(); refusalCount.Load() == 0 {
		t.Error("no fetch was refused, expected a repair that leaves too little of the link")
	}
}

// The windows take 54 s of the link.
func TestRepairThatNeedsTheWholeLinkLetsNoFetchExpire(t *testing.T) {
	runInBubble(t, func(t *testing.T) { expectNoExpiredFetch(t, windowShape{45, 60, 2500, 5 * time.Second}, 10) })
}

// The windows take 47 s of the link, and the fetches 5% of it.
func TestRepairOfManyFullWindowsLetsNoFetchExpire(t *testing.T) {
	runInBubble(t, func(t *testing.T) { expectNoExpiredFetch(t, windowShape{39, 60, 2500, 5 * time.Second}, 13) })
}

func TestNodeWithoutSegmentsPinsARefusedFetch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		entry := startClusterAtWindowEnd(t).getBystander()
		reporter := NewFetchReporter(entry.options.Network, entry.listPinTargets)
		peertest.StartService(t, reporter.Run)
		for range 4 {
			reporter.ReportFetch(testStream, 2, egress.ErrLinkBusy)
			reporter.ReportFetch(testStream, 1, context.Canceled)
			time.Sleep(20 * time.Second)
		}
		entry.expectSegment(t, 1)
		if status := entry.fetchSegment(1).Code; status != http.StatusGone {
			t.Errorf("fetch of a segment whose client had left = %d, expected 410", status)
		}
	})
}

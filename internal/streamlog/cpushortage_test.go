package streamlog

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

// costlyOrigin gives each save a cost in the event queue of its holders, because virtual time has no CPU time.
type costlyOrigin struct {
	*fakeOrigin
	saveCost *atomic.Int64 // A time.Duration.
}

func (o costlyOrigin) PublishSegment(location cluster.StreamLocation, saved *segment.Segment) {
	time.Sleep(time.Duration(o.saveCost.Load()))
	o.fakeOrigin.PublishSegment(location, saved)
}

// countTimelySaves returns how many of the segments that are due in the last half of a run are saved within a segment duration.
// Their saves need loadPercent of the holders' time.
func countTimelySaves(t *testing.T, loadPercent int) (timelyCount, offeredCount int) {
	const streamCount, segmentCount, backlogLimit = 60, 20, 15 * time.Second
	var saveCost, savedCount atomic.Int64
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		for _, server := range c.servers {
			c.restartWithOptions(server, func(options *Options) { options.Origin = costlyOrigin{&fakeOrigin{}, &saveCost} })
		}
		var publishers sync.WaitGroup
		startedAt := time.Now()
		for streamIndex := range streamCount {
			publishers.Go(func() {
				upload := ingest.Upload{Stream: fmt.Sprint("stream-", streamIndex), Key: testKey, BroadcastID: "a", Body: []byte("body")}
				for ; upload.Index < segmentCount; upload.Index++ {
					dueAt := startedAt.Add(timeouts.SegmentDuration * time.Duration(int(upload.Index)*streamCount+streamIndex) / streamCount)
					time.Sleep(time.Until(dueAt))
					ctx, cancel := context.WithDeadline(t.Context(), dueAt.Add(backlogLimit))
					_, err := c.servers[streamIndex%2].UploadSegment(ctx, upload)
					for ; err != nil && ctx.Err() == nil; _, err = c.servers[streamIndex%2].UploadSegment(ctx, upload) {
						time.Sleep(submitRetryDelay)
					}
					if cancel(); err == nil && upload.Index >= segmentCount/2 && time.Since(dueAt) <= timeouts.SegmentDuration {
						savedCount.Add(1)
					}
				}
			})
		}
		time.Sleep(2 * timeouts.SegmentDuration)
		saveCost.Store(int64(timeouts.SegmentDuration) * int64(loadPercent) / 100 / streamCount)
		publishers.Wait()
		saveCost.Store(0)
		time.Sleep(time.Second) // A shutdown that waits for the lock of a sleeping event stops virtual time.
	})
	return int(savedCount.Load()), streamCount * segmentCount / 2
}

// The model omits the cost of ticks and heartbeats, which adds to the shortage on real processes (journal/save-overload.md).
func TestOverloadedServersSaveASixthInTime(t *testing.T) {
	const loadPercent = 80
	if actual, expected := countTimelySaves(t, loadPercent); actual != expected {
		t.Fatalf("%d segments are saved in time at %d%% of the CPU time, expected %d", actual, loadPercent, expected)
	}
	actual, offeredCount := countTimelySaves(t, 3*loadPercent)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual < offeredCount/6 {
			t.Errorf("%d of %d segments are saved in time with a third of the CPU time, expected at least a sixth", actual, offeredCount)
		}
	})
}

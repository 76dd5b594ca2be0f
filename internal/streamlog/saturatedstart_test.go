package streamlog

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// queueDelay is that of a real server whose core has just become full. journal/limits-of-one-core.md has the run.
func TestSaturatedServerLimitsStartsBeforeSavesAreLate(t *testing.T) {
	const queueDelay, offeredCount = 30 * time.Millisecond, 4 * cautiousStartRate
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 1)
		var isSaturated atomic.Bool
		c.servers[0].stop()
		c.changeOptions = func(options *Options) {
			options.GetQueueDelay, options.IsSaturated = func() time.Duration { return queueDelay }, isSaturated.Load
		}
		server := c.startServer(0, memfs.New())
		server.publishSegments(t, 0, 0)
		startBroadcasts := func(prefix string, count int) (acceptedCount int) {
			var starts sync.WaitGroup
			var successCount atomic.Int64
			for index := range count {
				starts.Go(func() {
					_, err := server.OpenBroadcast(t.Context(), fmt.Sprint(prefix, index), testKey, "a")
					if problem, _ := errors.AsType[*api.Problem](err); err == nil {
						successCount.Add(1)
					} else if problem == nil || problem.Type != api.ProblemNoCapacity {
						t.Errorf("start of %s%d = %v, expected success or no-capacity", prefix, index, err)
					}
				})
			}
			starts.Wait()
			return int(successCount.Load())
		}
		if actual := startBroadcasts("running-", minOverloadStreamCount); actual != minOverloadStreamCount {
			t.Fatalf("%d starts are accepted before the saturation, expected %d", actual, minOverloadStreamCount)
		}
		isSaturated.Store(true)
		time.Sleep(utilizationPeriod)
		acceptedCount := startBroadcasts("new-", offeredCount)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if acceptedCount > cautiousStartRate {
				t.Errorf("a saturated server accepts %d of %d simultaneous starts, expected at most %d", acceptedCount, offeredCount, cautiousStartRate)
			}
		})
	})
}

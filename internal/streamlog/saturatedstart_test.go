package streamlog

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// queueDelay is that of a real server whose core has just become full. journal/limits-of-one-core.md has the run.
func TestSaturatedServerLimitsStartsBeforeSavesAreLate(t *testing.T) {
	const queueDelay, offeredCount = 30 * time.Millisecond, 4 * cautiousStartRate
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 1)
		var isSaturated atomic.Bool
		c.refuseStarts(c.servers[1])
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
		if acceptedCount > cautiousStartRate {
			t.Errorf("a saturated server accepts %d of %d simultaneous starts, expected at most %d", acceptedCount, offeredCount, cautiousStartRate)
		}
		if actual := server.GetSlowness(); actual != cluster.SlownessNone {
			t.Errorf("slowness = %v, expected none, which keeps the first files of an ffmpeg run at one server", actual)
		}
		server.publishSegments(t, 1, 2)
	})
}

// simulateStarts offers offeredCount starts at once, of which the metadata store completes 100 a second, if the CPU time allows.
// Each stream needs streamShare of the CPU time. Each accepted start also makes the server a backup.
func simulateStarts(offeredCount int, streamShare float64, isSaturated func(elapsed time.Duration) bool) (finalShare float64, lastStartAt time.Duration) {
	const startsPerTick, windowLength = 10, int(utilizationPeriod / ownership.TickInterval)
	var overload overloadState
	var shares [windowLength]float64
	startedCount, now := 0, time.Now()
	for tick := range int(time.Minute / ownership.TickInterval) {
		elapsed, load := time.Duration(tick)*ownership.TickInterval, serverLoad{streamCount: 2 * startedCount, usage: cpu.Usage{MaxCores: 1}}
		for _, share := range shares {
			load.usage.UsedCores += min(share, 1) / float64(windowLength)
		}
		load.isSaturated = isSaturated(elapsed)
		overload.observeTick(now.Add(elapsed), load)
		countBefore := startedCount
		affordableCount := int((1 - float64(startedCount)*streamShare) * float64(ownership.TickInterval) / float64(2*startCPUTime))
		for startedCount < min(countBefore+min(startsPerTick, affordableCount), offeredCount) && overload.checkStart(testStream) == nil {
			startedCount, lastStartAt = startedCount+1, elapsed
		}
		shares[tick%windowLength] = float64(startedCount)*streamShare + float64(2*(startedCount-countBefore))*float64(startCPUTime)/float64(ownership.TickInterval)
	}
	return float64(startedCount) * streamShare, lastStartAt
}

func TestStartsLeaveAReserveOfCPUTime(t *testing.T) {
	for _, capacity := range []int{1000, 2000} {
		actual, _ := simulateStarts(2*capacity, 1/float64(capacity), func(time.Duration) bool { return false })
		if actual < maxCPUShare-0.05 || actual > maxCPUShare+0.12 {
			t.Errorf("with a capacity of %d streams, the started ones use %.2f of the CPU time, expected about %v", capacity, actual, maxCPUShare)
		}
	}
}

func TestStartsOnCoresWithRoomAreNotSlowed(t *testing.T) {
	const offeredCount, streamShare, expected = 1000, 1.0 / 1600, 10 * time.Second
	if _, actual := simulateStarts(offeredCount, streamShare, func(time.Duration) bool { return false }); actual > expected {
		t.Errorf("the last start is at %v, expected at most %v", actual, expected)
	}
	isSaturated := func(elapsed time.Duration) bool { return elapsed.Truncate(time.Second) == 3*time.Second }
	if _, actual := simulateStarts(offeredCount, streamShare, isSaturated); actual > expected+time.Second {
		t.Errorf("after a saturation of 1 s the last start is at %v, expected at most %v", actual, expected+time.Second)
	}
}

// offerStarts runs the ticks of duration, and offers startsPerTick starts after each. It returns the count of accepted starts.
func offerStarts(overload *overloadState, load serverLoad, duration time.Duration, startsPerTick int) (acceptedCount int) {
	for range duration / ownership.TickInterval {
		overload.observeTick(overload.observedAt.Add(ownership.TickInterval), load)
		for range startsPerTick {
			if overload.checkStart(testStream) == nil {
				acceptedCount++
			}
		}
	}
	return acceptedCount
}

// The use of a paused process is below its demand, and shows nothing about its capacity.
func TestIdleServerAcceptsAllStartsAfterAPause(t *testing.T) {
	const streamCount, startsPerTick, duration = 160, 2, 10 * time.Second
	overload := overloadState{observedAt: time.Now(), streamCount: streamCount}
	offerStarts(&overload, serverLoad{streamCount: streamCount, usage: cpu.Usage{UsedCores: 0.02, MaxCores: 4}, lacksCPU: true}, 4*time.Second, 0)
	actual := offerStarts(&overload, serverLoad{streamCount: streamCount, usage: cpu.Usage{UsedCores: 0.1, MaxCores: 4}}, duration, startsPerTick)
	if expected := startsPerTick * int(duration/ownership.TickInterval); actual != expected {
		t.Errorf("%d starts are accepted in the %v after the pause, expected %d", actual, duration, expected)
	}
}

// Six servers share one core, so each is full at a sixth of its MaxCores. It is then saturated in every other period.
func TestStartsOnASharedCoreStayNearItsCapacity(t *testing.T) {
	const capacityCount, startsPerTick, periodCount = 800, 4, 16
	overload := overloadState{observedAt: time.Now(), streamCount: capacityCount}
	load := serverLoad{streamCount: capacityCount, usage: cpu.Usage{UsedCores: 1.0 / 6, MaxCores: 1}}
	for range periodCount {
		load.isSaturated = !load.isSaturated
		load.streamCount += offerStarts(&overload, load, utilizationPeriod, startsPerTick)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if expected := capacityCount * 11 / 10; load.streamCount > expected {
			t.Errorf("a server with a capacity of %d streams has %d, expected at most %d", capacityCount, load.streamCount, expected)
		}
	})
}

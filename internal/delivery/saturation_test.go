package delivery

import (
	"net/http"
	"runtime"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// Saves and proofs continue, but no processor is idle for deliveries until 7 s after the save.
func TestServerWithoutIdleProcessorAnswersEachViewerInTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const viewerCount = 40
	synctest.Test(t, func(t *testing.T) {
		cpuQueue, answerTimes := cpu.NewQueue(), make(chan time.Time, viewerCount)
		f := newFixtureWithCPUQueues(t, 1e9, viewerCount, map[cluster.NodeID]*cpu.Queue{"a": cpuQueue})
		f.setRouteTarget("b")
		for _, link := range f.joinViewers("a", viewerCount) {
			go func() {
				f.sendRequest(http.MethodGet, link)
				answerTimes <- time.Now()
			}()
		}
		f.servers["a"].isSaturated.Store(true)
		time.Sleep(time.Second)
		f.saveSegment(testStream, testBitrateBps)
		savedAt, lateCount := time.Now(), 0
		time.Sleep(timeouts.FreshnessBound + time.Second)
		peertest.StartService(t, cpuQueue.Run)
		for range viewerCount {
			if (<-answerTimes).Sub(savedAt) > timeouts.FreshnessBound {
				lateCount++
			}
		}
		if lateCount > 0 {
			t.Errorf("%d of %d viewers had no segment, redirect or refusal %v after the save", lateCount, viewerCount, timeouts.FreshnessBound)
		}
	})
}

func TestSaturatedServerGivesNoBodyADeadlineBeyondTheFreshnessBound(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		const age = 3 * time.Second
		link := f.joinViewers("a", 1)[0]
		f.servers["a"].isSaturated.Store(true)
		f.saveSegment(testStream, testBitrateBps)
		time.Sleep(age)
		timeoutMilliseconds, err := strconv.Atoi(f.expectSegment(link, 2, "").Header().Get(api.HeaderBodyTimeout))
		if err != nil {
			t.Fatal(err)
		}
		if deadline := age + time.Duration(timeoutMilliseconds)*time.Millisecond; deadline > timeouts.FreshnessBound {
			t.Errorf("the body may end %v after its save, expected at most %v", deadline, timeouts.FreshnessBound)
		}
	})
}

package delivery

import (
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestServerWithoutSourcesRedirectsItsViewersOnAnIdleNetwork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The race detector crashes if two threads run the timers of one bubble.
	for name, testCase := range map[string]struct {
		viewerCount    int
		hasLostSources bool
		queueDelay     time.Duration
		isSpread       bool
	}{
		"more viewers than the burst": {viewerCount: 6 * minReleaseBurst, hasLostSources: true, isSpread: true},
		"viewers within the burst":    {viewerCount: minReleaseBurst, hasLostSources: true},
		"a takeover":                  {viewerCount: 2 * minReleaseBurst},
		"a queue":                     {viewerCount: 2 * minReleaseBurst, hasLostSources: true, queueDelay: minQueueDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 10*int64(testCase.viewerCount)*testBitrateBps, testCase.viewerCount)
			links := f.joinViewers("a", testCase.viewerCount)
			f.setQueueDelay(testCase.queueDelay)
			f.setRouteTarget("b")
			f.publishProofs()
			f.servers["a"].isPartitioned.Store(true)
			f.servers["a"].hasLostSources.Store(testCase.hasLostSources)
			cutAt, times, hosts := time.Now(), make([]time.Duration, len(links)), make([]string, len(links))
			var viewers sync.WaitGroup
			for index, link := range links {
				viewers.Go(func() { hosts[index], times[index] = getRedirectHost(f.pollUntilReleased(link)), time.Since(cutAt) })
			}
			viewers.Wait()
			expectedCount := minReleaseBurst
			if testCase.isSpread {
				expectedCount = testCase.viewerCount
			}
			if actual := len(slices.DeleteFunc(hosts, func(host string) bool { return host != "b" })); actual != expectedCount {
				t.Errorf("%s: %d of %d viewers were redirected, expected %d", name, actual, testCase.viewerCount, expectedCount)
			}
			first, last := slices.Min(times), slices.Max(times)
			if first < timeouts.MinEvacuationAge || last > timeouts.MaxProofAge || testCase.isSpread != (first < timeouts.MaxProofAge) {
				t.Errorf("%s: the viewers left after %v to %v, expected a spread: %v", name, first, last, testCase.isSpread)
			}
		})
	}
}

// startSourceStall admits viewerCount viewers to server a, and then silences the sources of all servers.
func startSourceStall(t *testing.T, viewerCount int) (f *fixture, links []string) {
	f = newFixture(t, 10*int64(viewerCount)*testBitrateBps, viewerCount)
	links = f.joinViewers("a", viewerCount)
	f.publishProofs()
	for _, server := range f.servers {
		server.isPartitioned.Store(true)
		server.hasLostSources.Store(true)
	}
	return f, links
}

func TestBudgetDoesNotShrinkAsReleasedViewersLeave(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The race detector crashes if two threads run the timers of one bubble.
	synctest.Test(t, func(t *testing.T) {
		f, links := startSourceStall(t, 6*minReleaseBurst)
		f.servers["b"].isPartitioned.Store(false)
		f.setRouteTarget("b")
		var viewers sync.WaitGroup
		var resumedCount atomic.Int64
		for _, link := range links {
			viewers.Go(func() {
				if result := f.pollUntilReleased(link); getRedirectHost(result) == "b" && f.sendRequest(http.MethodGet, result.next).Code == http.StatusNoContent {
					resumedCount.Add(1)
				}
			})
		}
		viewers.Wait()
		if actual := int(resumedCount.Load()); actual != len(links) {
			t.Errorf("%d of %d viewers have resumed without a refusal", actual, len(links))
		}
	})
}

func TestStallOfBothHoldersRefusesNoViewer(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The race detector crashes if two threads run the timers of one bubble.
	for name, testCase := range map[string]struct {
		target cluster.NodeID
		// targetProofAge is that of server b at the start of the stall.
		targetProofAge time.Duration
	}{
		"no other server":                    {"", 0},
		"a target that has a valid proof":    {"b", 0},
		"a target whose proof has just aged": {"b", 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, links := startSourceStall(t, 3*minReleaseBurst)
			if testCase.targetProofAge > 0 {
				f.servers["a"].isPartitioned.Store(false)
				time.Sleep(testCase.targetProofAge)
				f.publishProofs()
				f.servers["a"].isPartitioned.Store(true)
			}
			f.setRouteTarget(testCase.target)
			var viewers sync.WaitGroup
			var servedCount atomic.Int64
			for _, link := range links {
				viewers.Go(func() {
					result := f.pollUntilReleased(link)
					if result.Code == http.StatusTemporaryRedirect {
						result = f.pollUntilReleased(result.next)
					}
					if result.number == 2 {
						servedCount.Add(1)
					}
				})
			}
			time.Sleep(timeouts.MaxProofAge - timeouts.PathAllowance)
			for _, server := range f.servers {
				server.isPartitioned.Store(false)
			}
			f.saveSegment(testStream, testBitrateBps)
			viewers.Wait()
			if actual := int(servedCount.Load()); actual != len(links) {
				t.Errorf("%s: %d of %d viewers got the next segment without a refusal", name, actual, len(links))
			}
		})
	}
}

func TestViewersWithoutSourcesAreCountedOutsideTheLockOfTheSlots(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		server := f.servers["a"]
		f.joinViewers("a", 2)
		server.isPartitioned.Store(true)
		time.Sleep(timeouts.MaxFirstProofAge + maintenanceInterval/2)
		synctest.Wait()
		counting := &Service{slots: server.slots, options: Options{HasLostSources: func(*replica.Replica) bool {
			isFree := server.slots.mu.TryLock()
			if isFree {
				server.slots.mu.Unlock()
			}
			return isFree
		}}}
		if actual := counting.countViewersWithoutSources(); actual != 2 {
			t.Errorf("viewers counted without slotTable.mu = %d, expected 2", actual)
		}
	})
}

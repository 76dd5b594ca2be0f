package delivery

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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

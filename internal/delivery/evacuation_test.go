package delivery

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
)

// measureReleaseTimes cuts server a off and returns when each of its viewers is redirected, ascending.
func measureReleaseTimes(f *fixture) []time.Duration {
	links := f.joinViewers("a", 80)
	f.publishProofs()
	f.servers["a"].isPartitioned.Store(true)
	f.setRouteTarget("b")
	cutAt, releaseTimes := time.Now(), make([]time.Duration, len(links))
	var viewers sync.WaitGroup
	for index, link := range links {
		viewers.Go(func() {
			result := f.sendRequest(http.MethodGet, link)
			for result.Code == http.StatusNoContent {
				result = f.sendRequest(http.MethodGet, result.next)
			}
			if releaseTimes[index] = time.Since(cutAt); result.Code != http.StatusTemporaryRedirect {
				f.t.Errorf("status = %d, expected a redirect", result.Code)
			}
		})
	}
	viewers.Wait()
	slices.Sort(releaseTimes)
	return releaseTimes
}

func TestIsolatedRegionSpreadsTheReleaseOfItsViewers(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.isIsolated.Store(true)
		times := measureReleaseTimes(f)
		if first, last := times[0], times[len(times)-1]; first < timeouts.MinEvacuationAge || last > timeouts.MaxProofAge || last-first < time.Second {
			t.Errorf("viewers were released from %v to %v, expected a spread from %v to %v", first, last, timeouts.MinEvacuationAge, timeouts.MaxProofAge)
		}
	})
}

func TestViewersWaitForTakeoverUnlessRegionIsIsolated(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		if first := measureReleaseTimes(f)[0]; first != timeouts.MaxProofAge {
			t.Errorf("first release after %v, expected %v", first, timeouts.MaxProofAge)
		}
	})
}

func TestSaturatedServerAdmitsOnlyDisplacedViewers(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		admitted, displaced := f.joinViewers("a", 1)[0], f.joinViewers("b", 1)[0]
		f.servers["a"].isSaturated.Store(true)
		time.Sleep(maintenanceInterval + time.Millisecond)
		f.saveSegment("audio", 1)
		for range 199 {
			f.expectStatus("http://a/v1/streams/audio/live", http.StatusOK)
		}
		time.Sleep(maintenanceInterval)
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)
		if load := f.servers["a"].GetLoad(); load.NewViewerFreeBps != 0 {
			t.Errorf("reported load = %+v, expected no capacity for new viewers", load)
		}
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(admitted, 2, "")
		f.expectSegment(replaceServer(displaced, "a"), 2, "")

		f.servers["a"].isSaturated.Store(false)
		f.joinViewers("a", 1)
	})
}

func TestShortageStartsNoMovesAndNoRedirects(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link, server := f.joinViewers("a", 1)[0], f.servers["a"]
		f.setRouteTarget("b")
		f.reportTransferTime(segmentDuration / 4)
		server.isSaturated.Store(true)
		server.isPartitioned.Store(true)
		server.options.Hub.SetDraining(testStream, true)
		for range 2 {
			link = f.expectStatus(link, http.StatusNoContent).next
		}
		f.expectStatus(link, http.StatusServiceUnavailable)
		if routes := f.takeRoutes(); len(routes) > 0 {
			t.Errorf("lookups = %+v, expected none", routes)
		}
		server.isPartitioned.Store(false)
		f.saveSegment(testStream, testBitrateBps)
		f.transferReport.Store(&api.TransferReport{Time: time.Minute, Size: segmentSize})
		f.expectSegment(link, 2, "")
	})
}

package delivery

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/placement"
)

func TestFreedCapacityGoesToRefusedDisplacedViewer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		displaced := replaceServer(f.joinViewers("c", 1)[0], "a")
		f.servers["a"].copyBps.Store(100 * testBitrateBps)
		time.Sleep(2 * maintenanceInterval)
		f.expectStatus(displaced, http.StatusServiceUnavailable)

		f.servers["a"].copyBps.Store(0)
		time.Sleep(2 * maintenanceInterval)
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(displaced, 2, "")
		time.Sleep(placement.DisplacedPriorityDuration)
		f.expectStatus(formatJoinURL("a"), http.StatusOK)
	})
}

func TestRefusalAtHopLimitStopsDirectJoinsAtOtherServers(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		displaced := replaceServer(f.joinViewers("c", 1)[0], "a")
		f.servers["a"].copyBps.Store(100 * testBitrateBps)
		time.Sleep(2 * maintenanceInterval)
		f.setRouteTarget("b")
		f.expectStatus(displaced+"&hops=3", http.StatusServiceUnavailable)
		f.expectStatus(formatJoinURL("b"), http.StatusServiceUnavailable)
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(replaceServer(displaced, "b"), 2, "")
	})
}

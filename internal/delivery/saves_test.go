package delivery

import (
	"testing"

	"bitlark.example/bitlark/internal/placement"
)

func TestSavesFitOnlyIfNoViewerIsDropped(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		server := f.servers["a"]
		expectRoom := func(viewerCount int64, expected bool) {
			t.Helper()
			if actual := server.HasRoomForSaves(t.Context(), viewerCount*testBitrateBps); actual != expected {
				t.Errorf("HasRoomForSaves(the rate of %d viewers) = %t, expected %t", viewerCount, actual, expected)
			}
		}
		expectRoom(200, true)
		f.joinViewers("a", 4)
		server.copyBps.Store(90 * testBitrateBps)
		f.takeRoutes()
		expectRoom(3, true)
		expectRoom(5, false)
		f.takeRoutes()
		f.setRouteTarget("b")
		expectRoom(5, true)
		routes := f.takeRoutes()
		if len(routes) != 1 || routes[0].QueriedBps != 2*testBitrateBps || routes[0].Kind != placement.ViewerNew {
			t.Errorf("lookups = %+v, expected one query for the 2 viewers that would move, as new viewers, which get no reserve", routes)
		}
	})
}

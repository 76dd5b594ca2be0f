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
		if len(routes) != 2 {
			t.Errorf("lookups = %+v, expected one for each of the 2 viewers that would move", routes)
		}
		for _, route := range routes {
			if route.Kind != placement.ViewerNew {
				t.Errorf("lookup kind = %v, expected %v, which finds any server with room outside the reserve", route.Kind, placement.ViewerNew)
			}
		}
	})
}

package delivery

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

func TestEntryServerAsksOnlyForAStreamThatItLacks(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment("other", testBitrateBps)
		f.setRouteTarget("b")
		expectLookup := func(kind placement.ViewerKind) {
			t.Helper()
			if routes := f.takeRoutes(); len(routes) != 1 || routes[0].EntryServer != "a" || routes[0].Kind != kind || routes[0].Region != "east" {
				t.Fatalf("lookups = %+v, expected one of kind %d by entry server a in region east", routes, kind)
			}
		}
		switchURL := strings.Replace(f.expectSegment("http://a/v1/streams/other/live", 1, "").next, "other", testStream, 1)
		f.servers["a"].options.Hub.SetDraining(testStream, true)
		redirect := f.expectStatus(formatJoinURL("a"), http.StatusTemporaryRedirect)
		if reason := redirect.Header().Get(api.HeaderRedirectReason); redirect.next != formatJoinURL("b")+"?hops=1" || reason != api.RedirectReasonPlacement {
			t.Errorf("redirect to %s for reason %q, expected server b, 1 hop and placement", redirect.next, reason)
		}
		expectLookup(placement.ViewerNew)
		f.expectStatus(switchURL, http.StatusTemporaryRedirect)
		expectLookup(placement.ViewerMoving)

		f.expectSegment(formatJoinURL("a")+"?hops=1", 1, "")
		f.setRouteTarget("a")
		f.expectSegment(formatJoinURL("a"), 1, "")
		expectLookup(placement.ViewerNew)
	})
}

func TestOnlyTheFirstResponseNamesAStandby(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		joined := f.expectSegment(formatJoinURL("a"), 1, "")
		standby := joined.Header().Get(api.HeaderStandby)
		if standby != "http://b" && standby != "http://c" {
			t.Fatalf("standby = %q, expected server b or c", standby)
		}
		if actual := f.expectStatus(joined.next, http.StatusNoContent).Header().Get(api.HeaderStandby); actual != "" {
			t.Errorf("standby of the second response = %q, expected none", actual)
		}
		resumed := f.expectStatus(strings.Replace(joined.next, "http://a", standby, 1), http.StatusNoContent)
		if resumed.elapsed != 0 || resumed.Header().Get(api.HeaderStandby) == "" {
			t.Errorf("resume took %v and has headers %v, expected no hold and a new standby", resumed.elapsed, resumed.Header())
		}
	})
}

func TestSpilledViewerReturnsToItsRegion(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.setRouteTarget("b")
		synctest.Wait()
		options := &f.servers["a"].options
		options.Roster = cluster.NewRoster(append(slices.Clone(options.Roster.GetRoster().ListMembers(cluster.RoleServer, "east")),
			cluster.Member{ID: "d", Role: cluster.RoleDirectory, Region: "west"}))
		current, startedAt := f.expectSegment(formatJoinURL("a")+"?region=west", 1, ""), time.Now()
		for current.Code != http.StatusTemporaryRedirect && time.Since(startedAt) < 20*time.Second {
			current = f.sendRequest(http.MethodGet, current.next)
		}
		routes := f.takeRoutes()
		if current.Header().Get(api.HeaderRedirectReason) != api.RedirectReasonMove || len(routes) != 1 || !routes[0].IsReturning || routes[0].Region != "west" {
			t.Errorf("headers = %v after lookups %+v, expected one move to region west", current.Header(), routes)
		}
	})
}

package delivery

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/placement"
)

func (f *fixture) GetStandbyShares() *placement.StandbyShares { return nil }

func TestViewersOfAStreamShareAStandbyUntilTheirNumberGrows(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		var links []string
		standbys := make(map[string]bool)
		for range 8 {
			joined := f.expectSegment(formatJoinURL("a"), 1, "")
			links, standbys[joined.Header().Get(api.HeaderStandby)] = append(links, joined.next), true
		}
		if len(standbys) != 1 {
			t.Errorf("standbys of viewers that joined together = %v, expected one", standbys)
		}
		time.Sleep(maintenanceInterval + time.Millisecond)
		if actual := f.servers["a"].DescribeAudience(testStream, "a").GroupCount; actual != 2 {
			t.Errorf("group count of 8 viewers on a small server = %d, expected 2", actual)
		}
		if f.expectStatus(links[0], http.StatusNoContent).Header().Get(api.HeaderStandby) == "" {
			t.Error("the response after a change of the group count names no standby")
		}
	})
}

func TestEntryServerAsksBeforeItUsesItsReserve(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.joinViewers("a", 1)
		for !f.servers["a"].isInReserve() {
			f.takeRoutes()
			if f.expectSegment(formatJoinURL("a"), 1, ""); len(f.takeRoutes()) > 0 {
				t.Fatal("a server with the stream and ample capacity has asked a directory node")
			}
		}
		f.setRouteTarget("b")
		if actual := f.expectStatus(formatJoinURL("a"), http.StatusTemporaryRedirect).Header().Get(api.HeaderRedirectReason); actual != api.RedirectReasonPlacement {
			t.Errorf("redirect reason = %q, expected %q", actual, api.RedirectReasonPlacement)
		}
		f.expectSegment(formatJoinURL("a")+"?hops=1", 1, "")
	})
}

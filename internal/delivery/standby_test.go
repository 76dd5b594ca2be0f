package delivery

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/placement"
)

func (f *fixture) GetStandbyShares() *placement.StandbyShares { return nil }

func TestViewersOfAStreamShareAStandbyUntilTheirNumberGrows(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		standbys := make(map[string]bool)
		for range 8 {
			standbys[f.expectSegment(formatJoinURL("a"), 1, "").Header().Get(api.HeaderStandby)] = true
		}
		if len(standbys) != 1 {
			t.Errorf("standbys of viewers that joined together = %v, expected one", standbys)
		}
		time.Sleep(maintenanceInterval + time.Millisecond)
		if actual := f.servers["a"].DescribeAudience(testStream, "a").GroupCount; actual != 2 {
			t.Errorf("group count of 8 viewers on a small server = %d, expected 2", actual)
		}
	})
}

func TestOnlyViewersWhoseStandbysChangeGetThemAgain(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		server, known := f.servers["a"], make(map[string]string)
		for range 16 {
			joined := f.expectSegment(formatJoinURL("a"), 1, "")
			known[joined.next] = joined.Header().Get(api.HeaderStandby)
		}
		time.Sleep(maintenanceInterval + time.Millisecond)
		f.saveSegment(testStream, testBitrateBps)
		audience, changeCount := server.DescribeAudience(testStream, "a"), 0
		for link, previous := range known {
			parsed, _ := url.Parse(link)
			claims, _ := server.options.Signer.VerifyToken(parsed.Query().Get(api.QueryToken), time.Now())
			expected := audience.SelectStandbys(server.options.Roster.GetRoster(), "east", audience.GetGroup(claims.ViewerID), 1, 0)[0].PublicURL
			if expected == previous {
				expected = ""
			} else {
				changeCount++
			}
			if actual := f.expectSegment(link, 2, "").Header().Get(api.HeaderStandby); actual != expected {
				t.Errorf("a viewer that knows the standby %q got %q, expected %q", previous, actual, expected)
			}
		}
		if changeCount == 0 || changeCount == len(known) {
			t.Errorf("%d of %d viewers have a new standby, expected some but not all", changeCount, len(known))
		}
	})
}

func TestViewerThatReturnsFromAnotherServerGetsItsStandbysAgain(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		expected := f.expectStatus(f.formatResumeURL("a", 1, "a"), http.StatusNoContent).Header().Get(api.HeaderStandby)
		actual := f.expectStatus(f.formatResumeURL("a", 1, "b"), http.StatusNoContent).Header().Get(api.HeaderStandby)
		if actual != expected || actual == "" {
			t.Errorf("standbys = %q, expected %q", actual, expected)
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

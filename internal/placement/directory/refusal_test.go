package directory_test

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

func TestViewerIsNotRedirectedBackToAServerThatHasJustFilled(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.lookUp(chessURL, http.StatusTemporaryRedirect)
		time.Sleep(time.Second + 10*time.Millisecond) // No periodic report is due.
		var target cluster.Member
		for _, id := range []cluster.NodeID{"east-server-0", "east-server-1"} {
			server := f.servers[id]
			server.updateState(func() { server.freeBps, server.refusedCount = 0, 1 })
			var err error
			if target, _, err = server.RouteViewer(t.Context(), placement.RouteRequest{Stream: "chess", ExcludedServer: id}); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		if target.Region != "west" {
			t.Errorf("the second full server of east redirects to %q, expected a node of west", target.ID)
		}
	})
}

func TestRefusalAfterAStaleRedirectNamesTheFirstCause(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setFreeRate(0)
		for query, expected := range map[string]string{"?hops=1": "no-capacity", "?stale=1&hops=1": "stale-replica"} {
			if actual := f.sendRequest(http.MethodGet, chessURL+query, "", "", http.StatusServiceUnavailable).Body.String(); !strings.Contains(actual, expected) {
				t.Errorf("query %s is refused with %s, expected %s", query, actual, expected)
			}
		}
	})
}

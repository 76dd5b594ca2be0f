package delivery

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// fullCopyBps leaves a server of runScenario only its reserve for displaced viewers.
const fullCopyBps = 93 * testBitrateBps

func (f *fixture) fillServer(id cluster.NodeID) {
	f.servers[id].copyBps.Store(fullCopyBps)
	f.servers[id].GetLoad()
}

func TestResumeRisesOnlyWithTheCapacityOfANewViewer(t *testing.T) {
	for name, test := range map[string]struct {
		previous, expected string
		isFull             bool
		expectedBps        int64
	}{
		"rise on a full server":    {"low", "low", true, lowBitrateBps},
		"rise on an idle server":   {"low", "high", false, testBitrateBps},
		"no rise on a full server": {"high", "high", true, testBitrateBps},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				b := f.startLadder()
				link := b.receiveNext("http://b/v1/streams/ladder/live?rendition="+test.previous, test.previous)
				if test.isFull {
					f.fillServer("a")
				}
				b.receiveNext(setRendition(replaceServer(link, "a"), "high"), test.expected)
				b.expectReservation(test.expectedBps)
			})
		})
	}
}

func TestResumeAtAFullServerFindsItsRenditionInTheListOfANewBroadcast(t *testing.T) {
	for name, test := range map[string]struct {
		earlierNames       []string
		previous, expected string
	}{
		"index of a lower rendition": {[]string{"hd", "high", "low"}, "high", "high"},
		"index beyond the list":      {[]string{"hd", "high", "low"}, "low", "low"},
		"removed rendition":          {[]string{"hd", "medium"}, "medium", "high"},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				b := f.startLadder()
				b.declareRenditions(test.earlierNames...)
				b.saveNumber()
				link := b.receiveNext("http://b/v1/streams/ladder/live?rendition="+test.previous, test.previous)
				b.declareRenditions("high", "low")
				b.saveNumber()
				f.fillServer("a")
				result := f.expectStatus(setRendition(replaceServer(link, "a"), "high"), http.StatusOK)
				if actual := result.Header().Get(api.HeaderRendition); actual != test.expected {
					t.Errorf("rendition = %q, expected %q", actual, test.expected)
				}
			})
		})
	}
}

func TestResumeAtAFullServerKeepsTheRenditionOfAnIncompleteBody(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		b := f.startLadder()
		link := b.receiveNext("http://b/v1/streams/ladder/live?rendition=high", "high")
		f.fillServer("a")
		b.receiveNext(strings.Replace(replaceServer(link, "a"), "after_rendition=high", "after_rendition=low", 1), "high")
	})
}

func TestMoveKeepsARenditionToWhichTheViewerHasRisenSinceTheReservation(t *testing.T) {
	for name, isTargetFull := range map[string]bool{"full target": true, "idle target": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				b := f.startLadder()
				link := b.receiveNext(ladderJoinURL+"?rendition=low", "low")
				f.setRouteTarget("b")
				f.servers["a"].options.Hub.SetDraining("ladder/low", true)
				f.servers["a"].options.Hub.SetDraining("ladder", true)
				time.Sleep(2 * maintenanceInterval)
				f.expectViewerCounts(1, 1, 0)
				if isTargetFull {
					f.fillServer("b")
				}
				link = b.receiveNext(setRendition(link, "high"), "high")
				hasMoved := false
				for range 3 {
					b.saveNumber()
					result := f.sendRequest(http.MethodGet, link)
					if result.Code == http.StatusTemporaryRedirect {
						result, hasMoved = f.sendRequest(http.MethodGet, result.next), true
						f.setRouteTarget("")
					}
					if actual := result.Header().Get(api.HeaderRendition); result.Code != http.StatusOK || actual != "high" {
						t.Fatalf("GET %s = %d in rendition %q, expected 200 in high", link, result.Code, actual)
					}
					link = result.next
				}
				if hasMoved == isTargetFull {
					t.Errorf("hasMoved = %t, expected %t", hasMoved, !isTargetFull)
				}
			})
		})
	}
}

// A player keeps its first token, which names no rendition.
func TestPlayerResumeTakesNoReserveForARise(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.startLadder()
		request := SessionRequest{Stream: "ladder", Rendition: "low", Policy: playerPolicy}
		session, err := f.servers["b"].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request)
		if err != nil {
			t.Fatal(err)
		}
		request.Token, request.Rendition = session.SignToken(), "high"
		session.Close()
		f.fillServer("a")
		if session, err = f.servers["a"].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request); err == nil {
			defer session.Close()
		}
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if actualBps := f.servers["a"].GetLoad().ViewerBps; actualBps > lowBitrateBps {
				t.Errorf("the resume reserves %d bit/s, expected at most %d", actualBps, lowBitrateBps)
			}
		})
	})
}

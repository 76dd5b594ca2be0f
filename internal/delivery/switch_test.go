package delivery

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

func replaceStream(url, stream string) string { return strings.Replace(url, testStream, stream, 1) }

func (f *fixture) expectReservedSlots(server *testServer, expected int64) {
	f.t.Helper()
	if actual := server.GetLoad().ViewerBps; actual != expected*testBitrateBps {
		f.t.Fatalf("reserved rate = %d, expected %d", actual, expected*testBitrateBps)
	}
}

func TestRedirectedSwitchKeepsSlotUntilTargetServes(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment("large", 20*testBitrateBps)
		link := f.joinViewers("a", 88)[0]
		f.joinViewers("b", 88)
		f.setRouteTarget("b")
		f.expectStatus(f.expectStatus(replaceStream(link, "large"), http.StatusTemporaryRedirect).next, http.StatusServiceUnavailable)
		f.expectViewerCounts(88, 88, 0)

		// The other slots expire, while the repeated switch keeps this one.
		f.servers["a"].copyBps.Store(testCapacityBps * 9 / 10)
		f.setRouteTarget("")
		for range 3 {
			time.Sleep(timeouts.SlotLease / 2)
			f.expectStatus(replaceStream(link, "large"), http.StatusServiceUnavailable)
		}
		f.expectViewerCounts(1, 0, 0)
		f.setRouteTarget("b")
		f.expectSegment(f.expectStatus(replaceStream(link, "large"), http.StatusTemporaryRedirect).next, 1, "")
		time.Sleep(time.Millisecond)
		f.expectViewerCounts(0, 1, 0)
	})
}

func TestFailedSwitchChangesNothing(t *testing.T) {
	for name, failSwitch := range map[string]func(f *fixture, url string){
		"ended": func(f *fixture, url string) {
			f.mu.Lock()
			f.streams["other"].location.Live = false
			f.mu.Unlock()
			f.publishProofs()
			f.expectStatus(url, http.StatusNotFound)
		},
		"slow link": func(f *fixture, url string) {
			f.transferReport.Store(&api.TransferReport{Time: time.Minute, Size: segmentSize})
			f.expectSlowLink(url)
			f.transferReport.Store(nil)
		},
		"canceled": func(f *fixture, url string) {
			ctx, cancel := context.WithCancel(f.t.Context())
			cancel()
			f.servers["a"].mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, url, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, bitrateBps := range []int64{testBitrateBps / 2, 2 * testBitrateBps} {
				runScenario(t, func(t *testing.T, f *fixture) {
					f.saveSegment("other", bitrateBps)
					server, link := f.servers["a"], f.joinViewers("a", 1)[0]
					for range 12 { // They would exceed the credit.
						failSwitch(f, replaceStream(link, "other"))
					}
					f.expectReservedSlots(server, 1)
					if loads := server.ListStreamLoads(); len(loads) != 1 || loads[testStream] != (placement.StreamLoad{ViewerCount: 1, AdmittedCount: 1}) {
						t.Errorf("stream loads = %v, expected the one admission to %s", loads, testStream)
					}
					server.copyBps.Store(testCapacityBps) // No reservation can grow.
					server.GetLoad()
					f.saveSegment(testStream, testBitrateBps)
					f.expectSegment(link, 2, "")
					f.expectSegment(link, 2, "")
				})
			}
		})
	}
}

func TestSwitchThatWasRefusedForItsLinkMeasuresAgain(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegmentOfSize("other", testBitrateBps, segmentDuration, 3*segmentSize)
		link := f.joinViewers("a", 1)[0]
		f.transferReport.Store(&api.TransferReport{Time: 1900 * time.Millisecond, Size: segmentSize})
		f.saveSegment(testStream, testBitrateBps)
		link = f.expectSegment(link, 2, "").next
		f.transferReport.Store(nil)
		f.saveSegmentOfSize("other", testBitrateBps, segmentDuration, 4*segmentSize)
		f.expectSlowLink(replaceStream(link, "other"))
		f.expectSegment(replaceStream(link, "other"), 2, "")
	})
}

// startMoveToB drains server a, and returns the last Link and the redirect of its only viewer.
func (f *fixture) startMoveToB() (link, location string) {
	f.t.Helper()
	link = f.joinViewers("a", 1)[0]
	f.setRouteTarget("b")
	go func() { _ = f.servers["a"].DrainViewers(f.t.Context()) }()
	last := f.expectStatus(link, http.StatusNoContent)
	if standbys := last.Header().Get(api.HeaderStandby); !strings.HasPrefix(standbys, "http://a, ") {
		f.t.Errorf("standbys before a move = %q, expected the viewer's server first", standbys)
	}
	return last.next, f.expectStatus(last.next, http.StatusTemporaryRedirect).next
}

func TestViewerReturnsFromFailedMoveTarget(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		_, location := f.startMoveToB()
		f.setRouteTarget("")
		time.Sleep(timeouts.SilenceTimeout)
		f.saveSegment(testStream, testBitrateBps)
		returned := f.expectSegment(replaceServer(location, "a"), 2, "")
		if standbys := returned.Header().Get(api.HeaderStandby); standbys == "" || strings.Contains(standbys, "http://a") {
			t.Errorf("standbys after the return = %q, expected other servers", standbys)
		}
		// A target that was paused answers the old request before it learns of the return.
		f.servers["b"].sendRelocated(f.getViewerID(returned.next), "b", "a")
		time.Sleep(time.Second)
		f.expectViewerCounts(1, 0, 0)
		f.expectStatus(returned.next, http.StatusNoContent)
	})
}

func (f *fixture) getViewerID(link string) uint64 {
	f.t.Helper()
	claims, err := f.servers["a"].options.Signer.VerifyToken(httptest.NewRequest(http.MethodGet, link, nil).URL.Query().Get(api.QueryToken), time.Now())
	if err != nil {
		f.t.Fatal(err)
	}
	return claims.ViewerID
}

func TestMovingViewerCountsOnOneServer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		expectAudiences := func(expectedA, expectedB int) {
			t.Helper()
			a, b := f.servers["a"].ListStreamLoads()[testStream].ViewerCount, f.servers["b"].ListStreamLoads()[testStream].ViewerCount
			if a != expectedA || b != expectedB {
				t.Errorf("servers a and b report %d and %d viewers, expected %d and %d", a, b, expectedA, expectedB)
			}
		}
		_, location := f.startMoveToB()
		expectAudiences(1, 0)
		f.expectStatus(location, http.StatusNoContent)
		time.Sleep(time.Millisecond)
		expectAudiences(0, 1)
	})
}

func TestLeaveDuringMoveFreesBothSlots(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		_, location := f.startMoveToB()
		f.sendRequest(http.MethodDelete, location)
		time.Sleep(time.Millisecond)
		f.expectViewerCounts(0, 0, 0)
	})
}

func TestViewerThatIgnoresRedirectsDoesNotBlockDrain(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link, _ := f.startMoveToB()
		for range 3 * maxReturnCount {
			f.sendRequest(http.MethodGet, link)
		}
		f.expectViewerCounts(0, 1, 0)
	})
}

func TestTokenAtHopLimitLeavesOneSlot(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		for _, server := range []string{"b", "c"} {
			f.expectStatus(replaceServer(link, server), http.StatusNoContent)
			time.Sleep(time.Millisecond)
			f.expectStatus(link+"&hops=3", http.StatusNoContent)
			time.Sleep(time.Millisecond)
			f.expectViewerCounts(1, 0, 0)
		}
	})
}

func TestSwitchBackGetsNewestSegmentButNoDuplicate(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0] + "&newest=1"
		f.expectStatus(link, http.StatusNoContent)
		for range 2 {
			f.saveSegment(testStream, testBitrateBps)
		}
		if next := f.expectSegment(link, 3, "2-2").next; strings.Contains(next, api.QueryNewest) {
			t.Errorf("Link = %s, expected no parameter %s", next, api.QueryNewest)
		}
	})
}

func TestMoveDoesNotRedirectAtTheHopLimit(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.setRouteTarget("b")
		f.servers["a"].options.Hub.SetDraining(testStream, true)
		link = f.expectStatus(link, http.StatusNoContent).next
		for range maxReturnCount {
			f.saveSegment(testStream, testBitrateBps)
			link = f.expectStatus(link+"&hops=3", http.StatusOK).next
		}
		f.expectStatus(link+"&hops=3", http.StatusServiceUnavailable)
		f.expectViewerCounts(0, 1, 0)
	})
}

package delivery

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timing"
)

// loseBodyWithoutCredit returns the Link of a viewer that has lost segment 2, and has no credit for a repeat.
func (f *fixture) loseBodyWithoutCredit() (link string) {
	f.t.Helper()
	link = f.joinViewers("a", 1)[0]
	f.saveSegment(testStream, testBitrateBps)
	for range 3 {
		f.expectSegment(link, 2, "")
	}
	return link
}

func TestViewerWithoutCreditGetsNoFalseAnswer(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		runScenario(t, func(t *testing.T, f *fixture) {
			link := f.loseBodyWithoutCredit()
			f.addOpenRequests(maxCanceledRequestCount + 1) // A viewer with fewer would wait for its credit.
			if hasEnded {
				f.endBroadcast()
			}
			response := f.expectStatus(link, http.StatusServiceUnavailable)
			for retryCount := 0; response.Code == http.StatusServiceUnavailable && retryCount < 10; retryCount++ {
				time.Sleep(time.Second)
				response = f.sendRequest(http.MethodGet, link)
			}
			if response.number != 2 {
				t.Errorf("with hasEnded=%v, the refusals end in status %d, expected segment 2", hasEnded, response.Code)
			}
		})
	}
}

func TestLeaveDoesNotRestoreCredit(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		url, bodyCount := strings.Replace(f.joinViewers("a", 1)[0], "after=1", "after=0", 1), 0
		for range 100 {
			f.sendRequest(http.MethodDelete, url)
			if f.sendRequest(http.MethodGet, url).Code == http.StatusOK {
				bodyCount++
			}
		}
		if bodyCount < 1 || bodyCount > 11 {
			t.Errorf("100 returns got %d bodies, expected 1 to the 11 that the credit covers", bodyCount)
		}
	})
}

func TestJoinsThatLeaveAtOnceCountAgainstTheirAddress(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, testCapacityBps, 256)
		joinCount := 0
		for startedAt := time.Now(); time.Since(startedAt) < segmentDuration/2; time.Sleep(time.Millisecond) {
			if joined := f.sendRequest(http.MethodGet, formatJoinURL("a")); joined.Code == http.StatusOK {
				joinCount++
				f.sendRequest(http.MethodDelete, joined.next)
			}
		}
		if joinCount > 89 {
			t.Errorf("one address got %d first bodies within one segment duration, expected at most the 89 that are free", joinCount)
		}
		time.Sleep(segmentDuration + maintenanceInterval)
		f.joinViewers("a", 40)
	})
}

func TestUnknownRegionIsTheServersOwn(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.expectStatus(formatJoinURL("a")+"?region=%FF", http.StatusOK).next
		f.servers["a"].options.Hub.SetDraining(testStream, true)
		f.expectStatus(link, http.StatusNoContent)
		f.hasWaitingViewers.Store(true)
		f.expectStatus(formatJoinURL("a")+"?region=nowhere", http.StatusServiceUnavailable)
		routes := f.takeRoutes()
		if len(routes) < 2 {
			t.Fatalf("lookups = %+v, expected one for the move and one for the join", routes)
		}
		for _, route := range routes {
			if route.Region != "east" {
				t.Errorf("a lookup names region %q, expected east", route.Region)
			}
		}
	})
}

func TestTakedownStartsNoRaid(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link, options := f.joinViewers("a", 1)[0], f.servers["a"].options
		options.Raids.SetRaids(map[string]api.Raid{testStream: {To: "other", SwitchAt: time.Now().Add(time.Minute)}})
		f.servers["a"].isPartitioned.Store(true)
		time.AfterFunc(time.Second, func() { options.Hub.ApplyTakedown(testStream, 2, 100) })
		if target := f.expectStatus(link, http.StatusGone).Header().Get(api.HeaderRaid); target != "" {
			t.Errorf("the 410 of a takedown announces a raid to %q, expected none", target)
		}
	})
}

// offlineRouter knows no stream.
type offlineRouter struct{ Router }

func (offlineRouter) RouteViewer(context.Context, placement.RouteRequest) (cluster.Member, time.Duration, error) {
	return cluster.Member{}, 0, placement.ErrStreamOffline
}

func TestServerWithoutReplicaTellsOfflineFromFull(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := replaceServer(replaceStream(f.joinViewers("a", 1)[0], "unknown"), "b")
		server := f.servers["b"]
		synctest.Wait()
		server.options.Router = offlineRouter{f}
		server.copyBps.Store(testCapacityBps)
		server.GetLoad()
		f.expectStatus(replaceStream(formatJoinURL("b"), "unknown"), http.StatusNotFound)
		f.expectStatus(replaceStream(formatJoinURL("b"), "unknown")+"?hops=3", http.StatusNotFound)
		f.expectStatus(link, http.StatusNotFound)
	})
}

func (*fixture) ConfirmOffline(context.Context, placement.RouteRequest) bool { return false }

// distantRouter knows no stream, and needs etcdDelay to confirm that.
type distantRouter struct {
	Router
	etcdDelay time.Duration
}

func (distantRouter) RouteViewer(context.Context, placement.RouteRequest) (cluster.Member, time.Duration, error) {
	return cluster.Member{}, 0, placement.ErrStreamUnconfirmed
}

func (d distantRouter) ConfirmOffline(ctx context.Context, _ placement.RouteRequest) bool {
	return timing.SleepFor(ctx, d.etcdDelay)
}

func TestFullServerFarFromEtcdTellsOfflineFromFull(t *testing.T) {
	runScenario(t, func(_ *testing.T, f *fixture) {
		server := f.servers["b"]
		server.copyBps.Store(testCapacityBps)
		server.GetLoad()
		for etcdDelay, expected := range map[time.Duration]int{time.Second: http.StatusNotFound, time.Hour: http.StatusServiceUnavailable} {
			synctest.Wait()
			server.options.Router = distantRouter{f, etcdDelay}
			f.expectStatus(replaceStream(formatJoinURL("b"), "unknown"), expected)
		}
	})
}

// Without a directory node or an origin, nothing proves that no broadcast has followed the takedown.
func TestUnconfirmedEndOfATakedownGetsNo204(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link, server := f.joinViewers("a", 1)[0], f.servers["a"]
		server.isPartitioned.Store(true)
		f.isDirectoryDown.Store(true)
		server.options.Router = distantRouter{f, time.Hour}
		server.options.Hub.ApplyTakedown(testStream, 2, 100)
		time.Sleep(time.Second)
		f.expectStatus(link, http.StatusServiceUnavailable)
	})
}

func TestResumeAfterTakedownGetsTheEnd(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.servers["b"].isPartitioned.Store(true) // It has no replica of the stream.
		f.saveSegment("banned", testBitrateBps)
		link := replaceServer(f.expectStatus(replaceStream(formatJoinURL("a"), "banned"), http.StatusOK).next, "b")
		f.servers["b"].options.Hub.ApplyTakedown("banned", 2, 100)
		f.expectStatus(link, http.StatusGone)
		f.expectStatus(replaceStream(formatJoinURL("b"), "banned"), http.StatusNotFound)
	})
}

// A server that cannot ask a directory node does not know whether a new broadcast has followed the takedown.
func TestResumeAfterTakedownIsRefusedAtADrainedServerWithoutADirectoryAnswer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		server := f.servers["b"]
		link := replaceServer(f.joinViewers("a", 1)[0], "b")
		synctest.Wait()
		server.options.Router = distantRouter{f, time.Hour}
		if err := server.DrainViewers(t.Context()); err != nil {
			t.Fatal(err)
		}
		server.options.Hub.ApplyTakedown(testStream, 2, 100)
		f.expectStatus(link, http.StatusServiceUnavailable)
	})
}

func TestOutageInOneSmallBodyShowsNoSlowLink(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		const smallSize = segmentSize / 50
		link, number := f.joinViewers("a", 1)[0], uint64(1)
		f.reportTransferTime(10 * time.Millisecond)
		receiveSegment := func(size int, transferTime time.Duration) {
			f.saveSegmentOfSize(testStream, testBitrateBps, segmentDuration, size)
			number++
			link = f.expectSegment(link, number, "").next
			f.transferReport.Store(&api.TransferReport{Time: transferTime, Size: size})
		}
		receiveSegment(smallSize, 800*time.Millisecond)
		link = f.expectStatus(link, http.StatusNoContent).next // It repeats the report.
		receiveSegment(segmentSize, 10*time.Millisecond)
	})
}

func TestJoinGetsTheNewestAcknowledgedSegment(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		// Segment 2 is acknowledged, and its copy reaches server c 100 ms later.
		server := f.servers["c"]
		server.isPartitioned.Store(true)
		f.saveSegment(testStream, testBitrateBps)
		broadcast := f.streams[testStream]
		time.AfterFunc(100*time.Millisecond, func() {
			server.options.Hub.PublishSegment(broadcast.location, broadcast.segments[1])
			server.isPartitioned.Store(false)
		})
		time.Sleep(time.Millisecond)
		joined := f.expectStatus(formatJoinURL("c"), http.StatusOK)
		if joined.number != 2 {
			t.Errorf("the join got segment %d, expected 2", joined.number)
		}
		time.Sleep(time.Second)
	})
}

func TestTokenOfAStoppedServerIsOneSlot(t *testing.T) {
	for viewerID := uint64(1); viewerID < 6; viewerID += 2 { // Each server is the arbiter once.
		runScenario(t, func(t *testing.T, f *fixture) {
			signed := f.servers["a"].options.Signer.SignToken(token.Claims{ViewerID: viewerID, Stream: testStream, Server: "stopped", ExpiresAt: time.Now().Add(token.Lifetime)})
			for _, server := range []string{"a", "b", "c"} {
				f.expectStatus(formatJoinURL(server)+"?after=1&token="+signed, http.StatusNoContent)
				time.Sleep(time.Millisecond)
			}
			f.expectViewerCounts(0, 0, 1)
		})
	}
}

func TestRequestWithoutHoldIsAnsweredAtOnce(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		request, response := httptest.NewRequest(http.MethodGet, f.joinViewers("a", 1)[0], nil), httptest.NewRecorder()
		request.Header.Set("Prefer", "processing, "+api.PreferNoHold)
		startedAt := time.Now()
		if f.servers["a"].mux.ServeHTTP(response, request); response.Code != http.StatusNoContent || time.Since(startedAt) != 0 {
			t.Errorf("status %d after %v, expected 204 at once", response.Code, time.Since(startedAt))
		}
	})
}

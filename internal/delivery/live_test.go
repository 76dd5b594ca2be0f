package delivery

import (
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

func runScenario(t *testing.T, scenario func(t *testing.T, f *fixture)) {
	runScenarioWithCapacity(t, testCapacityBps, scenario)
}

func runScenarioWithCapacity(t *testing.T, capacityBps int64, scenario func(t *testing.T, f *fixture)) {
	runInBubble(t, func(t *testing.T) { scenario(t, newFixture(t, capacityBps, 0)) })
}

func runInBubble(t *testing.T, test func(t *testing.T)) {
	// The race detector of Go 1.26 crashes when two threads fire timers of one bubble.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

func TestJoinPollAndEnd(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment(testStream, testBitrateBps)
		joined := f.expectSegment("http://a/v1/streams/CHESS/live?region=a%26b&signature=%3E", 2, "")
		if !strings.HasPrefix(joined.next, formatJoinURL("a")+"?after=2&token=") || !strings.HasSuffix(joined.next, "&region=a%26b&signature=%3E") {
			t.Errorf("Link = %s, expected after, token and the escaped region and signature", joined.next)
		}
		held := f.expectStatus(joined.next, http.StatusNoContent)
		if held.elapsed != timeouts.HoldTime {
			t.Errorf("204 after %v, expected %v", held.elapsed, timeouts.HoldTime)
		}
		time.AfterFunc(time.Second, func() { f.saveSegment(testStream, testBitrateBps); f.endBroadcast() })
		last := f.expectSegment(held.next, 3, "")
		if last.elapsed != time.Second || last.Header().Get(api.HeaderDiscontinuity) != "" || last.Header().Get(api.HeaderServer) != "a" {
			t.Errorf("segment after %v with headers %v, expected 1s, server a and no discontinuity", last.elapsed, last.Header())
		}
		f.expectStatus(last.next, http.StatusGone)
		f.expectStatus(formatJoinURL("a"), http.StatusNotFound)
		f.expectViewerCounts(1, 0, 0)

		f.isDirectoryDown.Store(true) // Otherwise its answer proves the end.
		time.Sleep(time.Millisecond)
		time.AfterFunc(10*time.Millisecond, func() { f.saveSegment(testStream, testBitrateBps) })
		f.expectSegment(formatJoinURL("a"), 4, "")
		if f.expectSegment(last.next, 4, "").Header().Get(api.HeaderDiscontinuity) != "1" {
			t.Error("a new broadcast has no discontinuity marker")
		}
	})
}

func TestInvalidRequestsTakeNoSlot(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		for _, query := range []string{"after=-1", "after=x", "after=", "after=99999999999999999999", "hops=999", "%zz", "region=" + strings.Repeat("r", 65)} {
			f.expectStatus(formatJoinURL("a")+"?"+query, http.StatusBadRequest)
		}
		f.expectStatus("http://a/v1/streams/a.b/live", http.StatusBadRequest)
		f.expectStatus("http://a/v1/streams/unknown/live", http.StatusNotFound)
		if actual := f.sendRequest(http.MethodDelete, formatJoinURL("a")+"?token=forged").Code; actual != http.StatusUnauthorized {
			t.Errorf("leave with a forged token = %d, expected 401", actual)
		}
		f.expectViewerCounts(0, 0, 0)
	})
}

func TestResumeGetsTheSuccessorOrElseTheNewest(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		links := f.joinViewers("a", 2)
		f.servers["b"].isPartitioned.Store(true)
		f.startBroadcast()
		time.Sleep(5 * time.Second)
		f.servers["b"].isPartitioned.Store(false)
		f.saveSegment(testStream, testBitrateBps) // Server b has segments 1 and 4, and must fetch 2 and 3.
		link := replaceServer(links[0], "b")
		for number := range uint64(3) {
			link = f.expectSegment(link, number+2, "").next
		}
		time.Sleep(2 * time.Second)
		f.expectSegment(replaceServer(links[1], "b"), 5, "2-4")
	})
}

func TestResumeFetchesAFreshSuccessorBeforeALongSegment(t *testing.T) {
	for _, testCase := range []struct{ duration, age time.Duration }{{4 * time.Second, 2 * time.Second}, {6 * time.Second, 0}, {time.Minute, 0}} {
		runScenario(t, func(_ *testing.T, f *fixture) {
			link := replaceServer(f.joinViewers("a", 1)[0], "b")
			f.servers["b"].isPartitioned.Store(true)
			f.saveSegment(testStream, testBitrateBps)
			f.servers["b"].isPartitioned.Store(false)
			f.saveSegmentOfSize(testStream, testBitrateBps, testCase.duration, segmentSize) // Server b has segments 1 and 3.
			time.Sleep(testCase.age)
			f.expectSegment(f.expectSegment(link, 2, "").next, 3, "")
		})
	}
}

func TestResumeWaitsForAFreshSuccessorOnALongPath(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := replaceServer(f.joinViewers("a", 1)[0], "b")
		f.servers["b"].isPartitioned.Store(true)
		f.saveSegment(testStream, testBitrateBps)
		f.servers["b"].isPartitioned.Store(false)
		f.saveSegment(testStream, testBitrateBps) // Server b has segments 1 and 3.
		f.windowDelay.Store(int64(timeouts.PathAllowance + 100*time.Millisecond))
		response := f.expectStatus(link, http.StatusOK)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if gap := response.Header().Get(api.HeaderGap); gap != "" {
				t.Errorf("gap = %q, expected none before a segment that is under 1 s old", gap)
			}
		})
	})
}

func TestPausedClientGetsNewestSegmentOfStalledBroadcast(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.saveSegment(testStream, testBitrateBps)
		f.saveSegment(testStream, testBitrateBps)
		time.Sleep(9 * time.Second)
		f.expectSegment(link, 3, "2-2")
	})
}

func TestCutOffServerGivesUpViewers(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link, cutAt := f.joinViewers("a", 1)[0], time.Now()
		f.servers["a"].isPartitioned.Store(true)
		link = f.expectStatus(f.expectStatus(link, http.StatusNoContent).next, http.StatusNoContent).next
		refusal := f.expectStatus(link, http.StatusServiceUnavailable)
		if actual := time.Since(cutAt); actual != timeouts.MaxProofAge || refusal.Header().Get("Retry-After") != "1" {
			t.Errorf("refusal after %v with headers %v, expected %v and a hint of 1 s", actual, refusal.Header(), timeouts.MaxProofAge)
		}
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)
		f.expectViewerCounts(1, 0, 0)

		f.setRouteTarget("b")
		f.saveSegment(testStream, testBitrateBps)
		redirect := f.expectStatus(link, http.StatusTemporaryRedirect)
		f.expectViewerCounts(1, 0, 0)
		f.expectSegment(redirect.next, 2, "")
		time.Sleep(time.Millisecond) // Server b sends the Relocated message.
		f.expectViewerCounts(0, 1, 0)
	})
}

func TestDisplacedViewerWaitsAtOneStaleServerOnly(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := strings.Replace(f.joinViewers("a", 1)[0], "after=1", "after=0", 1)
		f.setRouteTarget("c")
		f.servers["b"].isPartitioned.Store(true)
		time.Sleep(timeouts.MaxProofAge - 500*time.Millisecond) // The replica becomes stale within the wait of a resume.
		f.expectStatus(replaceServer(link, "b"), http.StatusServiceUnavailable)
		// The retry does not wait, so there is time for another server.
		f.expectStatus(replaceServer(link, "b"), http.StatusTemporaryRedirect)
	})
}

func TestResumeWaitsUnderOneSecondForAReplica(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.servers["b"].isPartitioned.Store(true)
		f.saveSegment("other", testBitrateBps)
		link := f.expectSegment("http://a/v1/streams/other/live", 1, "").next
		// Server b learns of the stream, but gets no segment.
		f.servers["b"].options.Hub.PublishProof(f.streams["other"].location, segment.Proof{NewestNumber: 1, ValidAt: time.Now()})
		f.isWindowSilent.Store(true)
		if elapsed := f.expectStatus(replaceServer(link, "b"), http.StatusServiceUnavailable).elapsed; elapsed == 0 || elapsed >= time.Second {
			t.Errorf("refusal after %v, expected a wait of under 1s", elapsed)
		}
	})
}

func TestChannelSwitchKeepsSlotOnFullServer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment("equal", testBitrateBps)
		f.saveSegment("large", 20*testBitrateBps)
		link := f.joinViewers("a", 88)[0]
		f.expectStatus(strings.Replace(link, testStream, "large", 1), http.StatusServiceUnavailable)
		f.expectStatus(strings.Replace(link, testStream, "unknown", 1), http.StatusNotFound)
		switched := f.expectSegment(strings.Replace(link, testStream, "equal", 1), 1, "")
		if !strings.HasPrefix(switched.Body.String(), "equal") || switched.Header().Get(api.HeaderDiscontinuity) != "1" {
			t.Errorf("switch returned %.8q with headers %v, expected stream equal and a discontinuity", switched.Body, switched.Header())
		}
		loads := f.servers["a"].ListStreamLoads()
		if len(loads) != 2 || loads[testStream] != (placement.StreamLoad{ViewerCount: 87, AdmittedCount: 88}) || loads["equal"] != (placement.StreamLoad{ViewerCount: 1, AdmittedCount: 1}) {
			t.Errorf("stream loads = %v, expected 87 viewers of chess and 1 of equal", loads)
		}
	})
}

func TestReservationFollowsBitrateOfNewBroadcast(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		links := f.joinViewers("a", 2)
		f.setRouteTarget("b")
		f.saveSegment(testStream, 60*testBitrateBps)
		var viewers sync.WaitGroup
		for _, link := range links {
			link = f.expectSegment(link, 2, "").next
			viewers.Go(func() {
				for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); {
					current := f.sendRequest(http.MethodGet, link)
					if link = current.next; current.Code >= http.StatusBadRequest {
						t.Errorf("status = %d, expected 204 or 307", current.Code)
						return
					}
				}
			})
		}
		viewers.Wait()
		f.expectViewerCounts(1, 1, 0)
		if actual := f.servers["a"].GetLoad().ViewerBps; actual != 60*testBitrateBps {
			t.Errorf("reserved rate = %d, expected %d", actual, 60*testBitrateBps)
		}
	})
}

func TestPauseOfFastViewerGetsGap(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.startBroadcast()
		link := f.joinViewers("a", 1)[0]
		time.Sleep(100 * time.Millisecond)
		link = f.expectSegment(link, 2, "").next
		time.Sleep(8500 * time.Millisecond)
		link = f.expectSegment(link, 6, "3-5").next
		time.Sleep(100 * time.Millisecond)
		link = f.expectSegment(link, 7, "").next
		time.Sleep(4500 * time.Millisecond)
		f.expectSegment(link, 8, "")
	})
}

func TestAfterWithoutTokenGetsNewestSegment(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment(testStream, testBitrateBps)
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(formatJoinURL("a")+"?after=1", 3, "2-2")
		f.expectStatus(formatJoinURL("a")+"?after=3", http.StatusNoContent)
	})
}

// TestBacklogDoesNotDelayOtherStreams saves 7 segments at once. A full server must still settle
// every segment of both streams in time, and a nearly empty one must skip nothing.
func TestBacklogDoesNotDelayOtherStreams(t *testing.T) {
	for _, viewerCount := range []int{4, 88} {
		runScenario(t, func(t *testing.T, f *fixture) {
			f.saveSegment("backlog", testBitrateBps)
			f.startBroadcast()
			var viewers sync.WaitGroup
			for index := range viewerCount {
				stream := []string{testStream, "backlog"}[index%2]
				viewers.Go(func() {
					for link, lastNumber := "http://a/v1/streams/"+stream+"/live", uint64(0); lastNumber < 12; {
						current := f.sendRequest(http.MethodGet, link)
						if link = current.next; current.Code == http.StatusNoContent {
							continue
						}
						owed, _ := f.ReadSegment(t.Context(), cluster.ReplicaKey(stream), lastNumber+1)
						mustNotSkip := stream == testStream || viewerCount == 4
						if age := time.Since(owed.SavedAt); current.Code != http.StatusOK || (mustNotSkip && (current.number != owed.Number || age > 3500*time.Millisecond)) || age > 6*time.Second {
							t.Errorf("%d viewers: %s after %d: status %d, segment %d, age %v", viewerCount, stream, lastNumber, current.Code, current.number, age)
							return
						}
						lastNumber = current.number
						time.Sleep(10 * time.Millisecond)
					}
				})
			}
			time.Sleep(11900 * time.Millisecond)
			for index := range 11 {
				f.saveSegment("backlog", testBitrateBps)
				if index >= 6 {
					time.Sleep(segmentDuration)
				}
			}
			viewers.Wait()
		})
	}
}

func TestRedirectedSwitchIsADiscontinuity(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment("large", 20*testBitrateBps)
		link := f.joinViewers("a", 88)[0]
		f.setRouteTarget("b")
		redirect := f.expectStatus(strings.Replace(link, testStream, "large", 1), http.StatusTemporaryRedirect)
		if header := f.expectSegment(redirect.next, 1, "").Header(); header.Get(api.HeaderDiscontinuity) != "1" {
			t.Errorf("headers after the redirect = %v, expected a discontinuity", header)
		}
	})
}

func TestFirstSegmentAfterAJumpInNumbersIsNotSkipped(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		joined := f.expectSegment(formatJoinURL("a"), 1, "")
		time.Sleep(segmentDuration)
		f.mu.Lock()
		broadcast, previousNumber := f.streams[testStream], joined.number
		for _, number := range []uint64{2002, 2003} {
			saved := *broadcast.segments[0]
			saved.Number, saved.PreviousNumber, saved.SavedAt, previousNumber = number, previousNumber, time.Now(), number
			f.servers["a"].options.Hub.PublishSegment(broadcast.location, &saved)
		}
		f.mu.Unlock()
		f.expectSegment(f.expectSegment(joined.next, 2002, "2-2001").next, 2003, "")
	})
}

func TestRefusalOfAJoinLeavesTimeForItsHandshake(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.isRouterSilent.Store(true)
		f.servers["a"].options.Hub.HoldReplica(cluster.StreamLocation{Stream: "unproven", Epoch: 1, Live: true}, nil, time.Minute)
		if elapsed := f.expectStatus("http://a/v1/streams/unproven/live?hops=1", http.StatusServiceUnavailable).elapsed; elapsed != 1700*time.Millisecond {
			t.Errorf("the refusal took %v, expected 1.7s", elapsed)
		}
	})
}

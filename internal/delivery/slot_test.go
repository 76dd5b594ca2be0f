package delivery

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestFullServerAdmitsOnlyDisplacedViewers(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		displaced := f.joinViewers("c", 10)
		f.joinViewers("a", 88)
		for _, query := range []string{"", "?after=1", "?after=1&token=forged"} {
			if hint := f.expectStatus(formatJoinURL("a")+query, http.StatusServiceUnavailable).Header().Get("Retry-After"); hint != "4" {
				t.Errorf("Retry-After = %s, expected the router's hint of 4", hint)
			}
		}
		f.saveSegment(testStream, testBitrateBps)
		for _, link := range displaced[:9] {
			f.expectSegment(replaceServer(link, "a"), 2, "")
		}
		f.expectStatus(replaceServer(displaced[9], "a"), http.StatusServiceUnavailable)

		f.setRouteTarget("b")
		if actual, expected := f.expectStatus(formatJoinURL("a")+"?hops=2", 307).next, formatJoinURL("b")+"?hops=3"; actual != expected {
			t.Errorf("Location = %s, expected %s", actual, expected)
		}
		f.expectStatus(formatJoinURL("a")+"?hops=3", http.StatusServiceUnavailable)
	})
}

func TestFullServerSkipsNothingAndJoinerDoesNotWait(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.startBroadcast()
		var viewers sync.WaitGroup
		watchLink := func(link string, lastNumber uint64) {
			for lastNumber < 20 {
				current := f.sendRequest(http.MethodGet, link)
				if link = current.next; current.Code == http.StatusNoContent {
					continue
				}
				if lastNumber++; current.number != lastNumber {
					t.Errorf("status %d with segment %d, expected segment %d", current.Code, current.number, lastNumber)
					return
				}
			}
		}
		for range 80 {
			viewers.Go(func() { watchLink(formatJoinURL("a"), 0) })
		}
		time.Sleep(10 * time.Second)
		for range 8 {
			time.Sleep(170 * time.Millisecond)
			joined := f.expectStatus(formatJoinURL("a"), http.StatusOK)
			if joined.elapsed != 0 {
				t.Errorf("a join waited %v behind the live burst", joined.elapsed)
			}
			viewers.Go(func() { watchLink(joined.next, joined.number) })
		}
		viewers.Wait()
	})
}

func TestSlotEndsOnLeaveOrIdleTimeout(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		links := f.joinViewers("a", 3)
		for _, link := range []string{links[0], links[0], replaceServer(links[1], "b")} {
			if actual := f.sendRequest(http.MethodDelete, link).Code; actual != http.StatusNoContent {
				t.Errorf("leave = %d, expected 204", actual)
			}
		}
		time.Sleep(timeouts.SlotLease - time.Millisecond)
		f.expectViewerCounts(1, 0, 0)
		time.Sleep(time.Second)
		f.expectViewerCounts(0, 0, 0)
		if loads := f.servers["a"].ListStreamLoads(); len(loads) != 0 {
			t.Errorf("stream loads = %v, expected none", loads)
		}
	})
}

func TestExpiredTokenLosesPriorityButNotItsSlot(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		kept, idle := f.joinViewers("a", 1)[0], f.joinViewers("b", 1)[0]
		for startedAt := time.Now(); time.Since(startedAt) <= token.Lifetime; {
			f.expectStatus(kept, http.StatusNoContent)
		}
		f.joinViewers("a", 87)
		f.expectStatus(kept, http.StatusNoContent)
		f.expectStatus(replaceServer(idle, "a"), http.StatusServiceUnavailable)
	})
}

func TestReplayedTokenDoesNotMultiplyBandwidth(t *testing.T) {
	for _, otherStream := range []string{testStream, "other"} {
		runScenario(t, func(t *testing.T, f *fixture) {
			f.saveSegment("other", testBitrateBps)
			link := f.joinViewers("a", 1)[0]
			f.startBroadcast()
			var replays sync.WaitGroup
			var deliveryCount atomic.Int64
			endAt := time.Now().Add(20 * time.Second)
			for index := range 50 {
				url := link
				if index%2 == 1 {
					url = strings.Replace(link, testStream, otherStream, 1)
				}
				replays.Go(func() {
					for time.Now().Before(endAt) {
						if f.sendRequest(http.MethodGet, url).Code == http.StatusOK {
							deliveryCount.Add(1)
						}
					}
				})
			}
			replays.Wait()
			f.expectViewerCounts(1, 0, 0)
			// 11 segments are saved. The credit adds 4 repeats or 21 switches.
			if limit := map[string]int64{testStream: 15, "other": 32}[otherStream]; deliveryCount.Load() > limit {
				t.Errorf("replays with stream %s: received %d segments, expected at most %d", otherStream, deliveryCount.Load(), limit)
			}
		})
	}
}

func TestTokenReplayedAcrossServersIsOneSlot(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(replaceServer(link, "b"), 2, "")
		time.Sleep(time.Second)
		f.expectViewerCounts(0, 1, 0)
		f.expectSegment(replaceServer(link, "c"), 2, "")
		time.Sleep(time.Second)
		f.expectSegment(f.expectStatus(link, http.StatusTemporaryRedirect).next, 2, "")
		f.expectViewerCounts(0, 0, 1)
	})
}

func TestAddressLimit(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, testCapacityBps, 2)
		links := f.joinViewers("a", 2)
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)
		f.sendRequest(http.MethodDelete, links[0])
		f.joinViewers("a", 1)
	})
}

func TestPlannedMoveReservesTargetSlotFirst(t *testing.T) {
	for name, startMove := range map[string]func(*fixture){
		"replica drain": func(f *fixture) { f.servers["a"].options.Hub.SetDraining(testStream, true) },
		"copy growth":   func(f *fixture) { f.servers["a"].copyBps.Store(testCapacityBps) },
		"server drain": func(f *fixture) {
			go func() {
				if err := f.servers["a"].DrainViewers(f.t.Context()); err != nil {
					f.t.Error(err)
				}
			}()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				link := f.joinViewers("a", 1)[0]
				f.setRouteTarget("b")
				startMove(f)
				link = f.expectStatus(link, http.StatusNoContent).next
				f.expectViewerCounts(1, 1, 0)
				location := f.expectStatus(link, http.StatusTemporaryRedirect).next
				f.saveSegment(testStream, testBitrateBps)
				f.expectSegment(location, 2, "")
				time.Sleep(time.Second)
				f.expectViewerCounts(0, 1, 0)
			})
		})
	}
}

func TestViewerStaysWhenMoveTargetIsFull(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.joinViewers("b", 88)
		link := f.joinViewers("a", 1)[0]
		f.setRouteTarget("b")
		f.servers["a"].options.Hub.SetDraining(testStream, true)
		for range 3 {
			link = f.expectStatus(link, http.StatusNoContent).next
		}
		f.expectViewerCounts(1, 88, 0)
	})
}

func TestStreamAboveItsDeclaredBitrateReservesItsMeasuredRate(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		// The segments have testBitrateBps, which is 120% of the declared bitrate.
		f.saveSegment(testStream, testBitrateBps*5/6)
		f.joinViewers("a", 88)
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)
	})
}

func TestMoveTargetThatStartsDrainingDoesNotBounceTheViewer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.setRouteTarget("b")
		f.servers["a"].options.Hub.SetDraining(testStream, true)
		time.Sleep(maintenanceInterval + time.Millisecond)
		f.expectViewerCounts(1, 1, 0)
		f.servers["a"].options.Hub.SetDraining(testStream, false)
		f.setRouteTarget("a")
		go func() { _ = f.servers["b"].DrainViewers(t.Context()) }()
		time.Sleep(2 * maintenanceInterval)
		for range 2 { // Each move follows a response that names its source as a standby.
			link = f.expectStatus(link, http.StatusNoContent).next
			link = f.expectStatus(link, http.StatusTemporaryRedirect).next
			link = f.expectStatus(link, http.StatusNoContent).next
		}
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(link, 2, "")
		time.Sleep(time.Millisecond) // Server a reports the viewer's arrival.
		f.expectViewerCounts(1, 0, 0)
	})
}

package delivery

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// keepWatching follows each link until the test ends, and returns the number of refusals so far.
func (f *fixture) keepWatching(links []string) (refusalCount *atomic.Int64) {
	refusalCount = new(atomic.Int64)
	for _, link := range links {
		peertest.StartService(f.t, func(ctx context.Context) error {
			for ctx.Err() == nil && f.t.Context().Err() == nil {
				result := f.sendRequest(http.MethodGet, link)
				if result.Code == http.StatusServiceUnavailable {
					refusalCount.Add(1)
					timing.SleepFor(ctx, time.Second)
				} else if result.next != "" {
					link = result.next
				}
			}
			return nil
		})
	}
	return refusalCount
}

// sendRepair sends segmentCount segments from server a as a repair does, and reports whether that ends within 60 s.
func (f *fixture) sendRepair(segmentCount int64, isRequired bool) bool {
	server, startedAt := f.servers["a"], time.Now()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	var unsentCount, unclaimedCount atomic.Int64
	unsentCount.Store(segmentCount)
	unclaimedCount.Store(segmentCount)
	updateRates := func() {
		rateBps := int64(float64(8*segmentSize*unsentCount.Load()) / max(55-time.Since(startedAt).Seconds(), 5))
		if server.repairBps.Store(rateBps); isRequired {
			server.requiredRepairBps.Store(rateBps)
		}
	}
	updateRates()
	var fetches sync.WaitGroup
	for range 16 {
		fetches.Go(func() {
			for unclaimedCount.Add(-1) >= 0 && server.options.Scheduler.AcquireGrant(ctx, egress.ClassRepair, segmentSize, startedAt.Add(time.Minute)) == nil {
				unsentCount.Add(-1)
				updateRates()
			}
		})
	}
	fetches.Wait()
	return unsentCount.Load() == 0
}

func TestOnlyALateRepairTakesSlotsFromViewers(t *testing.T) {
	// The link carries 50 segments a second, of which the viewers use 44.
	for name, test := range map[string]struct {
		segmentCount           int64
		isRequired, hasTarget  bool
		expectsEnd             bool
		minViewers, maxViewers int
	}{
		"fits the idle link":       {segmentCount: 150, isRequired: true, expectsEnd: true, minViewers: 88, maxViewers: 88},
		"has a spare copy":         {segmentCount: 1000, minViewers: 88, maxViewers: 88},
		"late":                     {segmentCount: 1000, isRequired: true, expectsEnd: true, minViewers: 50, maxViewers: 65},
		"late above 70% of a link": {segmentCount: 2200, isRequired: true, expectsEnd: true, maxViewers: 20},
		"late with room elsewhere": {segmentCount: 1000, isRequired: true, hasTarget: true, expectsEnd: true, minViewers: 50, maxViewers: 65},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				f.startBroadcast()
				refusalCount := f.keepWatching(f.joinViewers("a", 88))
				if time.Sleep(10 * time.Second); test.hasTarget {
					f.setRouteTarget("b")
				}
				if actual := f.sendRepair(test.segmentCount, test.isRequired); actual != test.expectsEnd {
					t.Errorf("end of the repair within 60 s = %t, expected %t", actual, test.expectsEnd)
				}
				if actual := f.servers["a"].GetLoad().ViewerCount; actual < test.minViewers || actual > test.maxViewers {
					t.Errorf("server a has %d viewers, expected %d to %d", actual, test.minViewers, test.maxViewers)
				}
				if expectsRefusals := test.maxViewers < 88 && !test.hasTarget; (refusalCount.Load() > 0) != expectsRefusals {
					t.Errorf("%d refusals, expected some: %t", refusalCount.Load(), expectsRefusals)
				}
				f.servers["a"].repairBps.Store(0)
				f.servers["a"].requiredRepairBps.Store(0)
				if time.Sleep(10 * time.Second); !test.hasTarget {
					f.expectViewerCounts(88, 0, 0)
				}
			})
		})
	}
}

func TestWindowFetchesDoNotMakeARepairLate(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(t.Context())
		var fetches sync.WaitGroup
		for range 16 {
			fetches.Go(func() {
				for ctx.Err() == nil { // A refused fetch is repeated.
					_ = f.servers["a"].options.Scheduler.AcquireGrant(ctx, egress.ClassWindow, segmentSize, time.Now().Add(2*time.Second))
				}
			})
		}
		if !f.sendRepair(55*50, true) { // The link carries 50 segments a second.
			t.Error("a repair that needs 55 s of the link has not ended within 60 s")
		}
		cancel()
		fetches.Wait()
	})
}

// countExpiredFetches runs a repair that fills the link of server a for 50 s, beside fetches for 4% of that link. It
// returns how many of the fetches get only refusals for 15 s, which is the time from the end of the window to the expiry.
func (f *fixture) countExpiredFetches() int64 {
	scheduler := f.servers["a"].options.Scheduler
	ctx, cancel := context.WithTimeout(f.t.Context(), 50*time.Second)
	defer cancel()
	var transfers sync.WaitGroup
	for range 16 {
		transfers.Go(func() {
			for ctx.Err() == nil {
				_ = scheduler.AcquireGrant(ctx, egress.ClassRepair, segmentSize, time.Now().Add(time.Minute)) // Only ctx ends the wait.
			}
		})
	}
	var expiredCount atomic.Int64
	for range 60 {
		time.Sleep(500 * time.Millisecond)
		transfers.Go(func() {
			for expiresAt := time.Now().Add(15 * time.Second); time.Now().Before(expiresAt); time.Sleep(time.Second) {
				if scheduler.AcquireGrant(f.t.Context(), egress.ClassWindow, segmentSize, time.Now().Add(2*time.Second)) == nil {
					return
				}
			}
			expiredCount.Add(1)
		})
	}
	transfers.Wait()
	return expiredCount.Load()
}

// fullLinkBps is the rate of the 50 segments a second that the link carries.
const fullLinkBps = 50 * 8 * segmentSize

func TestWindowFetchesGetWhatARepairDoesNotNeed(t *testing.T) {
	for name, lowerRate := range map[string]func(*testServer){
		"copies send less than they have declared": func(server *testServer) {
			server.copyBps.Store(fullLinkBps / 2)
			server.requiredRepairBps.Store(fullLinkBps * 6 / 10)
		},
		"the first estimate was too high": func(server *testServer) {
			time.AfterFunc(2*time.Second, func() { server.requiredRepairBps.Store(fullLinkBps * 85 / 100) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				f.servers["a"].repairBps.Store(fullLinkBps)
				f.servers["a"].requiredRepairBps.Store(fullLinkBps)
				lowerRate(f.servers["a"])
				if expiredCount := f.countExpiredFetches(); expiredCount != 0 {
					t.Errorf("%d fetches were refused for 15 s, expected 0", expiredCount)
				}
			})
		})
	}
}

// evictAllViewers makes a repair that needs the whole link of server late.
func (f *fixture) evictAllViewers(server *testServer) {
	now := time.Now()
	server.slots.updateBudget(func(budget *admission.Budget) {
		sample := admission.RepairSample{RequiredBps: fullLinkBps, IsWaiting: true}
		budget.ObserveRepair(now.Add(-time.Minute), admission.RepairSample{})
		budget.ObserveRepair(now, sample)
		server.evictViewers(now)
	})
	server.requiredRepairBps.Store(fullLinkBps)
}

func TestViewerReturnsFromAMoveTargetThatHasEvictedItsReservation(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		_, location := f.startMoveToB()
		f.setRouteTarget("")
		f.evictAllViewers(f.servers["b"])
		f.expectViewerCounts(1, 0, 0)
		f.saveSegment(testStream, testBitrateBps)
		link := f.expectSegment(f.expectStatus(location, http.StatusTemporaryRedirect).next, 2, "").next
		f.expectStatus(link, http.StatusNoContent)
		f.expectViewerCounts(1, 0, 0)
	})
}

func TestPlayerReturnsFromAMoveTargetThatHasEvictedItsReservation(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		signed := f.signPlayerToken("a")
		if redirect := f.sendPlayerRequest("a", signed, 0); redirect != nil {
			t.Fatalf("redirect = %+v, expected a resume at a", redirect)
		}
		f.setRouteTarget("b")
		go func() { _ = f.servers["a"].DrainViewers(t.Context()) }()
		time.Sleep(time.Second)
		move := f.sendPlayerRequest("a", signed, 0)
		f.setRouteTarget("")
		f.evictAllViewers(f.servers["b"])
		forward := f.sendPlayerRequest("b", move.Token, 0)
		if forward == nil || forward.Target.ID != "a" || forward.Moved {
			t.Fatalf("response of the target = %+v, expected a counted redirect to a", forward)
		}
		if redirect := f.sendPlayerRequest("a", forward.Token, forward.Hops); redirect != nil {
			t.Errorf("response of the source = %+v, expected no redirect", redirect)
		}
		f.expectViewerCounts(1, 0, 0)
	})
}

package delivery

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestDueRaidEndsOneHold(t *testing.T) {
	for name, requestDelay := range map[string]time.Duration{"held at the switch": 0, "busy at the switch": 1200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				link := f.joinViewers("a", 1)[0]
				f.servers["a"].options.Raids.SetRaids(map[string]api.Raid{testStream: {To: "other", SwitchAt: time.Now().Add(time.Second)}})
				time.Sleep(requestDelay)
				for _, expected := range []time.Duration{max(time.Second-requestDelay, 0), timeouts.HoldTime} {
					response := f.expectStatus(link, http.StatusNoContent)
					if response.elapsed != expected || response.Header().Get(api.HeaderRaid) != "other" || response.Header().Get(api.HeaderRaidDelay) != "0" {
						t.Errorf("204 after %v has headers %v, expected a due raid after %v", response.elapsed, response.Header(), expected)
					}
				}
			})
		})
	}
}

func TestSegmentJustBeforeRaidWaitsForTheSwitch(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.servers["a"].options.Raids.SetRaids(map[string]api.Raid{testStream: {To: "other", SwitchAt: time.Now().Add(4100 * time.Millisecond)}})
		saveSegment := func() { f.saveSegment(testStream, testBitrateBps) }
		time.AfterFunc(2*time.Second, saveSegment)
		time.AfterFunc(4*time.Second, saveSegment)
		link = f.expectSegment(link, 2, "").next
		due := f.expectStatus(link, http.StatusNoContent)
		if delay := due.Header().Get(api.HeaderRaidDelay); delay != "0" {
			t.Errorf("204 has a raid delay of %q, expected 0", delay)
		}
		if elapsed := f.expectSegment(due.next, 3, "").elapsed; elapsed != 0 {
			t.Errorf("a viewer that stays got segment 3 after %v, expected no wait", elapsed)
		}
	})
}

func TestQueuedSegmentLeavesBeforeTheSwitch(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link, options := f.joinViewers("a", 1)[0], f.servers["a"].options
		const switchDelay = 2 * time.Second
		switchAt := time.Now().Add(switchDelay)
		options.Raids.SetRaids(map[string]api.Raid{testStream: {To: "other", SwitchAt: switchAt}})
		var transfers sync.WaitGroup
		defer transfers.Wait()
		for range 2 { // They keep a short backlog whose deadlines precede that of the segment.
			transfers.Go(func() {
				for time.Now().Before(switchAt) {
					_ = options.Scheduler.AcquireGrant(t.Context(), egress.ClassLive, testCapacityBps/8/20, switchAt)
				}
			})
		}
		time.AfterFunc(time.Second, func() { f.saveSegment(testStream, testBitrateBps) })
		if elapsed := f.expectSegment(link, 2, "").elapsed; elapsed >= switchDelay {
			t.Errorf("segment 2 arrived after %v, expected it before the switch at %v", elapsed, switchDelay)
		}
	})
}

package admission

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

// Hundreds of reservations at once made the viewers that returned to their regions after a restart time out.
func TestMovesResumeGraduallyAfterCongestion(t *testing.T) {
	budget := NewBudget(1000 * capacityBps)
	budget.ObserveCongestion(false)
	for range 10 {
		if !budget.AdmitViewer(placement.ViewerMoving, 1) {
			t.Fatal("a server that was never congested has refused a move")
		}
	}
	for range 2 {
		for expected := range 5 {
			budget.ObserveCongestion(expected == 0)
			if actual := fillBudget(budget, placement.ViewerMoving); actual != expected {
				t.Fatalf("%d moves in round %d after the congestion, expected %d", actual, expected, expected)
			}
		}
	}
	if !budget.AdmitViewer(placement.ViewerNew, 1) || !budget.AdmitViewer(placement.ViewerDisplaced, 1) || budget.GetLoad().RefusedCount > 0 {
		t.Errorf("load = %+v, expected no refusal of other viewers", budget.GetLoad())
	}
}

func TestManyRefusedViewersAskNoMoreOftenThanServedOnes(t *testing.T) {
	budget, now := NewBudget(capacityBps), time.Unix(0, 0)
	if actual := budget.ScheduleRetry(now); actual != time.Second {
		t.Errorf("hint of a single viewer = %v, expected 1s", actual)
	}
	var total time.Duration
	for range 1000 {
		now = now.Add(time.Millisecond)
		budget.SetSaturated(false)
		hint := budget.ScheduleRetry(now)
		if total += hint; hint+2*timeouts.PathAllowance > placement.DisplacedPriorityDuration {
			t.Fatalf("hint = %v, expected a request and its lookup within the admission hold", hint)
		}
	}
	if mean := total / 1000; mean < timeouts.SegmentDuration*95/100 {
		t.Errorf("mean hint of 1000 viewers = %v, expected about %v", mean, timeouts.SegmentDuration)
	}
}

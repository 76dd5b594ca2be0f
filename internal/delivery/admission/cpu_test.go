package admission

import (
	"testing"

	"bitlark.example/bitlark/internal/placement"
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

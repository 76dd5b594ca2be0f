package admission

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/placement"
)

// advanceBudget updates budget twice a second for duration, and returns the time of the last update.
func advanceBudget(budget *Budget, now time.Time, duration time.Duration) time.Time {
	for end := now.Add(duration); now.Before(end); {
		now = now.Add(500 * time.Millisecond)
		budget.UpdateDisplacedDemand(now)
	}
	return now
}

func TestSurgeOfDisplacedViewersKeepsNewViewersOut(t *testing.T) {
	budget := NewBudget(100_000)
	budget.AdmitViewer(placement.ViewerDisplaced, 1000)
	if actual := budget.GetFreeBps(placement.ViewerNew); actual != 87_000 {
		t.Errorf("free rate after one displaced viewer = %d, expected 87000", actual)
	}
	for range 24 {
		budget.AdmitViewer(placement.ViewerDisplaced, 1000)
	}
	if budget.AdmitViewer(placement.ViewerMoving, 1000) || !budget.AdmitViewer(placement.ViewerNew, 1000) {
		t.Error("after 25 displaced viewers at once, expected no move, and a new viewer with 1% of the capacity")
	}
	if actual := budget.GetFreeBps(placement.ViewerNew); actual != 0 {
		t.Errorf("free rate after that viewer = %d, expected 0", actual)
	}
	advanceBudget(budget, time.Now(), 20*time.Second)
	if actual := budget.GetFreeBps(placement.ViewerNew); actual != 62_000 {
		t.Errorf("free rate 20s later = %d, expected 62000", actual)
	}
}

func TestCapacityOfAnExhaustedServerIsOfferedToDisplacedViewersFirst(t *testing.T) {
	budget := NewBudget(100_000)
	budget.SetCopyBps(20_000)
	for range 77 {
		budget.AdmitViewer(placement.ViewerDisplaced, 1000)
	}
	now := advanceBudget(budget, time.Now(), 30*time.Second)
	budget.SetCopyBps(0)
	now = advanceBudget(budget, now, 2500*time.Millisecond)
	if actual := budget.GetFreeBps(placement.ViewerNew); actual != 0 {
		t.Errorf("free rate 2.5s after capacity appeared = %d, expected 0", actual)
	}
	advanceBudget(budget, now, time.Second)
	if actual := budget.GetFreeBps(placement.ViewerNew); actual != 11_000 {
		t.Errorf("free rate 3.5s after capacity appeared = %d, expected 11000", actual)
	}
}

func TestOneViewerThatReturnsRepeatedlyIsNoSurge(t *testing.T) {
	budget := NewBudget(100_000)
	for range 100 {
		budget.AdmitViewer(placement.ViewerDisplaced, 1000)
		budget.ReleaseViewer(1000)
	}
	if actual := budget.GetFreeBps(placement.ViewerNew); actual != 88_000 {
		t.Errorf("free rate = %d, expected 88000", actual)
	}
}

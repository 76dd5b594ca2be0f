package admission

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/testkit/knownissue"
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

// admitSurge admits displaced viewers until budget, of 1 Mbit/s, keeps all of its free capacity for those that may follow.
func admitSurge(t *testing.T, budget *Budget) {
	t.Helper()
	for budget.GetFreeBps(placement.ViewerMoving) > 0 {
		budget.AdmitViewer(placement.ViewerDisplaced, 1000)
	}
	for range 100 {
		if !budget.AdmitViewer(placement.ViewerDisplaced, 1000) {
			t.Fatal("a displaced viewer of the surge was refused")
		}
	}
}

func TestSurgeOfDisplacedViewersAdmitsTheJoinsOfASteadyAudience(t *testing.T) {
	budget, now := NewBudget(1_000_000), time.Now()
	for range 480 {
		budget.AdmitViewer(placement.ViewerNew, 1000)
	}
	now = advanceBudget(budget, now, time.Minute)
	// Four of 480 viewers are replaced in each half second, so the mean watch time is 60 s.
	replaceViewers := func(duration time.Duration) (refusedCount int) {
		for end := now.Add(duration); now.Before(end); now = advanceBudget(budget, now, 500*time.Millisecond) {
			for range 4 {
				budget.ReleaseViewer(1000)
				if !budget.AdmitViewer(placement.ViewerNew, 1000) {
					refusedCount++
				}
			}
		}
		return refusedCount
	}
	replaceViewers(30 * time.Second)
	admitSurge(t, budget)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if refusedCount := replaceViewers(5 * time.Second); refusedCount != 0 {
			t.Errorf("%d of 40 joins were refused during the surge, expected 0", refusedCount)
		}
	})
}

func TestSurgeOfDisplacedViewersKeepsARaidOutAfterAMassDeparture(t *testing.T) {
	for delay, expectedBps := range map[time.Duration]int64{0: 10_000, 30 * time.Second: 10_000} {
		budget := NewBudget(1_000_000)
		budget.AdmitViewer(placement.ViewerNew, 500_000)
		now := advanceBudget(budget, time.Now(), time.Minute)
		budget.ReleaseViewer(500_000)
		advanceBudget(budget, now, delay)
		admitSurge(t, budget)
		if actualBps := budget.GetFreeBps(placement.ViewerNew); actualBps != expectedBps {
			t.Errorf("free rate in a surge %v after a departure of 50%% = %d, expected %d", delay, actualBps, expectedBps)
		}
	}
}

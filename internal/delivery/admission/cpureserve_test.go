package admission

import (
	"math"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/placement"
)

// admitUntilSteady offers joinRate viewers a second to a server of two cores for a minute. Each costs 1.5 ms once, and then 0.1% of a core.
func admitUntilSteady(joinRate int) (budget *Budget, firstRefusedCount int) {
	const interval = 500 * time.Millisecond
	budget = NewBudget(1e15)
	sample, now := CPUSample{ProcessorCount: 2}, time.Unix(0, 0)
	for range time.Minute / interval {
		for range joinRate / 2 {
			if !budget.AdmitViewer(placement.ViewerNew, 1) && firstRefusedCount == 0 {
				firstRefusedCount = budget.GetLoad().ViewerCount
			}
			sample.RefusedHandshakeCount = budget.GetLoad().RefusedCount
			sample.UsedTime += 1500 * time.Microsecond
		}
		sample.UsedTime += interval * time.Duration(budget.GetLoad().ViewerCount) / 1000
		now = now.Add(interval)
		budget.ObserveCPUUse(now, sample)
	}
	return budget, firstRefusedCount
}

func TestNewViewersLeaveCPUTimeForDisplacedOnes(t *testing.T) {
	budget, _ := admitUntilSteady(50)
	if actual := budget.GetLoad().ViewerCount; actual < 1500 || actual > 1600 {
		t.Errorf("%d new viewers were admitted, expected the 1500 that use three quarters of the cores, or up to 2 s of joins more", actual)
	}
	if budget.AdmitViewer(placement.ViewerMoving, 1) || !budget.AdmitViewer(placement.ViewerDisplaced, 1) {
		t.Error("the reserve admits a moving viewer, or refuses a displaced one")
	}
}

func TestRefusalsOnOpenConnectionsDoNotOpenTheReserve(t *testing.T) {
	const interval = 500 * time.Millisecond
	budget := NewBudget(1e15)
	for range minSaturatedViewerCount {
		budget.AdmitViewer(placement.ViewerNew, 1)
	}
	sample, now := CPUSample{ProcessorCount: 1}, time.Unix(0, 0)
	for round := range 30 {
		for range 75 {
			budget.AdmitViewer(placement.ViewerNew, math.MaxInt64)
		}
		sample.UsedTime += interval * 95 / 100
		now = now.Add(interval)
		if budget.ObserveCPUUse(now, sample); round >= 4 && budget.GetFreeBps(placement.ViewerNew) > 0 {
			t.Fatalf("the reserve is open in round %d at 95%% of the core", round)
		}
	}
}

func TestHandshakesOfARaidDoNotCountAsSteadyLoad(t *testing.T) {
	if _, actual := admitUntilSteady(500); actual < 1500 {
		t.Errorf("the first refusal came at %d viewers, expected at least 1500", actual)
	}
}

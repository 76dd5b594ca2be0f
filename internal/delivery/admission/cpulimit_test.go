package admission

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/placement"
)

func TestCPULimitRisesSlowlyAndSparesDisplacedViewers(t *testing.T) {
	budget, now := NewBudget(100_000), time.Unix(1e9, 0)
	admitViewers := func(limit int) (count int) {
		for count < limit && budget.AdmitViewer(placement.ViewerNew, 1) {
			count++
		}
		return count
	}
	admitViewers(minSaturatedViewerCount - 1)
	budget.UpdateCPULimit(now, true)
	if admitViewers(1001 - minSaturatedViewerCount); budget.GetLoad().ViewerCount != 1000 {
		t.Fatalf("viewers = %d, expected no limit on a server with few viewers", budget.GetLoad().ViewerCount)
	}
	budget.UpdateCPULimit(now, true)
	if budget.GetFreeBps(placement.ViewerDisplaced) == 0 {
		t.Error("saturated server has no capacity for displaced viewers")
	}
	for _, step := range []struct {
		elapsed  time.Duration
		expected int
	}{{0, 1000}, {4 * time.Second, 1000}, {10 * time.Second, 1187}, {limitDoublingTime, 1900}, {time.Hour, 88_000}} {
		budget.UpdateCPULimit(now.Add(step.elapsed), false)
		if admitViewers(1e6); budget.GetLoad().ViewerCount != step.expected {
			t.Errorf("viewers %v after the saturation = %d, expected %d", step.elapsed, budget.GetLoad().ViewerCount, step.expected)
		}
	}
}

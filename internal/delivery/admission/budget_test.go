package admission

import (
	"testing"

	"bitlark.example/bitlark/internal/placement"
)

// Rates are in percent of the capacity.
const capacityBps = 100

func fillBudget(budget *Budget, kind placement.ViewerKind) (admittedCount int) {
	for budget.AdmitViewer(kind, 1) {
		admittedCount++
	}
	return admittedCount
}

func TestDisplacedViewersOutrankOthers(t *testing.T) {
	for _, testCase := range []struct{ copyBps, newCount, displacedCount int }{{0, 88, 9}, {5, 88, 4}, {20, 73, 4}, {120, 0, 0}} {
		budget := NewBudget(capacityBps)
		budget.SetCopyBps(int64(testCase.copyBps))
		newCount := fillBudget(budget, placement.ViewerNew)
		movingCount := fillBudget(budget, placement.ViewerMoving)
		displacedCount := fillBudget(budget, placement.ViewerDisplaced)
		if newCount != testCase.newCount || movingCount != 0 || displacedCount != testCase.displacedCount {
			t.Errorf("%+v: admitted %d new, %d moving and %d displaced viewers", testCase, newCount, movingCount, displacedCount)
		}
	}
}

func TestOnlyBitrateRiseNeedsCapacity(t *testing.T) {
	budget := NewBudget(capacityBps)
	budget.AdmitViewer(placement.ViewerNew, 80)
	if budget.ChangeBitrate(80, 98) || !budget.ChangeBitrate(80, 97) {
		t.Fatal("expected a rise to 97 to fit, and a rise to 98 to fail")
	}
	budget.SetCopyBps(10)
	if actual := budget.GetExcessBps(); actual != 10 {
		t.Errorf("excess = %d, expected 10", actual)
	}
	if !budget.ChangeBitrate(97, 97) || !budget.ChangeBitrate(97, 90) {
		t.Fatal("an equal or lower bitrate was refused")
	}
	budget.ReleaseViewer(90)
	expected := placement.ServerLoad{CopyBps: 10, NewViewerFreeBps: 83, DisplacedFreeBps: 87, AdmittedCount: 1, RefusedCount: 1}
	if actual := budget.GetLoad(); actual != expected {
		t.Errorf("load = %+v, expected %+v", actual, expected)
	}
}

func TestDrainingBudgetAdmitsNobody(t *testing.T) {
	budget := NewBudget(capacityBps)
	budget.SetDraining(true)
	if budget.AdmitViewer(placement.ViewerDisplaced, 0) {
		t.Error("a draining budget admitted a viewer")
	}
}

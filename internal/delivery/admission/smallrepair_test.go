package admission

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/placement"
)

// The repair needs 0.6% of a link whose reservations have reached their limit, and waits for it all the time.
func TestSmallRepairIsLateOnlyOnceItsAverageRateMissesTheDeadline(t *testing.T) {
	const capacityBps, segmentBytes, segmentCount, deadline = 400e6, 1_500_000, 11, 55 * time.Second
	for name, test := range map[string]struct {
		firstSegmentAt time.Duration
		isEvicting     bool
	}{
		"a segment every 3 s, after a first wait of 5 s": {5 * time.Second, false},
		"no progress": {deadline, true},
	} {
		budget, startedAt := NewBudget(capacityBps), time.Now()
		for budget.AdmitViewer(placement.ViewerDisplaced, 1e6) {
		}
		var evictedAt time.Duration
		for elapsed := time.Duration(0); elapsed < deadline/2 && evictedAt == 0; elapsed += 500 * time.Millisecond {
			sentCount := int64(max(elapsed-test.firstSegmentAt+3*time.Second, 0) / (3 * time.Second))
			budget.ObserveRepair(startedAt.Add(elapsed), RepairSample{
				RequiredBps: int64(float64(8*segmentBytes*(segmentCount-sentCount)) / (deadline - elapsed).Seconds()), SentBytes: sentCount * segmentBytes, IsWaiting: true,
			})
			if budget.GetEvictionBps() > 0 {
				evictedAt = elapsed
			}
		}
		if (evictedAt > 0) != test.isEvicting {
			t.Errorf("%s: first eviction after %v, expected one in the first half of the deadline: %t", name, evictedAt, test.isEvicting)
		}
	}
}

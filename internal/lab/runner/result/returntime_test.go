package result

import (
	"math"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/plan/plantest"
)

func TestReturnTimeEndsWithTheFirstSampleThatHasMostSlots(t *testing.T) {
	merger := NewMerger(plantest.NewPlan(t))
	for finalCount, expected := range map[int]report.Milliseconds{95: 4500, 94: report.Milliseconds(math.Inf(1))} {
		for second := range merger.sum.Seconds {
			if merger.sum.Seconds[second].ViewerCount = 100; second >= 4 {
				merger.sum.Seconds[second].ViewerCount = min(max(second-9, 0)*25, finalCount)
			}
		}
		if actual := merger.computeReturnTime(Fault{Start: 5 * time.Second, End: 10 * time.Second}); actual != expected {
			t.Errorf("return time with %d of 100 slots = %v ms, expected %v", finalCount, actual, expected)
		}
	}
}

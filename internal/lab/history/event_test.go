package history

import "testing"

func TestJumpInTheNumberingCountsAsOneSkippedSegment(t *testing.T) {
	for numberCount, expected := range map[uint64]int64{0: 0, 3: 3, maxSkippedCount: maxSkippedCount, 1_800_000_000_000_000: 1} {
		if actual := CountSkippedSegments(numberCount); actual != expected {
			t.Errorf("CountSkippedSegments(%d) = %d, expected %d", numberCount, actual, expected)
		}
	}
}

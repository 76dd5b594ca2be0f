package selection

import (
	"testing"
	"time"
)

func TestSlowStartExtendsAStreamedDeadlineOnlyWithinTheFreshnessBound(t *testing.T) {
	savedAt := time.Unix(1, 0)
	for _, testCase := range []struct{ startMs, roundTripMs, expectedMs int64 }{
		{0, 0, 5000}, {0, 300, 5000}, {3000, 0, 5000}, {3000, 300, 5500}, {3900, 300, 5600}, {4500, 0, 5500}, {7000, 0, 8000}, {7000, 300, 8000},
	} {
		deadline := ComputeStreamedDeadline(savedAt, savedAt.Add(time.Duration(testCase.startMs)*time.Millisecond), time.Duration(testCase.roundTripMs)*time.Millisecond)
		if actualMs := deadline.Sub(savedAt).Milliseconds(); actualMs != testCase.expectedMs {
			t.Errorf("start at %d ms with a round trip of %d ms: deadline = %d ms, expected %d ms", testCase.startMs, testCase.roundTripMs, actualMs, testCase.expectedMs)
		}
	}
}

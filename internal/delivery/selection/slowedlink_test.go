package selection

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// The link was measured at 1 s for a segment, and now needs 4 s. Only the body's deadline can prevent a delivery at 6.3 s.
func TestBusyServerCompletesNoLateBodyOnALinkThatHasSlowed(t *testing.T) {
	const size, age = 1_500_000, 2300 * time.Millisecond
	computeAgeAtDeadline := func(queueDelay time.Duration) time.Duration {
		now := time.Now()
		choice := ChooseSegment(State{
			Now: now, CurrentAt: now, QueueDelay: queueDelay, Estimate: Estimate{Size: size, Time: time.Second},
			Newest: Candidate{SavedAt: now.Add(-age), Size: size, Duration: timeouts.SegmentDuration},
		})
		if choice.Action != SendNewest {
			t.Fatalf("action = %v at a queue delay of %v, expected SendNewest", choice.Action, queueDelay)
		}
		return age + choice.ComputeBodyDeadline(now.Add(queueDelay)).Sub(now)
	}
	if actual := computeAgeAtDeadline(0); actual > timeouts.FreshnessBound {
		t.Fatalf("an idle server's deadline is %v after the save, expected at most %v", actual, timeouts.FreshnessBound)
	}
	for _, queueDelay := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, 1200 * time.Millisecond} {
		if actual := computeAgeAtDeadline(queueDelay); actual > timeouts.FreshnessBound {
			t.Errorf("at a queue delay of %v the deadline is %v after the save, expected at most %v", queueDelay, actual, timeouts.FreshnessBound)
		}
	}
}

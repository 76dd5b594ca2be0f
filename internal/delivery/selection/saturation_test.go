package selection

import (
	"testing"
	"time"
)

func TestSaturatedServerLeavesTimeForAnInterruptionOfABacklog(t *testing.T) {
	savedAt := time.Now()
	successor := Candidate{SavedAt: savedAt, Size: 1_500_000, Duration: 2 * time.Second}
	for isSaturated, expected := range map[bool]time.Duration{false: 5 * time.Second, true: 5600 * time.Millisecond} {
		now := savedAt.Add(3 * time.Second)
		choice := ChooseSegment(State{
			Now: now, CurrentAt: now, IsBehind: true, Successor: successor, Newest: Candidate{now, successor.Size, successor.Duration},
			Estimate: Estimate{Size: successor.Size, Time: 120 * time.Millisecond}, IsSaturated: isSaturated,
		})
		if actual := choice.ComputeBodyDeadline(choice.LatestStart).Sub(savedAt); choice.Action != SendSuccessor || actual != expected {
			t.Errorf("saturated = %t: action %d with a deadline %v after the save, expected the successor with %v", isSaturated, choice.Action, actual, expected)
		}
	}
}

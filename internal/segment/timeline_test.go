package segment

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTargetDurationCoversEachSuffixAndNeverFalls(t *testing.T) {
	for _, maxSeconds := range []int{len(DurationPeaks{}), 60} {
		random := rand.New(rand.NewPCG(1, 0))
		var peaks DurationPeaks
		var durations []time.Duration
		for number := range uint64(500) {
			durations = append(durations, time.Duration(1+random.IntN(maxSeconds))*time.Second)
			next := peaks.AddSegment(number+1, durations[number])
			for index := range number + 1 {
				actual, longest, previous := next.GetTargetDuration(index+1), slices.Max(durations[index:]), peaks.GetTargetDuration(index+1)
				if actual < max(longest, previous) || (maxSeconds == len(peaks) && actual != longest) {
					t.Fatalf("segments %d to %d have the target duration %v after %v, and the longest lasts %v", index+1, number+1, actual, previous, longest)
				}
			}
			peaks = next
		}
	}
}

package hlsupload

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
)

func getRealTimeOffset(index int) time.Duration { return time.Duration(index) * fileDuration }

// The last run's first file is a copy, and its second is on the pace of the killed run.
func TestRestartOnARecentInputDoesNotGetTheSectionOfAKilledRun(t *testing.T) {
	a, b := encodeRun(t, 'a', true), encodeRun(t, 'b', true)
	runScenarios(t, map[string]scenario{"burst": {
		processes: []process{
			{encodedRun: a, fileCount: 1},
			{encodedRun: b, fileCount: 1, startAt: 3 * time.Second},
			{encodedRun: a, fileCount: 6, startAt: 7 * time.Second, requestInterval: 5 * time.Millisecond},
		},
		expected: "a0 | b0 | a0 a1 a2 a3 a4 a5",
	}})
}

// The last run has a recent input or a new one, and any pace. It may start with the buffered files of a live input.
func TestRestartAtAnyPaceDoesNotContinueAKilledRun(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true), encodeRun(t, 'c', true)}
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			interval, bufferedCount := []time.Duration{5, 200, 667, 1300, 2000, 2000}[random.IntN(6)]*time.Millisecond, random.IntN(2)*random.IntN(4)
			gap := 100*time.Millisecond + drawDuration(random, 3*time.Second)
			drawn := backlogCase{description: fmt.Sprintf("%d buffered files, then one each %v, from %v after the kill", bufferedCount, interval, gap)}
			endAt := drawn.addPacedRun(random, process{encodedRun: encodings[0], fileCount: 1 + random.IntN(5), hasEnd: random.IntN(2) == 0}, getRealTimeOffset)
			endAt = drawn.addPacedRun(random, process{encodedRun: encodings[1], fileCount: 1 + random.IntN(2)*random.IntN(3), startAt: endAt + 3*time.Second}, getRealTimeOffset)
			drawn.addPacedRun(random, process{encodedRun: encodings[2*random.IntN(2)], fileCount: 10, hasEnd: true, startAt: endAt + gap}, func(index int) time.Duration {
				return time.Duration(max(index-bufferedCount, 0))*interval + drawDuration(random, 10*time.Millisecond)
			})
			for index := range drawn.requests { // A directory node forwards a burst in any order.
				drawn.requests[index].delay = time.Duration(seed%2) * drawDuration(random, 80*time.Millisecond)
			}
			drawn.checkSaved(t, encodings)
		})
	}
}

// The first encoder's second file follows the first files of both.
func TestSecondEncoderThatIsKilledAfterItsFirstFileDoesNotPassForARestart(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true)}
	for gap := 200 * time.Millisecond; gap < fileDuration; gap += 250 * time.Millisecond {
		var drawn backlogCase
		random := rand.New(rand.NewPCG(0, 0))
		drawn.addPacedRun(random, process{encodedRun: encodings[0], fileCount: 6, startAt: fileDuration, sectionOpenDuration: fileDuration}, getRealTimeOffset)
		drawn.addPacedRun(random, process{encodedRun: encodings[1], fileCount: 1, startAt: fileDuration + gap, sectionOpenDuration: fileDuration}, getRealTimeOffset)
		cluster, responses := drawn.sendRequests(t)
		if actual, expected := strings.Join(labelSaved(cluster, encodings), " "), "a0 a1 a2 a3 a4 a5"; actual != expected {
			t.Errorf("gap of %v: saved %q, expected %q\n%s", gap, actual, expected, responses)
		}
	}
}

// drawRestartAfterLostStart returns a run that loses its section and lostCount files, and is killed after waitingCount more.
// The startAt of next counts from the killed run's last request.
func drawRestartAfterLostStart(killed encodedRun, lostCount, waitingCount int, next process) (drawn backlogCase) {
	random := rand.New(rand.NewPCG(0, 0))
	drawn.description = fmt.Sprintf("%d lost and %d waiting files, next first file after %v", lostCount, waitingCount, next.startAt)
	next.startAt += drawn.addPacedRun(random, process{encodedRun: killed, fileCount: lostCount + waitingCount}, getRealTimeOffset)
	drawn.requests, drawn.expected = drawn.requests[1+2*lostCount:], nil // The section, and each file with its playlist.
	drawn.addPacedRun(random, next, getRealTimeOffset)
	return drawn
}

// The fragments of the killed run still wait for their section when the next run has saved its first files.
func TestWaitingFragmentsOfAKilledRunDoNotContinueTheNextRun(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true)}
	for _, lostCount := range []int{1, 2, 3} {
		for _, waitingCount := range []int{1, 2, 3} {
			for gap := 100 * time.Millisecond; gap < 6*time.Second; gap += 700 * time.Millisecond {
				next := process{encodedRun: encodings[1], fileCount: 10, startAt: gap + fileDuration, sectionOpenDuration: fileDuration}
				drawRestartAfterLostStart(encodings[0], lostCount, waitingCount, next).checkSaved(t, encodings)
			}
		}
	}
}

// The next run has a buffered input, so its first file follows the killed run's last fragment within paceTolerance.
func TestFragmentOfAKilledRunDoesNotContinueARunThatHasOutlastedIt(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true)}
	for _, lostCount := range []int{2, 3} {
		for _, waitingCount := range []int{1, 2, 3} {
			for _, gap := range []time.Duration{100 * time.Millisecond, 800 * time.Millisecond} {
				next := process{encodedRun: encodings[1], fileCount: 10, startAt: gap, sectionOpenDuration: 50 * time.Millisecond}
				drawRestartAfterLostStart(encodings[0], lostCount, waitingCount, next).checkSaved(t, encodings)
			}
		}
	}
}

// The killed run's fragment has its turn before the next run's second file arrives.
func TestFragmentOfAKilledRunDoesNotContinueARunThatStartsWithinASecond(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true)}
	next := process{encodedRun: encodings[1], fileCount: 10, startAt: 800 * time.Millisecond, sectionOpenDuration: 50 * time.Millisecond}
	cluster, responses := drawRestartAfterLostStart(encodings[0], 1, 1, next).sendRequests(t)
	saved := strings.Join(labelSaved(cluster, encodings), " ")
	if !strings.HasPrefix(saved, "b0") {
		t.Fatalf("saved %q, expected the next run's first file\n%s", saved, responses)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if expected := "b0 b1 b2 b3 b4 b5 b6 b7 b8 b9"; saved != expected {
			t.Errorf("saved %q, expected %q", saved, expected)
		}
	})
}

// A proxy without a fixed order forwards one fragment before the section and the earlier files of its own run.
func TestFragmentThatOvertakesTheStartOfItsRunIsSaved(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true)}
	for overtakingIndex := 1; overtakingIndex < 4; overtakingIndex++ {
		drawn := backlogCase{description: fmt.Sprint("overtaking file ", overtakingIndex)}
		drawn.addPacedRun(rand.New(rand.NewPCG(0, 0)), process{encodedRun: encodings[0], fileCount: 10, startAt: 100 * time.Millisecond}, func(index int) time.Duration {
			return getRealTimeOffset(max(index-3, 0))
		})
		drawn.requests[1+2*overtakingIndex].sentAt = 0
		drawn.checkSaved(t, encodings)
	}
}

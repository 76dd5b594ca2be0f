package hlsupload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
)

// getOffsetWithStall is the pace of a run that outlasts maxRequestDelay with few files.
func getOffsetWithStall(index int) time.Duration {
	return getRealTimeOffset(index) + time.Duration(min(index/6, 1))*maxRequestDelay
}

func TestFileOfANamedRunIsRejectedAfterAnyDelay(t *testing.T) {
	const fileCount = 16
	for _, isMP4 := range []bool{false, true} {
		encodings := []encodedRun{encodeRun(t, 'a', isMP4)}
		for name, test := range map[string]struct {
			lateIndex, arrivalIndex int
			hasEnd                  bool
		}{
			"first file while the run sends": {0, 8, true},
			"while the run sends":            {3, 8, true},
			"after its end":                  {3, fileCount + 2, true},
			"after its kill":                 {3, fileCount + 2, false},
		} {
			drawn, lateLabel := backlogCase{description: encodings[0].extension + " " + name}, fmt.Sprint("a", test.lateIndex)
			drawn.addPacedRun(rand.New(rand.NewPCG(0, 0)), process{encodedRun: encodings[0], fileCount: fileCount, runName: 1, hasEnd: test.hasEnd}, getOffsetWithStall)
			drawn.delayFile(lateLabel, getOffsetWithStall(test.arrivalIndex)+fileDuration/4)
			drawn.checkSaved(t, encodings)
		}
	}
}

func TestRestartThatReusesTheNameOfALongRunLosesNothing(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		encodings := []encodedRun{encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4)}
		for _, restarted := range encodings {
			for _, interval := range []time.Duration{10 * time.Millisecond, fileDuration} {
				for _, hasEnd := range []bool{false, true} {
					drawn, random := backlogCase{description: fmt.Sprint(restarted.extension, " interval ", interval, ", hasEnd ", hasEnd)}, rand.New(rand.NewPCG(0, 0))
					endAt := drawn.addPacedRun(random, process{encodedRun: encodings[0], fileCount: 10, runName: 1, hasEnd: hasEnd}, getOffsetWithStall)
					drawn.addPacedRun(random, process{encodedRun: restarted, fileCount: 4, runName: 1, startAt: endAt + fileDuration},
						func(index int) time.Duration { return time.Duration(index) * interval })
					drawn.checkSaved(t, encodings)
				}
			}
		}
	}
}

// delayFile makes the request with label start at sentAt, and removes it from the expected files.
func (b *backlogCase) delayFile(label string, sentAt time.Duration) {
	b.requests[slices.IndexFunc(b.requests, func(request routedRequest) bool { return request.label == label })].sentAt = sentAt
	b.expected = slices.DeleteFunc(b.expected, func(expected string) bool { return expected == label })
}

func TestLastFileOfAKilledNamedRunIsRejectedWithAnyNameOfTheNextRun(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		encodings := []encodedRun{encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4)}
		for _, nextName := range []int{0, 1, 2} {
			for _, nextFileCount := range []int{7, 16} { // The shorter run has stopped when the file arrives.
				t.Run(fmt.Sprintf("%s/name=%d/files=%d", encodings[0].extension[1:], nextName, nextFileCount), func(t *testing.T) {
					drawn, random := backlogCase{}, rand.New(rand.NewPCG(0, 0))
					killedAt := drawn.addPacedRun(random, process{encodedRun: encodings[0], fileCount: 5, runName: 1}, getRealTimeOffset)
					drawn.addPacedRun(random, process{encodedRun: encodings[1], fileCount: nextFileCount, runName: nextName, startAt: killedAt + fileDuration}, getRealTimeOffset)
					drawn.delayFile("a4", killedAt+20500*time.Millisecond)
					drawn.checkSaved(t, encodings)
				})
			}
		}
	}
}

func TestStalledNamedRunResumesAfterAnUnnamedRun(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		encodings := []encodedRun{encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4)}
		drawn, random := backlogCase{description: encodings[0].extension}, rand.New(rand.NewPCG(0, 0))
		drawn.addPacedRun(random, process{encodedRun: encodings[0], fileCount: 10, runName: 1}, getOffsetWithStall)
		drawn.addPacedRun(random, process{encodedRun: encodings[1], fileCount: 3, startAt: time.Minute}, getRealTimeOffset)
		drawn.expected = strings.Fields("| a0 a1 a2 a3 a4 a5 | b0 b1 b2 | a6 a7 a8 a9")
		drawn.checkSaved(t, encodings)
	}
}

// A restart with the same name and input sends the same request.
func TestVeryLateFirstFileOfAStoppedNamedRunStartsNoBroadcast(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', false)}
	var drawn backlogCase
	endAt := drawn.addPacedRun(rand.New(rand.NewPCG(0, 0)), process{encodedRun: encodings[0], fileCount: 4, runName: 1, hasEnd: true}, getRealTimeOffset)
	drawn.delayFile("a0", endAt+maxRequestDelay+fileDuration)
	cluster, responses := drawn.sendRequests(t)
	const expected = "a1 a2 a3"
	saved := strings.Join(labelSaved(cluster, encodings), " ")
	if !strings.HasPrefix(saved, expected) {
		t.Fatalf("saved %q, expected the prefix %q\n%s", saved, expected, responses)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if saved != expected {
			t.Errorf("saved %q, expected %q\n%s", saved, expected, responses)
		}
	})
}

// No server knows the killed run, so its file equals the first file of a restart.
func TestLateOnlyFileOfANamedRunDoesNotInterruptARunWithTheSameName(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', false), encodeRun(t, 'b', false)}
	drawn, random := backlogCase{}, rand.New(rand.NewPCG(0, 0))
	drawn.addPacedRun(random, process{encodedRun: encodings[0], fileCount: 1, runName: 1}, getRealTimeOffset)
	drawn.addPacedRun(random, process{encodedRun: encodings[1], fileCount: 16, runName: 1, startAt: fileDuration}, getRealTimeOffset)
	drawn.delayFile("a0", 10500*time.Millisecond)
	cluster, responses := drawn.sendRequests(t)
	saved := labelSaved(cluster, encodings)
	if !slices.Contains(saved, "b0") || !slices.Contains(saved, "b15") {
		t.Fatalf("saved %v, expected the first and last files of the second run\n%s", saved, responses)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if slices.Contains(saved, "a0") {
			t.Errorf("saved %v, expected no a0", saved)
		}
	})
}

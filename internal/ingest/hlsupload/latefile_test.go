package hlsupload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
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
			late := &drawn.requests[slices.IndexFunc(drawn.requests, func(request routedRequest) bool { return request.label == lateLabel })]
			late.sentAt = getOffsetWithStall(test.arrivalIndex) + fileDuration/4
			drawn.expected = slices.DeleteFunc(drawn.expected, func(label string) bool { return label == lateLabel })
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

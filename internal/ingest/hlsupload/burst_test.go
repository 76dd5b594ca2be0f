package hlsupload

import (
	"testing"
	"time"
)

func TestBurstDoesNotTakeOverARunInRealTime(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		a, b := encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4)
		// A paused node releases the files of a from index 3 at resumesAt.
		resume := func(resumesAt float64) scenario {
			first := process{encodedRun: a, fileCount: 15}
			delays := make(map[string]float64)
			for position, request := range first.listRequests() {
				if request.sentAt > 7*time.Second {
					delays[request.label] = resumesAt + 0.001*float64(position) - request.sentAt.Seconds()
				}
			}
			return scenario{processes: []process{first, {encodedRun: b, startAt: 30 * time.Second, fileCount: 8}}, delays: delays, expected: "a0 a1 a2 | b0 b1 b2 b3 b4 b5 b6 b7"}
		}
		runScenarios(t, map[string]scenario{
			"backlog after one file":    resume(32.5),
			"backlog after three files": resume(36.5),
			"second encoder": {
				processes: []process{{encodedRun: a, fileCount: 8}, {encodedRun: b, startAt: 8500 * time.Millisecond, fileCount: 6, hasEnd: true, requestInterval: time.Millisecond}},
				expected:  "a0 a1 a2 a3 a4 a5 a6 a7",
			},
		})
	}
}

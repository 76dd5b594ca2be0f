package hlsupload

import (
	"io"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
)

// runFastRuns sends runCount named runs of six files, 70 ms apart, to a cluster whose etcd needs recordDelay for a write.
func runFastRuns(t *testing.T, runCount int, recordDelay time.Duration, isRoundRobin bool) (savedCount int) {
	encodings := []encodedRun{encodeRun(t, 'a', false), encodeRun(t, 'b', false), encodeRun(t, 'c', false)}
	s := scenario{isRoundRobin: isRoundRobin, change: func(f *fakeCluster) { f.recordDelay = recordDelay }}
	for position := range runCount {
		s.processes = append(s.processes, process{
			encodedRun: encodings[position%len(encodings)], fileCount: 6, runName: position + 1,
			startAt: time.Duration(position) * 70 * time.Millisecond, requestInterval: 5 * time.Millisecond,
		})
	}
	for label := range strings.FieldsSeq(s.runScenario(t, io.Discard)) {
		if len(label) == len("a0") {
			savedCount++
		}
	}
	return savedCount
}

func expectAllSaved(t testing.TB, savedCount, runCount int) {
	t.Helper()
	if savedCount != 6*runCount {
		t.Errorf("%d files of %d runs are saved, expected %d", savedCount, runCount, 6*runCount)
	}
}

func TestManyRunsWithinASecondAreAllSaved(t *testing.T) {
	const runCount, recordDelay = 14, 300 * time.Millisecond
	expectAllSaved(t, runFastRuns(t, 3, recordDelay, false), 3)
	savedCount := runFastRuns(t, runCount, recordDelay, false)
	knownissue.ExpectFailure(t, func(t testing.TB) { expectAllSaved(t, savedCount, runCount) })
}

func TestFastRunsThatRotateAmongServersAreAllSaved(t *testing.T) {
	const runCount, recordDelay = 6, 100 * time.Millisecond
	expectAllSaved(t, runFastRuns(t, runCount, recordDelay, false), runCount)
	savedCount := runFastRuns(t, runCount, recordDelay, true)
	knownissue.ExpectFailure(t, func(t testing.TB) { expectAllSaved(t, savedCount, runCount) })
}

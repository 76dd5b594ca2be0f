package hlsupload

import (
	"io"
	"math/rand/v2"
	"slices"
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
	expectAllSaved(t, runFastRuns(t, runCount, recordDelay, false), runCount)
}

func TestFastRunsThatRotateAmongServersAreAllSaved(t *testing.T) {
	const runCount, recordDelay = 6, 100 * time.Millisecond
	expectAllSaved(t, runFastRuns(t, runCount, recordDelay, false), runCount)
	expectAllSaved(t, runFastRuns(t, runCount, recordDelay, true), runCount)
	expectAllSaved(t, runFastRuns(t, runCount, recordDelay*6/5, true), runCount)
}

func TestEndOfANamedRunWaitsForTheStartOfThatRun(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', false), encodeRun(t, 'b', false)}
	drawn, random := backlogCase{description: "files 3 s after their playlists"}, rand.New(rand.NewPCG(0, 0))
	for position, encoded := range encodings {
		drawn.addRun(random, process{
			encodedRun: encoded, fileCount: 2, runName: position + 1, hasEnd: true, startAt: time.Duration(position) * 10 * time.Second, requestInterval: time.Millisecond,
		})
		for index, request := range drawn.requests {
			if strings.HasSuffix(request.name, ".ts") {
				drawn.requests[index].delay = 3 * time.Second
			}
		}
		drawn.checkSaved(t, encodings)
	}
}

// Each server sees a part of the files and playlists, and the fragments of every run have the same indexes and timestamps.
func TestUnnamedFastRunsThatRotateAmongServersKeepTheirSections(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true), encodeRun(t, 'c', true)}
	var savedCount, expectedCount, wrongCount int
	for seed := range uint64(12) {
		drawn := drawFastRuns(rand.New(rand.NewPCG(seed, 0)), encodings, 6, false)
		for index := range drawn.requests {
			drawn.requests[index].serverIndex = index % 3
		}
		cluster, _ := drawn.sendRequests(t)
		saved := strings.Join(labelSaved(cluster, encodings), " ")
		savedCount, wrongCount = savedCount+len(cluster.saved), wrongCount+strings.Count(saved, "!")
		expectedCount += len(slices.DeleteFunc(drawn.expected, func(label string) bool { return label == "|" }))
	}
	if savedCount < expectedCount/2 {
		t.Fatalf("%d of %d files are saved, expected most of them", savedCount, expectedCount)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if savedCount != expectedCount || wrongCount > 0 {
			t.Errorf("%d files are saved, %d with another run's section; expected %d and 0", savedCount, wrongCount, expectedCount)
		}
	})
}

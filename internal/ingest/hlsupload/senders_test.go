package hlsupload

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
)

// drawOvertaking returns an unnamed encoder in real time, and a faster one that starts later and reaches its indexes.
func drawOvertaking(random *rand.Rand, a, b encodedRun) (drawn schedule, description string) {
	speed, startAt := []float64{1.5, 2.2, 3, 5, 10}[random.IntN(5)], 4*time.Second+drawDuration(random, 5*time.Second)
	for _, source := range []process{{encodedRun: a, fileCount: encodedFileCount}, {encodedRun: b, startAt: startAt, fileCount: encodedFileCount, hasEnd: random.IntN(2) == 0}} {
		var jitter, previousAt time.Duration
		for _, request := range source.listRequests() {
			if request.sentAt-previousAt > time.Second { // It belongs to the next file.
				jitter = drawDuration(random, 40*time.Millisecond)
			}
			if previousAt = request.sentAt; source.startAt != 0 {
				request.sentAt = startAt + time.Duration(float64(request.sentAt-startAt)/speed)
			}
			request.sentAt, request.requestID = request.sentAt+jitter, random.Uint64()|1
			drawn.requests = append(drawn.requests, request)
		}
	}
	return drawn, fmt.Sprintf("speed %v from %v", speed, startAt)
}

func TestFasterSecondEncoderDoesNotTakeOverAnUnnamedRun(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		encodings := []encodedRun{encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4)}
		for seed := range *scheduleCount / 5 {
			t.Run(fmt.Sprintf("%s/seed=%d", encodings[0].extension[1:], seed), func(t *testing.T) {
				drawn, description := drawOvertaking(rand.New(rand.NewPCG(uint64(seed), 0)), encodings[0], encodings[1])
				cluster := &fakeCluster{}
				var responses string
				synctest.Test(t, func(*testing.T) { responses = drawn.sendRequests(cluster) })
				// Where the two series cross, one pair of files may be rejected.
				labels := labelSaved(cluster, encodings)
				if isForeign := func(label string) bool { return label[0] != 'a' || strings.HasSuffix(label, "!") }; slices.ContainsFunc(labels, isForeign) || len(labels) < encodedFileCount-1 {
					t.Errorf("%s: saved %v, expected %d or more files, all of the first encoder\n%s", description, labels, encodedFileCount-1, responses)
				}
			})
		}
	}
}

// The next server has not seen the two series, so it knows neither their paces nor which of them is the run.
func TestUnnamedEncodersThatPassEachOtherDuringAFailoverKeepTheirSections(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true)}
	var wrongCount int
	for seed := range uint64(20) {
		drawn, _ := drawOvertaking(rand.New(rand.NewPCG(seed, 0)), encodings[0], encodings[1])
		for _, request := range drawn.requests {
			index, _ := parseFileIndex(request.name)
			if isAhead := request.sentAt < time.Duration(index+1)*fileDuration; isAhead && drawn.failovers == nil {
				drawn.failovers = []time.Duration{request.sentAt - time.Millisecond}
			}
		}
		cluster := &fakeCluster{}
		synctest.Test(t, func(*testing.T) { drawn.sendRequests(cluster) })
		saved := strings.Join(labelSaved(cluster, encodings), " ")
		if !strings.HasPrefix(saved, "a0 a1") {
			t.Fatalf("seed %d: saved %q, expected the first files of the first encoder", seed, saved)
		}
		wrongCount += strings.Count(saved, "!")
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if wrongCount > 0 {
			t.Errorf("%d segments have another run's section, expected 0", wrongCount)
		}
	})
}

// Exchanging the two encoders' later files changes no request's time by more than the usual jitter.
func TestUnnamedEncodersThatStartTogetherKeepTheirSections(t *testing.T) {
	a, b := encodeRun(t, 'a', true), encodeRun(t, 'b', true)
	var results []string
	for _, fileCounts := range [][2]int{{5, 10}, {10, 5}} {
		s := scenario{processes: []process{{encodedRun: a, fileCount: fileCounts[0]}, {encodedRun: b, fileCount: fileCounts[1], startAt: 2 * time.Millisecond}}}
		s.delays = make(map[string]float64)
		for index := 1; index < fileCounts[0]; index++ {
			s.delays[fmt.Sprint("a", index)] = 0.004
		}
		saved := s.runScenario(t, io.Discard)
		if !strings.HasPrefix(saved, "a0") {
			t.Fatalf("saved %q, expected the first file", saved)
		}
		results = append(results, saved)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if slices.ContainsFunc(results, func(saved string) bool { return strings.Contains(saved, "!") || !strings.Contains(saved, "3") }) {
			t.Errorf("saved %q, expected file 3 of one encoder, and no file with another run's section", results)
		}
	})
}

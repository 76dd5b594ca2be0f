package hlsupload

import (
	"fmt"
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
		var log strings.Builder
		saved := s.runScenario(t, &log)
		if strings.Contains(saved, "!") || (!strings.Contains(saved, "9") && !strings.Contains(log.String(), "file 9 ")) {
			t.Errorf("saved %q with the log %q, expected no file with another run's section, and file 9 in either", saved, log.String())
		}
		results = append(results, saved)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if slices.ContainsFunc(results, func(saved string) bool { return !strings.Contains(saved, "3") }) {
			t.Errorf("saved %q, expected file 3 of one encoder", results)
		}
	})
}

// runParallelEncoders returns the saved files of two encoders in real time. One stops after 8 files, and the other after 14.
func runParallelEncoders(t *testing.T, encodings []encodedRun, seed uint64, gap, jitter time.Duration) string {
	var drawn backlogCase
	random := rand.New(rand.NewPCG(seed, 0))
	for position, encoded := range encodings {
		source := process{encodedRun: encoded, startAt: fileDuration + time.Duration(position)*gap, fileCount: []int{8, 14}[(int(seed)+position)%2]}
		source.sectionOpenDuration = time.Duration(seed%3) * 1900 * time.Millisecond
		drawn.addPacedRun(random, source, func(index int) time.Duration { return time.Duration(index)*fileDuration + drawDuration(random, jitter) })
	}
	cluster, _ := drawn.sendRequests(t)
	return strings.Join(labelSaved(cluster, encodings), " ")
}

func TestUnnamedEncodersThatKeepTheirOrderAreToldApart(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true)}
	for _, gap := range []time.Duration{0, 5, 10, 20, 30, 40, 50, 80} {
		for seed := range uint64(6) {
			saved := runParallelEncoders(t, encodings, seed, gap*time.Millisecond, 10*time.Millisecond)
			isComplete := strings.HasPrefix(saved, "a0 a1 a2 a3 a4 a5 a6 a7") && strings.HasSuffix(saved, fmt.Sprintf("%c13", "ba"[seed%2]))
			if strings.Contains(saved, "!") || (gap >= 40 && !isComplete) {
				t.Errorf("gap of %d ms, seed %d: saved %q, expected no file with another run's section, and from 40 ms the first encoder and the survivor", gap, seed, saved)
			}
		}
	}
}

// The second encoder reaches the first one's index before either has sent two files.
func TestRequestForTheSectionShowsTheStartAndPaceOfASecondEncoder(t *testing.T) {
	const interval = fileDuration / 3
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true)}
	for gap := 150 * time.Millisecond; gap < interval; gap += 100 * time.Millisecond {
		var drawn backlogCase
		random := rand.New(rand.NewPCG(0, 0))
		drawn.addPacedRun(random, process{encodedRun: encodings[0], fileCount: 8, startAt: fileDuration, sectionOpenDuration: fileDuration}, getRealTimeOffset)
		drawn.addPacedRun(random, process{encodedRun: encodings[1], fileCount: 12, startAt: fileDuration + gap, sectionOpenDuration: interval}, func(index int) time.Duration {
			return time.Duration(index) * interval
		})
		cluster, responses := drawn.sendRequests(t)
		if actual, expected := strings.Join(labelSaved(cluster, encodings), " "), "a0 a1 a2 a3 a4 a5 a6 a7"; actual != expected {
			t.Errorf("gap of %v: saved %q, expected %q\n%s", gap, actual, expected, responses)
		}
	}
}

// In each case the second encoder can have sent the first one's later files, at the same times.
func TestUnnamedEncoderKeepsItsSectionWhenAnotherStopsAtItsIndex(t *testing.T) {
	const gap = 50 * time.Millisecond
	a, b := encodeRun(t, 'a', true), encodeRun(t, 'b', true)
	for name, s := range map[string]struct {
		second    process
		getOffset func(index int) time.Duration
	}{
		"delay that equals the gap": {
			second:    process{encodedRun: b, fileCount: 5, startAt: gap},
			getOffset: func(index int) time.Duration { return getRealTimeOffset(index) + time.Duration(index/5)*gap },
		},
		"single file from a buffer": {second: process{encodedRun: b, fileCount: 1, startAt: 1500 * time.Millisecond}, getOffset: getRealTimeOffset},
	} {
		t.Run(name, func(t *testing.T) {
			var drawn backlogCase
			random := rand.New(rand.NewPCG(0, 0))
			drawn.addPacedRun(random, process{encodedRun: a, fileCount: 10}, s.getOffset)
			drawn.addPacedRun(random, s.second, getRealTimeOffset)
			cluster, _ := drawn.sendRequests(t)
			saved := strings.Join(labelSaved(cluster, []encodedRun{a, b}), " ")
			if !strings.HasPrefix(saved, "a0") {
				t.Fatalf("saved %q, expected the first file", saved)
			}
			knownissue.ExpectFailure(t, func(t testing.TB) {
				if strings.Contains(saved, "!") {
					t.Errorf("saved %q, expected no file with another run's section", saved)
				}
			})
		})
	}
}

// One command runs twice, and a directory node forwards each pair of equal files in any order.
func TestEncodersWithEqualOutputThatStartTogetherLoseNothing(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		encoded := encodeRun(t, 'a', isMP4)
		for seed := range uint64(20) {
			var drawn backlogCase
			random := rand.New(rand.NewPCG(seed, 0))
			for _, fileCount := range []int{4, 8} {
				drawn.addPacedRun(random, process{encodedRun: encoded, fileCount: fileCount, startAt: fileDuration, sectionOpenDuration: fileDuration}, func(index int) time.Duration {
					return getRealTimeOffset(index) + drawDuration(random, 20*time.Millisecond)
				})
			}
			for index := range drawn.requests {
				drawn.requests[index].delay = drawDuration(random, 30*time.Millisecond)
			}
			cluster, responses := drawn.sendRequests(t)
			if actual, expected := strings.Join(labelSaved(cluster, []encodedRun{encoded}), " "), "a0 a1 a2 a3 a4 a5 a6 a7"; actual != expected {
				t.Errorf("%s, seed %d: saved %q, expected %q\n%s", encoded.extension, seed, actual, expected, responses)
			}
		}
	}
}

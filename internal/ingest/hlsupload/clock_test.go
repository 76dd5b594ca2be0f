package hlsupload

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// forwardRequest sends request as the directory node with the name node, whose clock is ahead by offset. It is delay in transit.
func (s testServer) forwardRequest(request encoderRequest, node string, offset, delay time.Duration) {
	time.Sleep(request.sentAt)
	request.enteredAt = time.Now().Add(offset)
	request.forwardedAt = request.enteredAt.Format(time.RFC3339Nano) + " " + node
	time.Sleep(delay)
	s.putRequest(request)
}

func TestClockOfADirectoryNodeLosesNoFile(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		a, b := encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4)
		for _, offset := range []time.Duration{-time.Hour, -5 * time.Second, 5 * time.Second} {
			cluster := &fakeCluster{}
			synctest.Test(t, func(*testing.T) {
				server := newTestServer(cluster)
				var requests sync.WaitGroup
				for position, request := range slices.Concat(process{encodedRun: a, fileCount: 3}.listRequests(),
					process{encodedRun: b, startAt: 7 * time.Second, fileCount: 9, hasEnd: true}.listRequests()) {
					requests.Go(func() { server.forwardRequest(request, fmt.Sprint(position%3), offset*time.Duration(position%3/2), 0) })
				}
				requests.Wait()
			})
			actual, expected := strings.Join(labelSaved(cluster, []encodedRun{a, b}), " "), "a0 a1 a2 b0 b1 b2 b3 b4 b5 b6 b7 b8"
			if actual != expected || cluster.broadcastID != "" {
				t.Errorf("with an offset of %v, saved %q and the broadcast is %q, expected %q and none", offset, actual, cluster.broadcastID, expected)
			}
		}
	}
}

// A paused server gets the last fragments of one run when the next run, which has stopped, would have sent its own.
func TestForwardedCopiesKeepTheirTimeAcrossAPause(t *testing.T) {
	a, b := encodeRun(t, 'a', true), encodeRun(t, 'b', true)
	cluster := &fakeCluster{}
	synctest.Test(t, func(*testing.T) {
		paused, other := newTestServer(cluster), newTestServer(cluster)
		var requests sync.WaitGroup
		for _, request := range (process{encodedRun: a, fileCount: 5}).listRequests() {
			var delay time.Duration
			if request.sentAt > 7*time.Second {
				delay = 10 * time.Second
			}
			requests.Go(func() { paused.forwardRequest(request, "directory", 0, delay) })
		}
		for _, request := range (process{encodedRun: b, startAt: 10 * time.Second, fileCount: 3}).listRequests() {
			requests.Go(func() { other.forwardRequest(request, "directory", 0, 0) })
		}
		requests.Wait()
	})
	if actual, expected := strings.Join(labelSaved(cluster, []encodedRun{a, b}), " "), "a0 a1 a2 b0 b1 b2"; actual != expected {
		t.Errorf("saved %q, expected %q", actual, expected)
	}
}

// The wall clock of the run's directory node steps back by more than the run's age.
func TestBackwardClockStepOfADirectoryNodeLosesNoFragment(t *testing.T) {
	source := process{encodedRun: encodeRun(t, 'a', true), fileCount: 12, sectionOpenDuration: fileDuration}
	for _, step := range []time.Duration{15 * time.Second, time.Minute} {
		cluster := &fakeCluster{}
		synctest.Test(t, func(*testing.T) {
			server := newTestServer(cluster)
			var requests sync.WaitGroup
			for _, request := range source.listRequests() {
				var offset time.Duration
				if request.sentAt > 7*time.Second {
					offset = -step
				}
				requests.Go(func() { server.forwardRequest(request, "directory", offset, 0) })
			}
			requests.Wait()
		})
		if actual, expected := strings.Join(labelSaved(cluster, []encodedRun{source.encodedRun}), " "), "a0 a1 a2 a3 a4 a5 a6 a7 a8 a9 a10 a11"; actual != expected {
			t.Errorf("with a step of %v, saved %q, expected %q", step, actual, expected)
		}
	}
}

// The run has started at 0, and this server's wall clock has shown now since before the fragment's request at fragmentAt.
func TestFragmentPredatesOnlyARunThatHasStartedByThisClock(t *testing.T) {
	for _, test := range []struct {
		fragmentAt, now time.Duration
		isPredating     bool
	}{{-3 * time.Second, time.Second, true}, {-3 * time.Second, -2900 * time.Millisecond, false}, {-time.Minute, -time.Minute, false}} {
		synctest.Test(t, func(t *testing.T) {
			runStartedAt, known, fragment := time.Now().Add(-test.now), &history{current: new(run)}, new(file)
			known.current.First.StartedAt, known.record.SectionRequestIDs = runStartedAt, []uint64{encodeRequestID(runStartedAt, 1)}
			fragment.IsMP4, fragment.StartedAt = true, runStartedAt.Add(test.fragmentAt)
			if actual := known.predatesCurrentRun(fragment); actual != test.isPredating {
				t.Errorf("predatesCurrentRun of a fragment from %v = %v at %v, expected %v", test.fragmentAt, actual, test.now, test.isPredating)
			}
		})
	}
}

// The first requests are in transit for stallDuration, which passes for an offset of the clock and dates them late.
// The directory node repeats the next ones after the stall, so they keep their true times.
func TestStallAtTheStartOfARunLosesNoFragment(t *testing.T) {
	const stallDuration = 5 * time.Second
	source, cluster := process{encodedRun: encodeRun(t, 'a', true), fileCount: 8}, &fakeCluster{}
	synctest.Test(t, func(*testing.T) {
		server, startedAt := newTestServer(cluster), time.Now()
		var requests sync.WaitGroup
		for position, request := range source.listRequests() {
			arrivesAt := max(request.sentAt, fileDuration+stallDuration+time.Duration(position)*10*time.Millisecond)
			forwardedAt := arrivesAt
			if request.sentAt < 2*fileDuration {
				forwardedAt = request.sentAt
			}
			request.enteredAt, request.forwardedAt = startedAt.Add(request.sentAt), startedAt.Add(forwardedAt).Format(time.RFC3339Nano)+" directory"
			requests.Go(func() { time.Sleep(arrivesAt); server.putRequest(request) })
		}
		requests.Wait()
	})
	if actual, expected := strings.Join(labelSaved(cluster, []encodedRun{source.encodedRun}), " "), "a0 a1 a2 a3 a4 a5 a6 a7"; actual != expected {
		t.Errorf("saved %q, expected %q", actual, expected)
	}
}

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

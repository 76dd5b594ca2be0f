package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// pacedBody returns one byte in each interval, until ctx ends.
type pacedBody struct {
	io.Reader
	ctx      context.Context
	interval time.Duration
}

func (b pacedBody) Read(buffer []byte) (int, error) {
	if !timing.SleepFor(b.ctx, b.interval) {
		return 0, b.ctx.Err()
	}
	return b.Reader.Read(buffer)
}

// servePacedSegment needs 300 ms for its headers, and 600 ms for its body.
func servePacedSegment(request *http.Request) (*http.Response, error) {
	response, err := newDelayedNode(300*time.Millisecond, serveNextSegment)(request)
	if err == nil {
		response.Body = io.NopCloser(pacedBody{iotest.OneByteReader(response.Body), request.Context(), 600 * time.Millisecond / time.Duration(response.ContentLength)})
	}
	return response, err
}

// startInterruptedViewer returns a viewer that has segment 10, and whose request for the next one has no caller.
func startInterruptedViewer(t *testing.T) (*Viewer, *fakeTransport) {
	viewer, transport := startServedViewer(t)
	transport.setNode("a", servePacedSegment)
	if delivery := receiveInShortCalls(t, viewer, 100*time.Millisecond, 200*time.Millisecond); delivery.Number != 0 {
		t.Fatalf("two short calls got segment %d, expected none", delivery.Number)
	}
	return viewer, transport
}

func TestViewerWithCallsShorterThanABodyGetsEverySegment(t *testing.T) {
	for _, callTimeout := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			viewer, transport := startViewer(t, map[string]fakeNode{"a": servePacedSegment}, "a")
			defer viewer.Close(t.Context())
			for expected := uint64(10); expected < 20; expected++ {
				if actual := receiveInShortCalls(t, viewer, callTimeout, 3*time.Second); actual.Number != expected || actual.Discontinuity {
					t.Fatalf("calls of %v got segment %d with discontinuity %t, expected %d without", callTimeout, actual.Number, actual.Discontinuity, expected)
				}
			}
			if actual := len(transport.listURLs()); actual > 11 {
				t.Errorf("calls of %v sent %d requests for 10 segments, expected at most 11", callTimeout, actual)
			}
		})
	}
}

func TestSwitchDropsTheDeliveryOfAnInterruptedCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startInterruptedViewer(t)
		time.Sleep(2 * time.Second) // Segment 11 arrives.
		transport.setNode("a", newRejectingNode(http.StatusNotFound, "", 0))
		_ = viewer.SwitchStream("offline") // The name is valid.
		if delivery, err := viewer.ReceiveSegment(t.Context()); err == nil {
			t.Fatalf("the switch got segment %d of stream %s, expected an error", delivery.Number, delivery.Stream)
		}
		transport.setNode("a", serveNextSegment)
		_ = viewer.SwitchStream("chess")
		expectDelivery(t, viewer, "a", 11)
		if urls := transport.listURLs(); !strings.Contains(urls[len(urls)-1], "after=10") {
			t.Errorf("requests = %v, expected the last with after=10", urls)
		}
	})
}

func TestInterruptedCallStartsNoFurtherRequest(t *testing.T) {
	for _, node := range []fakeNode{hangRequest, servePacedSegment} {
		synctest.Test(t, func(t *testing.T) {
			viewer, transport := startInterruptedViewer(t)
			transport.setNode("a", node)
			receiveInShortCalls(t, viewer, time.Second, time.Second)
			receiveInShortCalls(t, viewer, 100*time.Millisecond, 100*time.Millisecond)
			expected := len(transport.listURLs())
			if time.Sleep(time.Minute); len(transport.listURLs()) != expected {
				t.Errorf("requests = %v, expected only the first %d", transport.listURLs(), expected)
			}
		})
	}
}

func TestLateCallGetsNoOutdatedResultOfAnInterruptedCall(t *testing.T) {
	for name, node := range map[string]fakeNode{
		"segment": newDelayedNode(time.Second, addHeaders(serveNextSegment, api.HeaderBodyTimeout, "1000")),
		"404":     newDelayedNode(time.Second, newRejectingNode(http.StatusNotFound, api.ProblemStreamOffline, 0)),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				viewer, transport := startServedViewer(t)
				transport.setNode("a", node)
				receiveInShortCalls(t, viewer, 100*time.Millisecond, 200*time.Millisecond)
				time.Sleep(map[string]time.Duration{"segment": 4 * time.Second, "404": 8 * time.Second}[name])
				transport.setNode("a", serveNextSegment)
				requestCount := len(transport.listURLs())
				expectDelivery(t, viewer, "a", 11)
				if urls := transport.listURLs(); len(urls) == requestCount || !strings.Contains(urls[len(urls)-1], "after=10") {
					t.Errorf("requests = %v, expected one more than %d, with after=10", urls, requestCount)
				}
			})
		})
	}
}

func TestViewerThatPausesBetweenShortCallsLearnsOfTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startServedViewer(t)
		ended := newDelayedNode(400*time.Millisecond, newRejectingNode(http.StatusGone, api.ProblemBroadcastEnded, 0))
		transport.setNode("a", ended)
		var err error
		for range 3 {
			time.Sleep(1800 * time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			_, err = viewer.ReceiveSegment(ctx)
			cancel()
		}
		if !errors.Is(err, ErrBroadcastEnded) {
			t.Errorf("the third call = %v, expected ErrBroadcastEnded", err)
		}
	})
}

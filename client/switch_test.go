package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// newStreamRouter passes each request to the node for its stream, or to serveNextSegment.
func newStreamRouter(nodes map[string]fakeNode) fakeNode {
	return func(request *http.Request) (*http.Response, error) {
		if node := nodes[strings.Split(request.URL.Path, "/")[3]]; node != nil && request.Method == http.MethodGet {
			return node(request)
		}
		return serveNextSegment(request)
	}
}

func announceRaid(node fakeNode, delay, id string) fakeNode {
	return addHeaders(node, api.HeaderRaid, "go", api.HeaderRaidDelay, delay, api.HeaderRaidID, id)
}

func expectLastURL(t *testing.T, transport *fakeTransport, expected string) {
	t.Helper()
	if urls := transport.listURLs(); urls[len(urls)-1] != expected {
		t.Fatalf("requests = %v, expected the last to be %s", urls, expected)
	}
}

func switchStream(t *testing.T, viewer *Viewer, stream string) {
	t.Helper()
	if err := viewer.SwitchStream(stream); err != nil {
		t.Fatal(err)
	}
}

func TestFailedSwitchKeepsSlotAndPosition(t *testing.T) {
	offline := newRejectingNode(http.StatusNotFound, api.ProblemStreamOffline, 0)
	for name, target := range map[string]fakeNode{
		"offline": offline, "private": newRejectingNode(http.StatusForbidden, api.ProblemUnauthorized, 0),
		"offline after a redirect": newRedirectingNode("b"), "refused after a redirect": newRedirectingNode("full"),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				viewer, transport := startViewer(t, map[string]fakeNode{
					"d": newSequenceNode(newRedirectingNode("a"), hangRequest), "a": newStreamRouter(map[string]fakeNode{"go": target}),
					"b": offline, "full": newRejectingNode(http.StatusServiceUnavailable, api.ProblemNoCapacity, time.Second),
				}, "d")
				expectDelivery(t, viewer, "a", 10)
				switchStream(t, viewer, "go")
				for range 3 {
					ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
					requestCount := len(transport.requests)
					if _, err := viewer.ReceiveSegment(ctx); err == nil {
						t.Fatal("the switch has succeeded, expected an error")
					}
					cancel()
					if actual, expected := transport.listURLs()[requestCount], "http://a/v1/streams/go/live?token=a"; actual != expected {
						t.Fatalf("the switch is repeated as %s, expected %s", actual, expected)
					}
				}
				switchStream(t, viewer, "chess")
				if delivery, elapsed := expectDelivery(t, viewer, "a", 11); elapsed != 0 || !delivery.Discontinuity {
					t.Errorf("the previous stream continues after %v with Discontinuity=%v, expected 0s and true", elapsed, delivery.Discontinuity)
				}
				expectLastURL(t, transport, "http://a/v1/streams/chess/live?after=10&newest=1&token=a")
			})
		})
	}
}

func TestSlotOutlastsTheEndOfItsBroadcast(t *testing.T) {
	for _, isLeaving := range []bool{false, true} {
		viewer, transport := startViewer(t, map[string]fakeNode{"d": newRedirectingNode("a"), "a": newStreamRouter(map[string]fakeNode{
			"chess": newSequenceNode(serveNextSegment, newRejectingNode(http.StatusGone, api.ProblemBroadcastEnded, 0)),
		})}, "d")
		expectDelivery(t, viewer, "a", 10)
		if _, err := viewer.ReceiveSegment(t.Context()); !errors.Is(err, ErrBroadcastEnded) {
			t.Fatalf("ReceiveSegment = %v, expected ErrBroadcastEnded", err)
		}
		if isLeaving {
			if err := viewer.Close(t.Context()); err != nil || transport.requests[len(transport.requests)-1].Method != http.MethodDelete {
				t.Errorf("Close = %v after the requests %v, expected a DELETE", err, transport.listURLs())
			}
			continue
		}
		switchStream(t, viewer, "go")
		expectDelivery(t, viewer, "a", 10)
		expectLastURL(t, transport, "http://a/v1/streams/go/live?token=a")
	}
}

func TestViewerMarksEveryDeliveryThatDoesNotContinue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// No response of these nodes has a marker.
		viewer, _ := startViewer(t, map[string]fakeNode{"a": newStreamRouter(map[string]fakeNode{
			"chess": newSequenceNode(serveNextSegment, newRejectingNode(http.StatusGone, api.ProblemBroadcastEnded, 0)),
			"go":    newSequenceNode(serveNextSegment, serveNextSegment, addHeaders(serveNextSegment, api.HeaderSegment, "14")),
		})}, "a")
		expectDelivery(t, viewer, "a", 10)
		if _, err := viewer.ReceiveSegment(t.Context()); !errors.Is(err, ErrBroadcastEnded) {
			t.Fatalf("ReceiveSegment = %v, expected ErrBroadcastEnded", err)
		}
		switchStream(t, viewer, "go")
		for _, number := range []uint64{10, 11, 14} {
			if delivery, _ := expectDelivery(t, viewer, "a", number); delivery.Discontinuity != (number != 11) {
				t.Errorf("segment %d of stream go has Discontinuity=%v, expected the opposite", number, delivery.Discontinuity)
			}
		}
	})
}

func TestEndWithoutNoticeCancelsRaid(t *testing.T) {
	for _, status := range []int{http.StatusGone, http.StatusNotFound, http.StatusForbidden} {
		synctest.Test(t, func(t *testing.T) {
			viewer, _ := startViewer(t, map[string]fakeNode{"a": newStreamRouter(map[string]fakeNode{
				"chess": newSequenceNode(announceRaid(serveNextSegment, "300000", "1"), newRejectingNode(status, "", 0)),
			})}, "a")
			viewer.options.FollowRaids = true
			expectDelivery(t, viewer, "a", 10)
			if delivery, err := viewer.ReceiveSegment(t.Context()); err == nil {
				t.Errorf("after status %d the viewer got stream %q, expected an error", status, delivery.Stream)
			}
		})
	}
}

func TestViewerFollowsNewAnnouncementOfRefusedTarget(t *testing.T) {
	first := announceRaid(serveNextSegment, "0", "1")
	viewer, _ := startViewer(t, map[string]fakeNode{"a": newStreamRouter(map[string]fakeNode{
		"chess": newSequenceNode(first, first, announceRaid(serveNextSegment, "0", "2")),
		"go":    newSequenceNode(newRejectingNode(http.StatusServiceUnavailable, api.ProblemNoCapacity, 0), serveNextSegment),
	})}, "a")
	viewer.options.FollowRaids = true
	for _, number := range []uint64{10, 11, 12, 10} {
		expectDelivery(t, viewer, "a", number)
	}
}

func TestFollowerWatchesSourceWhileTargetIsStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stale := newRejectingNode(http.StatusServiceUnavailable, api.ProblemStaleReplica, time.Second)
		viewer, _ := startViewer(t, map[string]fakeNode{"a": newStreamRouter(map[string]fakeNode{
			"chess": announceRaid(serveNextSegment, "0", "1"), "go": newSequenceNode(stale, stale, serveNextSegment),
		})}, "a")
		viewer.options.FollowRaids = true
		for _, number := range []uint64{10, 11, 12, 10} {
			expectDelivery(t, viewer, "a", number)
		}
	})
}

func TestRefusedSwitchLeavesTheViewersServer(t *testing.T) {
	for _, problemType := range []api.ProblemType{api.ProblemStaleReplica, api.ProblemNoCapacity} {
		for _, offlineCount := range []int{0, 30} {
			synctest.Test(t, func(t *testing.T) {
				viewer, transport := startServedViewer(t)
				transport.setNode("a", newRejectingNode(http.StatusNotFound, api.ProblemStreamOffline, 0))
				switchStream(t, viewer, "go")
				for range offlineCount {
					if _, err := viewer.ReceiveSegment(t.Context()); !errors.Is(err, ErrStreamOffline) {
						t.Fatalf("ReceiveSegment = %v, expected ErrStreamOffline", err)
					}
				}
				transport.setNode("a", newRejectingNode(http.StatusServiceUnavailable, problemType, time.Second))
				if _, elapsed := expectDelivery(t, viewer, "b", 10); elapsed > 5*time.Second {
					t.Errorf("after %s, the switch took %v, expected at most 5s", problemType, elapsed)
				}
			})
		}
	}
}

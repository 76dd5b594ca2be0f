package client

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// resumeBound is the promised time from a viewer's last byte to another server's response.
const resumeBound = 4 * time.Second

// hangHandshake is a paused node, whose kernel completes the TCP handshake.
func hangHandshake(request *http.Request) (*http.Response, error) {
	trace := httptrace.ContextClientTrace(request.Context())
	trace.GetConn(request.Host)
	trace.ConnectDone("tcp", request.Host, nil)
	return hangRequest(request)
}

func TestViewerMeetsDeadlineWhenTwoOfThreeRegionsFail(t *testing.T) {
	const standbys = "http://near, http://far, http://b"
	for name, testCase := range map[string]struct {
		failedNode fakeNode
		standbys   string
		limit      time.Duration
	}{
		"paused": {hangHandshake, standbys, resumeBound}, "paused without TLS": {hangRequest, standbys, resumeBound},
		"killed": {nil, standbys, 0}, "killed without standbys": {nil, "", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			directory := newRedirectingNode("b")
			viewer, transport := startViewer(t, map[string]fakeNode{
				"d0": newRedirectingNode("a"), "a": addHeaders(serveNextSegment, api.HeaderStandby, testCase.standbys),
				"b": serveNextSegment, "d6": directory, "d7": directory, "d8": directory,
			}, "d0", "d1", "d2", "d3", "d4", "d5", "d6", "d7", "d8")
			expectDelivery(t, viewer, "a", 10)
			for _, host := range []string{"a", "near", "far", "d0", "d1", "d2", "d3", "d4", "d5"} {
				transport.setNode(host, testCase.failedNode)
			}
			if _, elapsed := expectDelivery(t, viewer, "b", 11); elapsed > testCase.limit {
				t.Errorf("%s: resume took %v, expected at most %v", name, elapsed, testCase.limit)
			}
		})
	}
}

func TestViewerMeetsDeadlineWhileTheLastRegionNamesADeadServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{
			"d0": newRedirectingNode("a"), "a": serveNextSegment, "b": serveNextSegment,
		}, "d0", "d1", "d2", "d3", "d4", "d5", "d6", "d7", "d8")
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		transport.setNode("d0", nil)
		noticedAt := time.Now().Add(1500 * time.Millisecond)
		for _, host := range []string{"d6", "d7", "d8"} {
			transport.setNode(host, func(request *http.Request) (*http.Response, error) {
				if time.Now().Before(noticedAt) {
					return newRedirectingNode("a")(request)
				}
				return newRedirectingNode("b")(request)
			})
		}
		if _, actual := expectDelivery(t, viewer, "b", 11); actual > resumeBound {
			t.Errorf("resume took %v, expected at most %v", actual, resumeBound)
		}
	})
}

// The directory node takes the failure of all other regions for its own isolation.
func TestViewerEscapesRedirectsToFailedRegions(t *testing.T) {
	for _, failedNode := range []fakeNode{hangRequest, nil} {
		synctest.Test(t, func(t *testing.T) {
			viewer, transport := startViewer(t, map[string]fakeNode{
				"d": newRedirectingNode("a"), "a": serveNextSegment, "b": serveNextSegment, "failed": failedNode,
			}, "d")
			expectDelivery(t, viewer, "a", 10)
			transport.setNode("a", nil)
			transport.setNode("d", func(request *http.Request) (*http.Response, error) {
				return newRedirectingNode(map[bool]string{false: "failed", true: "b"}[request.URL.Query().Has(api.QueryHops)])(request)
			})
			if _, elapsed := expectDelivery(t, viewer, "b", 11); elapsed > time.Second {
				t.Errorf("resume took %v, expected at most 1s", elapsed)
			}
		})
	}
}

func TestJoinPassesPausedDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, _ := startViewer(t, map[string]fakeNode{"d0": hangHandshake, "d1": newRedirectingNode("a"), "a": serveNextSegment}, "d0", "d1")
		if _, elapsed := expectDelivery(t, viewer, "a", 10); elapsed != 200*time.Millisecond {
			t.Errorf("join took %v, expected 200ms", elapsed)
		}
	})
}

func TestViewerWaitsForDirectoryThatStartsAfterOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []string{"d0", "d1", "d2", "d3"}
		viewer, transport := startViewer(t, map[string]fakeNode{"d0": newRedirectingNode("a"), "a": serveNextSegment, "b": serveNextSegment}, hosts...)
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		transport.setNode("d0", nil)
		var heldCount atomic.Int32
		time.AfterFunc(5*time.Second, func() {
			for _, host := range hosts {
				transport.setNode(host, func(request *http.Request) (*http.Response, error) {
					heldCount.Add(1)
					return newDelayedNode(1800*time.Millisecond, newRedirectingNode("b"))(request)
				})
			}
		})
		if expectDelivery(t, viewer, "b", 11); heldCount.Load() != 1 {
			t.Errorf("starting directory nodes held %d lookups, expected 1", heldCount.Load())
		}
	})
}

func TestPromptResumesDoNotCountAsCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{}, "d")
		for index := range uint64(10) {
			server := fmt.Sprint("server-", index)
			transport.setNode(fmt.Sprint("server-", index-1), hangRequest)
			transport.setNode(server, serveNextSegment)
			transport.setNode("d", newRedirectingNode(server))
			if _, elapsed := expectDelivery(t, viewer, server, 10+index); elapsed > DefaultStallTimeout {
				t.Fatalf("resume %d took %v, expected at most %v", index, elapsed, DefaultStallTimeout)
			}
		}
	})
}

func TestViewerBacksOffFurtherFromCongestionThanFromOutage(t *testing.T) {
	for maxDelay, failedNode := range map[time.Duration]fakeNode{2 * time.Second: nil, 4 * time.Second: hangRequest, 10 * time.Second: hangHandshake} {
		synctest.Test(t, func(t *testing.T) {
			viewer, transport := startViewer(t, map[string]fakeNode{"d0": failedNode, "d1": failedNode, "d2": failedNode}, "d0", "d1", "d2")
			var longestDelay time.Duration
			viewer.options.OnRetry = func(_ error, delay time.Duration) { longestDelay = max(longestDelay, delay) }
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			_, _ = viewer.ReceiveSegment(ctx) // It ends with ctx.
			if interval := time.Hour / time.Duration(len(transport.requests)); interval < maxDelay*2/3 || longestDelay > maxDelay {
				t.Errorf("mean interval %v and delays up to %v, expected at least %v and at most %v", interval, longestDelay, maxDelay*2/3, maxDelay)
			}
		})
	}
}

func TestViewerReturnsToItsServerIfNoOtherNodeRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{"a": serveNextSegment}, "a", "b", "c")
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		time.AfterFunc(10*time.Second, func() { transport.setNode("a", serveNextSegment) })
		expectDelivery(t, viewer, "a", 11)
	})
}

func TestViewerUsesTokenOfRefusal(t *testing.T) {
	refuseAndRenew := func(request *http.Request) (*http.Response, error) {
		response, err := newRejectingNode(http.StatusServiceUnavailable, api.ProblemNoCapacity, time.Second)(request)
		response.Header.Set("Link", `</v1/streams/chess/live?after=10&token=renewed>; rel="next"`)
		return response, err
	}
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{
			"d": newSequenceNode(newRedirectingNode("a"), refuseAndRenew, newRedirectingNode("b")), "a": serveNextSegment, "b": serveNextSegment,
		}, "d")
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		expectDelivery(t, viewer, "b", 11)
		if expected := "http://d/v1/streams/chess/live?after=10&token=renewed"; !slices.Contains(transport.listURLs(), expected) {
			t.Errorf("requests = %v, expected %s", transport.listURLs(), expected)
		}
	})
}

func TestRefusedViewerKeepsAskingTheOnlyLiveRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []string{"d0", "d1", "d2", "d3", "d4", "d5", "d6", "d7", "d8"}
		viewer, transport := startViewer(t, map[string]fakeNode{"d0": newRedirectingNode("a"), "a": serveNextSegment, "b": serveNextSegment}, hosts...)
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		for _, host := range hosts {
			transport.setNode(host, hangRequest)
		}
		const outage, maxDelay = 30 * time.Second, 2 * time.Second
		transport.setNode("d3", newRejectingNode(http.StatusServiceUnavailable, api.ProblemNoCapacity, time.Second))
		time.AfterFunc(outage, func() { transport.setNode("d3", newRedirectingNode("b")) })
		if _, elapsed := expectDelivery(t, viewer, "b", 11); elapsed > outage+maxDelay {
			t.Errorf("resume took %v, expected at most %v more than the outage of %v", elapsed, maxDelay, outage)
		}
	})
}

func TestViewerLimitsRefusedConnectionsInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 2 * time.Minute
		viewer, transport := startViewer(t, map[string]fakeNode{
			"d0": newRedirectingNode("a"), "a": serveNextSegment, "b": serveNextSegment,
		}, "d0", "d1", "d2", "d3", "d4", "d5", "d6", "d7", "d8")
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		transport.setNode("d0", nil)
		var longestDelay time.Duration
		viewer.options.OnRetry = func(_ error, delay time.Duration) { longestDelay = max(longestDelay, delay) }
		ctx, cancel := context.WithTimeout(t.Context(), outage)
		defer cancel()
		_, _ = viewer.ReceiveSegment(ctx) // It ends with ctx.
		if rate := float64(len(transport.requests)) / outage.Seconds(); rate > 0.9 || longestDelay > 2*time.Second {
			t.Errorf("%.2f requests a second and delays up to %v, expected at most 0.9 and 2s", rate, longestDelay)
		}
	})
}

func TestPublisherWithFullQueueCatchesUpOnSlowPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentCount, segmentDuration, responseTime = 20, 2 * time.Second, 1800 * time.Millisecond
		acknowledgeSlowly := func(request *http.Request) (*http.Response, error) {
			if !timing.SleepFor(request.Context(), responseTime) {
				return nil, context.Cause(request.Context())
			}
			return acknowledgeUpload(request)
		}
		publisher, transport := startPublisher(t, acknowledgeSlowly)
		transport.setNode("backup", acknowledgeSlowly)
		completedAt := time.Now().Add(time.Second - DefaultMaxBacklog)
		for index := range segmentCount {
			if _, err := publisher.PublishSegment(t.Context(), Segment{Body: []byte("body"), CompletedAt: completedAt}); err != nil {
				t.Fatalf("segment %d: %v", index, err)
			}
			completedAt = completedAt.Add(segmentDuration)
		}
		if actual := len(transport.requests); actual != segmentCount+1 {
			t.Errorf("%d requests for %d segments, expected one hedge", actual, segmentCount)
		}
	})
}

func TestPublisherHedgesAtTheNodeThatHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher, transport := startPublisher(t, hangRequest)
		transport.setNode("backup", hangRequest)
		for range 2 {
			transport.requests = nil
			if _, err := publishSegment(t, publisher); err != nil {
				t.Fatal(err)
			}
		}
		if actual, expected := listAttempts(transport), []string{"owner 2", "d 2"}; !slices.Equal(actual, expected) {
			t.Errorf("attempts = %q, expected %q", actual, expected)
		}
	})
}

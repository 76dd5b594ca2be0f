package client

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// maxRetryBackoff is the longest backoff of the retry policy.
const maxRetryBackoff = 4 * timeouts.ResumeAllowance

func TestViewerResumesInTimeWhenTwoOfThreeRegionsCrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := newRedirectingNode("b")
		viewer, transport := startViewer(t, map[string]fakeNode{
			"d0": newRedirectingNode("a"), "a": serveNextSegment, "b": serveNextSegment, "d6": directory, "d7": directory, "d8": directory,
		}, "d0", "d1", "d2", "d3", "d4", "d5", "d6", "d7", "d8")
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		transport.setNode("d0", nil)
		if _, elapsed := expectDelivery(t, viewer, "b", 11); elapsed > 4*time.Second {
			t.Errorf("resume took %v, expected at most 4s", elapsed)
		}
	})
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
		const outage = 30 * time.Second
		const maxDelay = 2*maxRetryBackoff + timeouts.PathAllowance // One attempt at a silent node.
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
		if rate := float64(len(transport.requests)) / outage.Seconds(); rate > 0.9 || longestDelay > maxRetryBackoff {
			t.Errorf("%.2f requests a second and delays up to %v, expected at most 0.9 and %v", rate, longestDelay, maxRetryBackoff)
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

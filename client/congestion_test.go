package client

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// measureLongestBackoff returns the longest delay between the attempts of an admitted viewer whose
// server stays silent for an hour.
func measureLongestBackoff(t *testing.T, directory fakeNode) (longest time.Duration) {
	viewer, _ := startViewer(t, map[string]fakeNode{
		"d": newSequenceNode(newRedirectingNode("a"), directory), "a": newSequenceNode(serveNextSegment, hangRequest),
	}, "d")
	expectDelivery(t, viewer, "a", 10)
	viewer.options.OnRetry = func(_ error, delay time.Duration) { longest = max(longest, delay) }
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	_, _ = viewer.ReceiveSegment(ctx) // It ends with ctx.
	return longest
}

func TestViewerBacksOffFurtherFromCongestionThanFromOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if actual := measureLongestBackoff(t, hangRequest); actual > 5*time.Second {
			t.Errorf("longest delay in an outage = %v, expected at most 5s", actual)
		}
		if actual := measureLongestBackoff(t, newRedirectingNode("a")); actual < maxCongestionBackoff*3/4 {
			t.Errorf("longest delay in a congested cluster = %v, expected nearly %v", actual, maxCongestionBackoff)
		}
	})
}

func TestViewerKeepsStaleServerOnlyAfterRepeatedStalls(t *testing.T) {
	refuse := newRejectingNode(http.StatusServiceUnavailable, api.ProblemStaleReplica, time.Second)
	for _, test := range []struct{ stallCount, refusalCount, expectedLookupCount int }{
		{1, 3, 3}, {urgentStallCount, 3, 3}, {urgentStallCount + 1, maxStayCount, 0}, {urgentStallCount + 1, maxStayCount + 1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			server := newSequenceNode(slices.Concat([]fakeNode{serveNextSegment}, slices.Repeat([]fakeNode{hangRequest}, test.stallCount),
				slices.Repeat([]fakeNode{refuse}, test.refusalCount), []fakeNode{serveNextSegment})...)
			viewer, transport := startViewer(t, map[string]fakeNode{"d": newRedirectingNode("a"), "a": server}, "d")
			expectDelivery(t, viewer, "a", 10)
			expectDelivery(t, viewer, "a", 11)
			urls := transport.listURLs()
			lookupCount := strings.Count(strings.Join(urls, " "), "http://d/") - 1 - test.stallCount
			forbidsRedirects := strings.Contains(urls[len(urls)-1], api.QueryHops)
			if lookupCount != test.expectedLookupCount || forbidsRedirects != (test.stallCount > 1) {
				t.Errorf("requests for %+v = %q", test, urls)
			}
		})
	}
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

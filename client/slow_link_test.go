package client

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// slowBody returns one byte after each byteDelay.
type slowBody struct {
	io.ReadCloser
	request   *http.Request
	byteDelay time.Duration
}

func (b slowBody) Read(buffer []byte) (int, error) {
	if !timing.SleepFor(b.request.Context(), b.byteDelay) {
		return 0, context.Cause(b.request.Context())
	}
	return b.ReadCloser.Read(buffer[:1])
}

// newSlowNode serves segments whose bodies take about transferTime, and allows 5.5 s for a first one.
func newSlowNode(transferTime time.Duration) fakeNode {
	return func(request *http.Request) (*http.Response, error) {
		response, err := serveNextSegment(request)
		response.ContentLength = int64(len(request.URL.Path + " 10"))
		response.Header.Set(api.HeaderDeadline, "next=6000, first=5500")
		response.Body = slowBody{response.Body, request, transferTime / time.Duration(response.ContentLength)}
		return response, err
	}
}

func TestViewerAbortsAFirstSegmentOnlyOnALinkKnownToBeSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal := newRejectingNode(http.StatusServiceUnavailable, api.ProblemSlowLink, time.Second)
		viewer, _ := startViewer(t, map[string]fakeNode{
			"d": newSequenceNode(newRedirectingNode("a"), newRedirectingNode("b"), newRedirectingNode("c")),
			"a": newSequenceNode(newSlowNode(8*time.Second), refusal),
			"b": newSlowNode(8 * time.Second),
			"c": newSlowNode(4 * time.Second),
		}, "d")
		expectDelivery(t, viewer, "a", 10)
		expectDelivery(t, viewer, "c", 11)
		if actual := viewer.timeouts.stallCount; actual != 0 {
			t.Errorf("stall count = %d, expected 0 for an abort that the link explains", actual)
		}
	})
}

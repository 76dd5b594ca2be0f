package client

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// newRateLimitedNode sends the next segment evenly over transferTime, and pauses before its last withheldByteCount bytes.
func newRateLimitedNode(transferTime time.Duration, withheldByteCount int) fakeNode {
	return func(request *http.Request) (*http.Response, error) {
		response, err := serveNextSegment(request)
		if err != nil {
			return nil, err
		}
		content, err := io.ReadAll(response.Body)
		offset, _ := strconv.Atoi(request.URL.Query().Get(api.QueryOffset)) // An absent parameter gives 0.
		if response.ContentLength = int64(len(content) - offset); offset > 0 {
			response.Header.Set(api.HeaderOffset, strconv.Itoa(offset))
		}
		reader, writer := io.Pipe()
		response.Body = reader
		go func() {
			ctx := request.Context()
			for index := offset; index < len(content)-withheldByteCount && timing.SleepFor(ctx, transferTime/time.Duration(len(content))); index++ {
				_, _ = writer.Write(content[index : index+1]) // It fails only if the viewer has closed the body.
			}
			if withheldByteCount > 0 {
				<-ctx.Done()
			}
			writer.CloseWithError(context.Cause(ctx))
		}()
		return response, err
	}
}

func TestViewerOnAnAdequateLinkStaysFreshAcrossAPauseOfItsServer(t *testing.T) {
	measureDeliveryTime := func(transferTime time.Duration) (elapsed time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			viewer, transport := startViewer(t, map[string]fakeNode{
				"d": newRedirectingNode("a"), "a": addHeaders(serveNextSegment, api.HeaderStandby, "http://b"), "b": newRateLimitedNode(transferTime, 0),
			}, "d")
			expectDelivery(t, viewer, "a", 10)
			transport.setNode("a", newRateLimitedNode(transferTime, 1))
			_, elapsed = expectDelivery(t, viewer, "b", 11)
		})
		return elapsed
	}
	for _, transferTime := range []time.Duration{400 * time.Millisecond, time.Second, 1800 * time.Millisecond, 2 * time.Second} {
		if elapsed := measureDeliveryTime(transferTime); elapsed > timeouts.FreshnessBound {
			t.Errorf("a segment of %v took %v, expected at most %v", transferTime, elapsed, timeouts.FreshnessBound)
		}
	}
}

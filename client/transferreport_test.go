package client

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

// interruptedReader returns one byte in each read, and calls interrupt before the second.
type interruptedReader struct {
	io.ReadCloser
	interrupt func()
	readCount int
}

func (r *interruptedReader) Read(buffer []byte) (int, error) {
	if r.readCount++; r.readCount == 2 {
		r.interrupt()
	}
	return r.ReadCloser.Read(buffer[:min(len(buffer), 1)])
}

// measureInterruptedBody returns the time that a viewer reports for a body, inside which interrupt has run.
func measureInterruptedBody(t *testing.T, interrupt func(*Viewer)) time.Duration {
	t.Helper()
	viewer, transport := startViewer(t, map[string]fakeNode{"d": newRedirectingNode("a")}, "d")
	transport.setNode("a", newSequenceNode(func(request *http.Request) (*http.Response, error) {
		response, err := serveNextSegment(request)
		response.Body = &interruptedReader{ReadCloser: response.Body, interrupt: func() { interrupt(viewer) }}
		return response, err
	}, hangRequest))
	expectDelivery(t, viewer, "a", 10)
	transport.setNode("a", serveNextSegment)
	expectDelivery(t, viewer, "a", 11)
	return api.ParseTransferReport(transport.requests[len(transport.requests)-1].Header.Get(api.HeaderTransfer)).Time
}

func TestTransferReportIncludesTheGapBetweenTwoBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap = timeouts.SilenceTimeout + 400*time.Millisecond
		if actual := measureInterruptedBody(t, func(*Viewer) { time.Sleep(gap) }); actual < gap {
			t.Errorf("reported time = %v, expected at least %v", actual, gap)
		}
	})
}

func TestTransferReportOmitsAPauseOfTheProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		actual := measureInterruptedBody(t, func(viewer *Viewer) {
			viewer.mu.Lock()
			defer viewer.mu.Unlock()
			viewer.createdAt = viewer.createdAt.Add(-6 * time.Second) // The clock advances, but no timer has fired yet.
		})
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if actual > time.Second {
				t.Errorf("reported time = %v, expected at most 1s", actual)
			}
		})
	})
}

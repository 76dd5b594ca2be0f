package egress

import (
	"context"
	"errors"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// minDocumentGrant lets the small writes of a template share one grant.
const minDocumentGrant = 4 << 10

// PaceHandler sends the successful responses of next as ClassWindow. One that cannot start within timeout becomes a 503.
// Admission keeps no capacity for them, so they cause no refusal or move of a viewer.
func (s *Scheduler) PaceHandler(next http.Handler, timeout time.Duration) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead {
			next.ServeHTTP(writer, request)
			return
		}
		paced := &pacedWriter{ResponseWriter: writer, scheduler: s, ctx: request.Context(), timeout: timeout, status: http.StatusOK}
		next.ServeHTTP(paced, request)
		switch {
		case paced.hasBegun && paced.err != nil:
			panic(http.ErrAbortHandler) // The body must not look complete.
		case paced.err != nil:
			for _, name := range []string{"Content-Encoding", "Content-Length", "Content-Range"} {
				writer.Header().Del(name)
			}
			api.WriteError(writer, api.NewProblem(http.StatusServiceUnavailable, api.ProblemNoCapacity,
				"the server's link is busy with live deliveries"))
		case !paced.hasBegun:
			writer.WriteHeader(paced.status)
		}
	})
}

// pacedWriter keeps the status until the first bytes of the body have a grant.
type pacedWriter struct {
	http.ResponseWriter
	scheduler    *Scheduler
	ctx          context.Context //nolint:containedctx // That of the request, which outlasts the writer.
	timeout      time.Duration
	status       int
	grantedBytes int
	hasBegun     bool
	// deadline applies to all grants after the first one.
	deadline time.Time
	err      error
}

func (w *pacedWriter) WriteHeader(status int) { w.status = status }

func (w *pacedWriter) Write(body []byte) (writtenCount int, err error) {
	for w.err == nil && writtenCount < len(body) {
		chunk := w.scheduler.cutChunk(body[writtenCount:])
		if w.err = w.acquireBytes(len(chunk)); w.err == nil {
			var count int
			count, w.err = w.writeChunk(chunk)
			writtenCount += count
		}
	}
	return writtenCount, w.err
}

func (w *pacedWriter) acquireBytes(byteCount int) error {
	if w.status < http.StatusMultipleChoices && w.grantedBytes < byteCount {
		transfer := Transfer{Class: ClassWindow, Deadline: w.deadline, isContinuation: w.hasBegun, isUnreserved: true}
		if !w.hasBegun {
			transfer.Deadline = time.Now().Add(w.timeout)
		}
		requestedBytes := max(byteCount-w.grantedBytes, minDocumentGrant)
		if err := w.scheduler.waitForGrant(w.ctx, transfer, requestedBytes, nil); err != nil {
			return err
		}
		w.grantedBytes += requestedBytes
	}
	w.grantedBytes -= byteCount
	return nil
}

func (w *pacedWriter) writeChunk(chunk []byte) (int, error) {
	if !w.hasBegun {
		w.hasBegun, w.deadline = true, time.Now().Add(windowWriteTimeout)
		err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(w.deadline)
		if err != nil && !errors.Is(err, http.ErrNotSupported) {
			return 0, err
		}
		w.ResponseWriter.WriteHeader(w.status)
	}
	return w.ResponseWriter.Write(chunk)
}

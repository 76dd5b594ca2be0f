package httpserver

import (
	"context"
	"net/http"

	"bitlark.example/bitlark/internal/notify"
)

// Continuation is the rest of a handler that has suspended its request.
type Continuation interface {
	// ContinueRequest may block, and may suspend the request again.
	ContinueRequest(ctx context.Context, writer http.ResponseWriter)
}

// Resumer ends a suspension.
type Resumer interface {
	// ResumeRequest never blocks. A call that follows the start of the continuation may end the
	// connection's next suspension early.
	ResumeRequest()
}

// SuspendRequest lets a request wait without a goroutine or buffers. It must be the last action of a
// handler that has either set no header and written nothing, or flushed a response without a Content-Length. It passes a Resumer to startWait. continuation runs
// once, after ResumeRequest or the end of ctx. For a request of net/http, SuspendRequest blocks and calls it.
func SuspendRequest(ctx context.Context, writer http.ResponseWriter, continuation Continuation, startWait func(Resumer)) {
	if simple, isSimple := writer.(*response); isSimple {
		simple.connection.continuation = continuation
		startWait(simple.connection)
		return
	}
	resumer := NewBlockingResumer()
	startWait(resumer)
	resumer.WaitForResume(ctx)
	continuation.ContinueRequest(ctx, writer)
}

func (c *connection) ResumeRequest() { c.signalEvents(eventResume) }

// BlockingResumer is the Resumer of a request that keeps its goroutine.
type BlockingResumer chan struct{}

// NewBlockingResumer returns a BlockingResumer that has not been resumed.
func NewBlockingResumer() BlockingResumer { return make(BlockingResumer, 1) }

// ResumeRequest ends the current or the next WaitForResume.
func (r BlockingResumer) ResumeRequest() { notify.SendSignal(r) }

// WaitForResume returns false if ctx ends first.
func (r BlockingResumer) WaitForResume(ctx context.Context) (isResumed bool) {
	select {
	case <-r:
		return true
	case <-ctx.Done():
		return false
	}
}

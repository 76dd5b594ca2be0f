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
// handler that has set no header and written nothing. It passes a Resumer to startWait. continuation runs
// once, after ResumeRequest or the end of ctx. For a request of net/http, SuspendRequest blocks and calls it.
func SuspendRequest(ctx context.Context, writer http.ResponseWriter, continuation Continuation, startWait func(Resumer)) {
	if simple, isSimple := writer.(*response); isSimple {
		simple.connection.continuation = continuation
		startWait(simple.connection)
		return
	}
	resumed := make(blockedRequest, 1)
	startWait(resumed)
	select {
	case <-resumed:
	case <-ctx.Done():
	}
	continuation.ContinueRequest(ctx, writer)
}

func (c *connection) ResumeRequest() { c.signalEvents(eventResume) }

type blockedRequest chan struct{}

func (r blockedRequest) ResumeRequest() { notify.SendSignal(r) }

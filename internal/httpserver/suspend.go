package httpserver

import (
	"context"
	"net/http"
)

// Continuation is the rest of a handler that has suspended its request.
type Continuation interface {
	// ContinueRequest may block, and may suspend the request again. writer has no headers yet.
	ContinueRequest(ctx context.Context, writer http.ResponseWriter)
}

// Resumer ends a suspension.
type Resumer interface {
	// ResumeRequest never blocks. It may be called before the handler has returned. A call that follows
	// the start of the continuation may end the connection's next suspension early.
	ResumeRequest()
}

// SuspendRequest lets a request wait without a goroutine or buffers. The handler must have written
// nothing, and must now return. continuation runs once, after ResumeRequest or the end of the request's
// context. The result is nil if writer does not support this, and the handler must then block instead.
func SuspendRequest(writer http.ResponseWriter, continuation Continuation) Resumer {
	simple, isSimple := writer.(*response)
	if !isSimple {
		return nil
	}
	simple.connection.continuation = continuation
	return simple.connection
}

func (c *connection) ResumeRequest() { c.signalEvents(eventResume) }

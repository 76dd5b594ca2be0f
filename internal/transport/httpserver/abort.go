package httpserver

import "context"

// AbortRequest closes the connection of the request with ctx, so that a blocked write of its response
// fails. It never blocks, and may be called from any goroutine.
func AbortRequest(ctx context.Context) {
	if c := getConnection(ctx); c != nil {
		c.abortConnection()
	}
}

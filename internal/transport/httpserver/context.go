package httpserver

import (
	"context"
	"net/http"
	"sync/atomic"
)

// connectionContext ends with its connection. It is a part of that, and answers the calls of a usual
// request by itself, because each wrapped context would cost a cache miss (journal/cost-of-a-delivery.md).
type connectionContext struct {
	context.Context
	cancelWrapped context.CancelFunc
	connection    *connection
	isCanceled    atomic.Bool // Set before the wrapped context ends.
}

type connectionKey struct{}

func (c *connectionContext) Value(key any) any {
	switch key {
	case connectionKey{}:
		return c.connection
	case http.ServerContextKey: // httputil.ReverseProxy aborts a broken response only if the context names a server.
		return &c.connection.server.standard.Server
	}
	return c.Context.Value(key)
}

func (c *connectionContext) Err() error {
	if !c.isCanceled.Load() {
		return nil
	}
	return c.Context.Err()
}

func (c *connectionContext) cancelContext() {
	c.isCanceled.Store(true)
	c.cancelWrapped()
}

// getConnection returns the connection of the request with ctx, or nil for a request of another server.
func getConnection(ctx context.Context) *connection {
	c, _ := ctx.Value(connectionKey{}).(*connection)
	return c
}

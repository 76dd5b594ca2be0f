// Package wire is a minimal HTTP/1.1 client transport for load generation. Unlike http.Transport
// it has no goroutine of its own and under 3 KiB of buffers, so a process holds many thousands.
package wire

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// DialFunc opens a connection to a host:port address, including any TLS handshake.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Transport is an http.RoundTripper for requests without a body. It keeps one idle connection, to
// the host of its newest response. It calls the httptrace hooks GetConn and GotConn for new
// connections only, and Got1xxResponse. It is safe for concurrent use.
type Transport struct {
	// Shared, if not nil, supplies and receives the connections to its addresses.
	Shared *SharedConnections

	dial DialFunc
	idle atomic.Pointer[connection]
}

// NewTransport returns a Transport without a connection.
func NewTransport(dial DialFunc) *Transport { return &Transport{dial: dial} }

// RoundTrip returns when the response headers have arrived. The end of the request's context
// closes the connection, also while the body is read. Closing the body of a 200 response sets
// its Header to nil; strings that were taken from it stay valid.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	used, isReused, err := t.acquireConnection(ctx, request.URL.Host)
	if err != nil {
		return nil, err
	}
	used.beginExchange(ctx)
	err = used.sendRequest(request)
	isUnanswered := err != nil
	if err == nil {
		body := &responseBody{transport: t, connection: used, ctx: ctx}
		response := &body.response
		if err = response.readFinalHeaders(used.reader, request); err == nil {
			body.content, body.isComplete, response.Body = response.Body, response.Body == http.NoBody, body
			return &response.Response, nil
		}
	}
	used.Close()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if isReused && isUnanswered {
		// The server may have closed the idle connection. http.Transport repeats the request too.
		return t.RoundTrip(request)
	}
	return nil, fmt.Errorf("exchange with %s: %w", used.address, err)
}

func (t *Transport) acquireConnection(ctx context.Context, address string) (acquired *connection, isReused bool, err error) {
	if idle := t.idle.Swap(nil); idle != nil {
		if idle.address == address {
			return idle, true, nil
		}
		idle.Close()
	}
	if shared := t.Shared.takeConnection(address); shared != nil {
		return shared, true, nil
	}
	hooks := httptrace.ContextClientTrace(ctx)
	if hooks != nil && hooks.GetConn != nil {
		hooks.GetConn(address)
	}
	opened, err := t.dial(ctx, address)
	if err != nil {
		return nil, false, err
	}
	if hooks != nil && hooks.GotConn != nil {
		hooks.GotConn(httptrace.GotConnInfo{Conn: opened})
	}
	return newConnection(opened, address), false, nil
}

// Close closes the idle connection. A later request opens a new one.
func (t *Transport) Close() { t.replaceIdle(nil) }

func (t *Transport) replaceIdle(idle *connection) {
	if replaced := t.idle.Swap(idle); replaced != nil {
		replaced.Close()
	}
}

// responseBody keeps the connection for the next request only if it was read to its end.
type responseBody struct {
	transport  *Transport
	connection *connection
	ctx        context.Context
	content    io.Reader
	isComplete bool
	response   parsedResponse
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	if b.content == nil {
		return 0, http.ErrBodyReadAfterClose
	}
	byteCount, err := b.content.Read(buffer)
	if errors.Is(err, io.EOF) {
		b.isComplete = true
	} else if err != nil && b.ctx.Err() != nil {
		err = b.ctx.Err()
	}
	return byteCount, err
}

func (b *responseBody) Close() error {
	if b.content == nil {
		return nil
	}
	if isOpen := b.connection.endExchange(); !isOpen || !b.isComplete || b.response.Close {
		b.connection.Close()
	} else if !b.transport.Shared.offerConnection(b.connection) {
		b.transport.replaceIdle(b.connection)
	}
	if b.content = nil; b.response.StatusCode == http.StatusOK {
		b.response.releaseHeader()
	}
	return nil
}

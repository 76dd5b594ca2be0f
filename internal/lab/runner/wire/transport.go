// Package wire is a minimal HTTP/1.1 client transport for load generation. Unlike http.Transport
// it has no goroutine of its own and under 3 KiB of buffers, so a process holds many thousands.
package wire

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

const (
	// readBufferBytes holds the headers and a scaled segment, so a response takes one read call.
	readBufferBytes = 2560
	// requestBytes is the expected size of an encoded request.
	requestBytes = 448
)

// DialFunc opens a connection to a host:port address, including any TLS handshake.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Transport is an http.RoundTripper for requests without a body. It keeps one idle connection, to
// the host of its newest response. It calls the httptrace hooks GetConn and GotConn for new
// connections only. It is safe for concurrent use.
type Transport struct {
	dial DialFunc
	idle atomic.Pointer[connection]
}

// connection belongs to one exchange, unless it is Transport.idle.
type connection struct {
	net.Conn
	address string
	reader  *bufio.Reader
}

// NewTransport returns a Transport without a connection.
func NewTransport(dial DialFunc) *Transport { return &Transport{dial: dial} }

// RoundTrip returns when the response headers have arrived. The end of the request's context
// closes the connection, also while the body is read.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	used, isReused, err := t.acquireConnection(ctx, request.URL.Host)
	if err != nil {
		return nil, err
	}
	stopCancellation := context.AfterFunc(ctx, func() { used.Close() })
	var response *http.Response
	err = used.sendRequest(request)
	isUnanswered := err != nil
	if err == nil {
		response, err = readResponse(used.reader, request)
	}
	if err == nil {
		response.Body = &responseBody{
			transport: t, connection: used, ctx: ctx, content: response.Body, stopCancellation: stopCancellation,
			isComplete: response.Body == http.NoBody, isLast: response.Close,
		}
		return response, nil
	}
	stopCancellation()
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
	return &connection{Conn: opened, address: address, reader: bufio.NewReaderSize(opened, readBufferBytes)}, false, nil
}

// sendRequest writes request in one call and returns when the first response byte has arrived.
func (c *connection) sendRequest(request *http.Request) error {
	if _, err := c.Write(appendRequest(make([]byte, 0, requestBytes), request)); err != nil {
		return err
	}
	_, err := c.reader.Peek(1)
	return err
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
	transport        *Transport
	connection       *connection
	ctx              context.Context
	content          io.Reader
	stopCancellation func() bool
	isComplete       bool
	// isLast is true if the server closes the connection after this response.
	isLast bool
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
	if isOpen := b.stopCancellation(); !isOpen || !b.isComplete || b.isLast {
		b.connection.Close()
	} else {
		b.transport.replaceIdle(b.connection)
	}
	*b = responseBody{}
	return nil
}

// Package wire is a minimal HTTP/1.1 client transport for load generation. Unlike http.Transport
// it has no goroutine of its own and under 3 KiB of buffers, so a process holds many thousands.
package wire

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
)

const (
	// readBufferBytes holds the headers and a scaled segment, so a response takes one read call.
	readBufferBytes = 2560
	// requestBytes is the expected size of an encoded request.
	requestBytes = 384
)

// DialFunc opens a connection to a host:port address.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Transport is an http.RoundTripper for requests without a body. It keeps one connection, to the
// host of its newest request. It is not safe for concurrent use, and the caller closes each
// response body before the next request.
type Transport struct {
	dial       DialFunc
	address    string
	connection net.Conn
	reader     *bufio.Reader
	body       responseBody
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
	isReused := t.connection != nil && t.address == request.URL.Host
	if !isReused {
		if err := t.openConnection(ctx, request.URL.Host); err != nil {
			return nil, err
		}
	}
	connection := t.connection
	stopCancellation := context.AfterFunc(ctx, func() { connection.Close() })
	var response *http.Response
	err := t.sendRequest(request)
	isUnanswered := err != nil
	if err == nil {
		response, err = http.ReadResponse(t.reader, request)
	}
	if err == nil {
		t.body = responseBody{
			transport: t, ctx: ctx, content: response.Body, stopCancellation: stopCancellation,
			isComplete: response.Body == http.NoBody, isLast: response.Close,
		}
		response.Body = &t.body
		return response, nil
	}
	stopCancellation()
	t.Close()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if isReused && isUnanswered {
		// The server may have closed the idle connection. http.Transport repeats the request too.
		return t.RoundTrip(request)
	}
	return nil, fmt.Errorf("exchange with %s: %w", t.address, err)
}

func (t *Transport) openConnection(ctx context.Context, address string) error {
	t.Close()
	connection, err := t.dial(ctx, address)
	if err != nil {
		return err
	}
	t.address, t.connection = address, connection
	if t.reader == nil {
		t.reader = bufio.NewReaderSize(nil, readBufferBytes)
	}
	t.reader.Reset(connection)
	return nil
}

// sendRequest writes request in one call and returns when the first response byte has arrived.
func (t *Transport) sendRequest(request *http.Request) error {
	encoded := bytes.NewBuffer(make([]byte, 0, requestBytes))
	if err := request.Write(encoded); err != nil {
		return err
	}
	if _, err := t.connection.Write(encoded.Bytes()); err != nil {
		return err
	}
	_, err := t.reader.Peek(1)
	return err
}

// Close closes the connection. A later request opens a new one.
func (t *Transport) Close() {
	if t.connection != nil {
		t.connection.Close()
		t.connection = nil
	}
}

// responseBody keeps the connection for the next request only if it was read to its end.
type responseBody struct {
	transport        *Transport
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
		b.transport.Close()
	}
	*b = responseBody{}
	return nil
}

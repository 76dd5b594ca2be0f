package httpserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"syscall"
	"time"
)

// errWouldBlock is a temporary net.Error, so crypto/tls continues after it, even within a record.
var errWouldBlock error = syscall.EAGAIN

// emptyLine may precede a request (RFC 9112, section 2.2).
const emptyLine = "\r\n"

// exchange is the memory of a running request. It belongs to a goroutine, and not to a connection.
type exchange struct {
	parser   requestParser
	response response
}

var exchanges = sync.Pool{New: func() any { return &exchange{response: response{header: make(http.Header)}} }}

// inputBuffers are held only during a read, so a handler that blocks has none.
var inputBuffers = sync.Pool{New: func() any { return new([maxHeaderBytes]byte) }}

// AllowHalfClose returns request with a context that never ends. Any other ends at the client's FIN or, for a GET,
// at its reset. The handler needs timeouts of its own, and must end at a write error.
func AllowHalfClose(request *http.Request) *http.Request {
	return request.WithContext(context.WithoutCancel(request.Context()))
}

// serveRequests answers simple requests until c is parked, closed, or adopted by net/http. It also returns
// when c holds a response, which the next call sends.
func (c *connection) serveRequests(e *exchange) (holdsResponse bool) {
	for isOpen := c.heldResponse == nil || c.sendHeldResponse(); isOpen; {
		if c.heldResponse != nil {
			return true
		}
		if c.continuation != nil {
			if c.parkConnection(eventResume) {
				return false
			}
			c.takeEvent(eventResume)
			isOpen = c.serveRequest(&e.response, nil)
			continue
		}
		request, err := c.readRequest(&e.parser)
		if errors.Is(err, errWouldBlock) {
			if c.parkConnection(eventInput) {
				return false
			}
			continue
		}
		if err != nil {
			break
		}
		if request == nil {
			c.isPolled = false
			_ = c.server.workers.poller.watchInput(c, false) // It fails only for a closed socket.
			c.server.standard.adoptConnection(c)
			return false
		}
		isOpen = c.serveRequest(&e.response, request)
	}
	c.Close()
	return false
}

// readRequest returns a simple request, or else leaves the input for net/http in c.unread. Cookies spread a request
// over several packets or TLS records, so at errWouldBlock it keeps an incomplete one there too.
func (c *connection) readRequest(parser *requestParser) (*http.Request, error) {
	buffer := inputBuffers.Get().(*[maxHeaderBytes]byte)
	defer inputBuffers.Put(buffer)
	size := copy(buffer[:], c.unread)
	c.unread = nil
	for {
		// An error that comes with bytes is returned again by the next read.
		readSize, err := c.readPlaintext(buffer[size:])
		if readSize == 0 {
			if size > 0 && errors.Is(err, errWouldBlock) {
				c.unread = bytes.Clone(buffer[:size])
				if len(bytes.TrimPrefix(c.unread, []byte(emptyLine))) > 0 {
					c.startHeaderTimer()
				}
			}
			return nil, cmp.Or(err, io.ErrNoProgress)
		}
		size += readSize
		input := bytes.TrimPrefix(buffer[:size], []byte(emptyLine))
		if len(input) > 0 && !c.server.Connections.setState(c, stateActive) {
			return nil, net.ErrClosed
		}
		isComplete := bytes.HasSuffix(input, []byte(emptyLine+emptyLine))
		if isComplete {
			if request := parser.parseSimpleRequest(input); request != nil {
				c.stopHeaderTimer()
				return request, nil
			}
		}
		if isComplete || size == len(buffer) || !isIncompleteRequest(input) {
			c.unread = bytes.Clone(input)
			return nil, nil
		}
	}
}

// startHeaderTimer ends c unless its headers arrive in time. The first request's time counts from the accept.
func (c *connection) startHeaderTimer() {
	timeout := readHeaderTimeout
	if !c.hasServedRequest {
		timeout -= time.Since(c.acceptedAt)
	}
	if c.headerTimer == nil {
		c.headerTimer = time.AfterFunc(timeout, c.abortConnection)
	}
}

func (c *connection) stopHeaderTimer() {
	if c.headerTimer != nil {
		c.headerTimer.Stop()
		c.headerTimer = nil
	}
}

func (c *connection) readPlaintext(buffer []byte) (int, error) {
	if c.server.TLSConfig != nil {
		return c.Conn.Read(buffer) // It returns any buffered records, and then calls readSocket.
	}
	return c.readSocket(buffer)
}

// readSocket makes no system call for a polled connection without input.
func (c *connection) readSocket(buffer []byte) (int, error) {
	if c.isPolled && !c.takeEvent(eventInput) {
		return 0, errWouldBlock
	}
	size, err := c.socket.Read(buffer)
	if c.isPolled && size == len(buffer) {
		c.signalEvents(eventInput) // The poller does not report remaining bytes. Without any, the next read blocks.
	}
	return size, err
}

// serveRequest continues the suspended request if request is nil. It returns false if c must be closed.
func (c *connection) serveRequest(writer *response, request *http.Request) (isOpen bool) {
	defer func() {
		if value := recover(); value != nil && value != http.ErrAbortHandler { //nolint:errorlint // As in net/http.
			c.server.Logger.Error("HTTP handler panicked", "value", value, "stack", string(debug.Stack()))
		}
	}()
	writer.startResponse(c)
	if continuation := c.continuation; continuation != nil {
		c.continuation = nil
		continuation.ContinueRequest(c.ctx, writer)
	} else {
		*request = *request.WithContext(c.ctx) // The copy stays on the stack.
		request.RemoteAddr, c.isLastRequest = c.remoteAddress, request.Close
		c.beginRequest(request)
		c.callHandler(writer, request)
	}
	if c.continuation != nil && writer.status != 0 {
		writer.suspendBody()
	}
	return c.continuation != nil || writer.holdResponse() || c.finishRequest(writer)
}

func (c *connection) sendHeldResponse() (isOpen bool) {
	held := *c.heldResponse // The original returns to the pool with its buffers.
	c.heldResponse = nil
	return c.finishRequest(&held)
}

func (c *connection) finishRequest(writer *response) (isOpen bool) {
	return writer.finishResponse() && c.server.Connections.setState(c, stateIdle)
}

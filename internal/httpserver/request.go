package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
)

// maxSimpleRequestBytes covers a browser's request with a token.
const maxSimpleRequestBytes = 2 << 10

// requestParser holds the readers that http.ReadRequest needs.
type requestParser struct {
	source   bytes.Reader
	buffered bufio.Reader
}

var requestParsers = sync.Pool{New: func() any { return new(requestParser) }}

// requestBuffers lets a request that waits for a segment hold no buffer.
var requestBuffers = sync.Pool{New: func() any { return new([maxSimpleRequestBytes]byte) }}

// parseSimpleRequest returns nil unless data is exactly one valid HTTP/1.1 request that has no body
// and needs no special response. net/http handles every other input, errors included.
func parseSimpleRequest(data []byte) *http.Request {
	if !bytes.HasSuffix(data, []byte("\r\n\r\n")) {
		return nil
	}
	parser := requestParsers.Get().(*requestParser)
	defer requestParsers.Put(parser)
	parser.source.Reset(data)
	parser.buffered.Reset(&parser.source)
	request, err := http.ReadRequest(&parser.buffered)
	if err != nil || parser.buffered.Buffered()+parser.source.Len() > 0 || request.Body != http.NoBody ||
		request.Proto != "HTTP/1.1" || request.RequestURI[0] != '/' || request.Header["Expect"] != nil ||
		request.Host == "" || !httpguts.ValidHostHeader(request.Host) {
		return nil
	}
	for name := range request.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return nil
		}
	}
	if request.Method != http.MethodGet && request.Method != http.MethodDelete && request.Method != http.MethodOptions {
		return nil
	}
	return request
}

// serveRequests answers simple requests until c closes or net/http adopts it. Unlike net/http it
// starts no goroutine for a request and keeps no write buffer (journal/delivery-cost.md).
func (c *connection) serveRequests() {
	remoteAddress := c.RemoteAddr().String()
	writer := &response{connection: c, header: make(http.Header)}
	for c.unwatch != nil {
		request, isOpen := c.readRequest()
		if !isOpen {
			c.Close()
			return
		}
		if request == nil {
			break
		}
		request.RemoteAddr = remoteAddress
		if !c.serveRequest(writer, request) || !c.server.Connections.setState(c, stateIdle) {
			c.Close()
			return
		}
		_ = c.SetReadDeadline(time.Now().Add(idleTimeout)) // A closed socket fails the read.
	}
	c.server.standard.adoptConnection(c)
}

// readRequest returns the next request if it is simple. Otherwise it leaves the bytes in c.unread.
func (c *connection) readRequest() (request *http.Request, isOpen bool) {
	buffer := requestBuffers.Get().(*[maxSimpleRequestBytes]byte)
	defer requestBuffers.Put(buffer)
	// An error that comes with bytes is returned again by the next read.
	size, _ := c.Conn.Read(buffer[:])
	if size == 0 || !c.server.Connections.setState(c, stateActive) {
		return nil, false
	}
	if request = parseSimpleRequest(buffer[:size]); request == nil {
		c.unread = bytes.Clone(buffer[:size])
	}
	return request, true
}

// serveRequest reports whether the connection can carry another request.
func (c *connection) serveRequest(writer *response, request *http.Request) (isReusable bool) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	defer func() {
		if value := recover(); value != nil && value != http.ErrAbortHandler { //nolint:errorlint // As in net/http.
			c.server.Logger.Error("HTTP handler panicked", "value", value, "stack", string(debug.Stack()))
		}
	}()
	writer.startResponse(request.Close)
	*request = *request.WithContext(ctx) // The copy stays on the stack.
	c.callHandler(writer, request)
	return writer.finishResponse()
}

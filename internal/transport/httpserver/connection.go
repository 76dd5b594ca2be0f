package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/timing"

	"bitlark.example/bitlark/internal/transport/congestion"
)

// connection is the plaintext side of an accepted socket.
type connection struct {
	net.Conn
	server     *server
	socket     net.Conn
	acceptedAt time.Time
	// estimateGuard is nil unless the socket has BBR.
	estimateGuard *congestion.EstimateGuard
	// ctx ends with the connection, and if the poller has it, when the peer disconnects.
	ctx         context.Context
	ownContext  connectionContext // ctx refers to it.
	events      connectionEvents
	nextInQueue *connection
	bodyWatch   bodyWatch
	entry       tableEntry
	share       shareEntry
	closeOnce   sync.Once
	isUploading atomic.Bool // The handler of a PUT or POST request is running.

	// The fields below belong to the goroutine that serves the connection.
	pollerID           int32
	isPolled           bool // The poller reports input, so a read does not wait for it.
	isLastRequest      bool
	hasServedRequest   bool
	isFirstRequest     bool
	mayPipelineUploads bool
	headerTimer        *time.Timer   // Ends a connection whose headers are late.
	continuation       Continuation  // Of the suspended request.
	suspendedBody      suspendedBody // Of the suspended request, if its response has begun.
	heldResponse       *response     // Complete, and not sent yet.
	writeDeadline      time.Time
	sentPrefixSize     int // The bytes of the next response that ConfirmClient has sent.
	remoteAddress      string
	tlsState           *tls.ConnectionState
	unread             []byte          // The start of an incomplete request, or what was read before net/http adopted the connection.
	framing            *framingScanner // Of a connection that net/http has adopted.
}

// IsFirstRequest reports whether the request with ctx has needed a new connection. It is true for a request of another
// server. Only the request's handler may call it.
func IsFirstRequest(ctx context.Context) bool {
	c := getConnection(ctx)
	return c == nil || c.isFirstRequest
}

func (s *server) newConnection(socket net.Conn) *connection {
	c := &connection{server: s, socket: socket, acceptedAt: time.Now()}
	c.share.client = s.Connections.identifyClient(socket)
	c.bodyWatch.sender, c.bodyWatch.connection = getSender(socket), c
	if s.TLSConfig != nil {
		c.Conn = newTLSConn(c)
	} else {
		c.Conn = newPlainConn(socket, s.pipes)
	}
	c.ctx, c.ownContext.connection = &c.ownContext, c
	c.ownContext.Context, c.ownContext.cancelWrapped = context.WithCancel(context.Background())
	s.open.Add(1)
	return c
}

// startConnection serves c until it is first parked.
func (c *connection) startConnection() {
	_ = c.server.workers.poller.watchDisconnect(c) // After a failure, watchInput fails too.
	if encrypted, isTLS := c.Conn.(*tlsConn); isTLS && !c.runHandshake(encrypted) {
		c.Close()
		return
	}
	if c.isPolled = c.server.workers.poller.watchInput(c, true) == nil; !c.isPolled {
		c.server.standard.adoptConnection(c)
		return
	}
	c.remoteAddress = c.RemoteAddr().String()
	reused := exchanges.Get().(*exchange)
	defer exchanges.Put(reused)
	for c.serveRequests(reused) {
	}
}

func (c *connection) runHandshake(encrypted *tlsConn) (isComplete bool) {
	growStack(0)
	_ = c.SetDeadline(c.acceptedAt.Add(readHeaderTimeout)) // A closed socket fails the first read.
	if err := encrypted.Handshake(); err != nil {
		if header, isHeaderError := errors.AsType[tls.RecordHeaderError](err); isHeaderError && header.Conn != nil {
			_, _ = io.WriteString(header.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port expects HTTPS.\n")
		}
		return false
	}
	c.tlsState = new(encrypted.ConnectionState())
	// If c has just expired, this has cleared the deadline of expireConnection.
	return c.SetDeadline(time.Time{}) == nil && time.Since(c.acceptedAt) < readHeaderTimeout
}

func (c *connection) callHandler(writer http.ResponseWriter, request *http.Request) {
	c.bodyWatch.finishBody()
	c.isFirstRequest = !c.hasServedRequest
	request.TLS, c.hasServedRequest = c.tlsState, true
	c.server.handler.ServeHTTP(writer, request)
}

// cancelConnection ends c.ctx, and gives a parked connection to a worker.
func (c *connection) cancelConnection() {
	c.ownContext.cancelContext()
	c.signalEvents(eventEnd)
}

// abortConnection never blocks. The goroutine that serves c then calls Close.
func (c *connection) abortConnection() {
	c.socket.Close()
	c.cancelConnection()
}

// expireConnection is abortConnection for a connection without a request. It lets TLS send its closing alert.
func (c *connection) expireConnection() {
	_ = c.socket.SetReadDeadline(time.Now()) // A closed socket fails the read too.
	c.cancelConnection()
}

// Close keeps the socket of a watched body that is still in flight, as after "Connection: close",
// until the peer disconnects or the body's deadline. A closed socket could not be reset.
func (c *connection) Close() (err error) {
	c.closeOnce.Do(func() {
		deadline := c.bodyWatch.markEnd()
		if deadline.IsZero() || c.ctx.Err() != nil {
			err = c.closeSocket()
			return
		}
		go func() {
			_ = c.CloseWrite() // Otherwise the peer sees the end when the socket is closed.
			timing.SleepFor(c.ctx, time.Until(deadline))
			c.bodyWatch.enforceDeadline()
			_ = c.closeSocket()
		}()
	})
	return err
}

func (c *connection) closeSocket() error {
	c.bodyWatch.finishBody()
	err := c.Conn.Close()
	c.ownContext.cancelContext()
	c.server.workers.poller.removeConnection(c)
	c.server.Connections.setState(c, stateClosed)
	c.server.open.Done()
	return err
}

// Read is called only by net/http.
func (c *connection) Read(buffer []byte) (size int, err error) {
	defer func() { c.framing.scanInput(buffer[:size]) }()
	if len(c.unread) == 0 {
		c.unread = nil
		return c.Conn.Read(buffer)
	}
	size = copy(buffer, c.unread)
	c.unread = c.unread[size:]
	return size, nil
}

// ReadFrom keeps splice available to responses.
func (c *connection) ReadFrom(source io.Reader) (int64, error) {
	if readerFrom, isReaderFrom := c.Conn.(io.ReaderFrom); isReaderFrom {
		return readerFrom.ReadFrom(source)
	}
	return io.Copy(c.Conn, source)
}

// CloseWrite lets net/http deliver a refusal before it discards an unread body.
func (c *connection) CloseWrite() error {
	if halfCloser, canHalfClose := c.Conn.(interface{ CloseWrite() error }); canHalfClose {
		return halfCloser.CloseWrite()
	}
	return errors.ErrUnsupported
}

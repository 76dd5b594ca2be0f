package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// connection is the plaintext side of an accepted socket.
type connection struct {
	net.Conn
	server     *server
	socket     net.Conn
	acceptedAt time.Time
	// ctx ends with the connection, and if unwatch is set, when the peer disconnects.
	ctx       context.Context
	cancel    context.CancelFunc
	unwatch   func()
	bodyWatch *bodyWatch
	tlsState  *tls.ConnectionState
	unread    []byte // Bytes that were read before net/http adopted the connection.
	entry     tableEntry
	closeOnce sync.Once
}

func (s *server) newConnection(socket net.Conn) *connection {
	c := &connection{server: s, socket: socket, acceptedAt: time.Now(), bodyWatch: newBodyWatch(socket)}
	if s.TLSConfig != nil {
		c.Conn = newTLSConn(c)
	} else {
		c.Conn = newPlainConn(socket, s.files)
	}
	// httputil.ReverseProxy aborts a broken response only if the context names a server.
	ctx := context.WithValue(context.Background(), http.ServerContextKey, &s.standard.Server)
	c.ctx, c.cancel = context.WithCancel(context.WithValue(attachCorkable(ctx, c.Conn), bodyWatchKey{}, c.bodyWatch))
	s.open.Add(1)
	return c
}

func (c *connection) startConnection() {
	// Without a watch net/http serves the connection, and detects its end by reading.
	c.unwatch, _ = c.server.disconnects.watchSocket(c.socket, c.cancel)
	_ = c.SetDeadline(c.acceptedAt.Add(readHeaderTimeout)) // A closed socket fails the first read.
	encrypted, isTLS := c.Conn.(*tlsConn)
	if !isTLS {
		c.serveRequests()
		return
	}
	if err := encrypted.Handshake(); err != nil {
		if header, isHeaderError := errors.AsType[tls.RecordHeaderError](err); isHeaderError && header.Conn != nil {
			_, _ = io.WriteString(header.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port expects HTTPS.\n")
		}
		c.Close()
		return
	}
	c.tlsState = new(encrypted.ConnectionState())
	go c.serveRequests() // The handshake has grown this goroutine's stack.
}

func (c *connection) callHandler(writer http.ResponseWriter, request *http.Request) {
	c.bodyWatch.finishBody()
	request.TLS = c.tlsState
	c.server.handler.ServeHTTP(writer, request)
}

// abortConnection never blocks. The goroutine that serves c then calls Close.
func (c *connection) abortConnection() {
	c.socket.Close()
	c.cancel()
}

// Close keeps the socket of a watched body that is still in flight, as after "Connection: close",
// until the peer disconnects or the body's deadline. A closed socket could not be reset.
func (c *connection) Close() (err error) {
	c.closeOnce.Do(func() {
		deadline := c.bodyWatch.getPendingDeadline()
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
	c.cancel()
	if c.unwatch != nil {
		c.unwatch()
	}
	c.server.Connections.setState(c, stateClosed)
	c.server.open.Done()
	return err
}

func (c *connection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		c.unread = nil
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.unread)
	c.unread = c.unread[size:]
	return size, nil
}

// ReadFrom keeps sendfile available to responses.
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

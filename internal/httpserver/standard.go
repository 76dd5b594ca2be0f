package httpserver

import (
	"context"
	"log/slog"
	"net"
	"net/http"
)

// standardServer is a net/http server, and the listener from which it takes connections.
type standardServer struct {
	http.Server
	listener handoffListener
}

type handoffListener struct {
	address     net.Addr
	connections chan *connection
	closed      chan struct{}
}

func newStandardServer(s *server, address net.Addr) *standardServer {
	return &standardServer{listener: handoffListener{address, make(chan *connection), make(chan struct{})}, Server: http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			getConnection(request.Context()).callHandler(writer, request)
		}),
		// An upload stays readable after its sender has closed the connection.
		ConnContext: func(_ context.Context, accepted net.Conn) context.Context {
			return context.WithoutCancel(accepted.(*connection).ctx)
		},
		ConnState: func(accepted net.Conn, state http.ConnState) {
			c := accepted.(*connection)
			if state == http.StateActive {
				s.Connections.setState(c, stateActive)
			} else if state == http.StateIdle && !s.Connections.setState(c, stateIdle) {
				c.Close()
			}
		},
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(s.Logger.Handler(), slog.LevelWarn),
	}}
}

// serveConnections runs until ctx ends.
func (s *standardServer) serveConnections(ctx context.Context) {
	context.AfterFunc(ctx, func() { s.Close() })
	_ = s.Serve(s.listener) // The listener fails only once it is closed.
}

// adoptConnection serves the remaining requests of c, and closes it.
func (s *standardServer) adoptConnection(c *connection) {
	select {
	case s.listener.connections <- c:
	case <-s.listener.closed:
		c.Close()
	}
}

func (l handoffListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.connections:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close is called once by net/http.
func (l handoffListener) Close() error {
	close(l.closed)
	return nil
}

func (l handoffListener) Addr() net.Addr { return l.address }

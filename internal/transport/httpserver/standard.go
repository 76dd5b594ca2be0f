package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/textproto"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bitlark.example/bitlark/internal/api"
)

// pipelineTimeout is how long a stopping server waits for the next request that ffmpeg has already sent.
const pipelineTimeout = 200 * time.Millisecond

// standardServer is a net/http server, and the listener from which it takes connections.
type standardServer struct {
	http.Server
	listener     handoffListener
	adoptedCount prometheus.Counter
}

type handoffListener struct {
	address     net.Addr
	connections chan *connection
	closed      chan struct{}
}

func newAdoptionCounter(metrics prometheus.Registerer) prometheus.Counter {
	return promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "bitlark_http_fallback_connections_total",
		Help: "Connections that have left the shared workers for a goroutine of their own: those with an upload, a HEAD request, pipelining or HTTP/1.0.",
	})
}

// newStandardServer returns a server that, unless finishesPipelines, closes a connection directly after a response during a stop.
func newStandardServer(s *server, address net.Addr, adoptedCount prometheus.Counter, finishesPipelines bool) *standardServer {
	return &standardServer{adoptedCount: adoptedCount, listener: handoffListener{address, make(chan *connection), make(chan struct{})}, Server: http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if size := measureHeader(request); size > maxHeaderBytes { // net/http allows 4 to 8 KiB above its limit.
				http.Error(writer, fmt.Sprintf("request line and headers have %d bytes, expected at most %d", size, maxHeaderBytes), http.StatusRequestHeaderFieldsTooLarge)
				return
			}
			c := getConnection(request.Context())
			if finishesPipelines { // net/http reports no StateActive for a request that it has buffered.
				c.stopHeaderTimer()
				s.Connections.setState(c, stateActive)
			}
			if c.framing.isAmbiguous(request) {
				writer.Header().Set("Connection", "close")
			}
			if c.events.fin.isWatched && isHalfCloseAllowed(request) { // net/http ends its context at the FIN.
				request = request.WithContext(c.ctx)
			}
			c.isUploading.Store(request.Method == http.MethodPut || request.Method == http.MethodPost)
			defer c.isUploading.Store(false)
			c.beginRequest(request)
			c.callHandler(writer, request)
		}),
		// An upload stays readable after its sender has closed the connection.
		ConnContext: func(_ context.Context, accepted net.Conn) context.Context {
			return context.WithoutCancel(accepted.(*connection).ctx)
		},
		ConnState: func(accepted net.Conn, state http.ConnState) {
			c := accepted.(*connection)
			if state != http.StateNew { // StateActive follows the headers.
				c.stopHeaderTimer()
			}
			if state == http.StateActive {
				s.Connections.setState(c, stateActive)
			} else if state == http.StateIdle && !s.Connections.setState(c, stateIdle) {
				if finishesPipelines {
					c.headerTimer = time.AfterFunc(pipelineTimeout, c.abortConnection)
				} else {
					c.Close()
				}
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

// mayPipelineUploads reports whether input begins with an upload that comes directly from ffmpeg. With -http_persistent, ffmpeg
// sends its next files without reading a response, and repeats none, so "Connection: close" would lose them. A proxy does not.
func mayPipelineUploads(input []byte) bool {
	if !bytes.HasPrefix(input, []byte("PUT ")) && !bytes.HasPrefix(input, []byte("POST ")) {
		return false
	}
	_, fields, _ := bytes.Cut(input, []byte("\n"))
	header, _ := textproto.NewReader(bufio.NewReader(bytes.NewReader(fields))).ReadMIMEHeader() // A truncated header has its first fields.
	return api.IsFromFFmpeg(http.Header(header)) && header.Get("X-Forwarded-For") == ""
}

// measureHeader returns the size of the request line and the headers, with one space after each colon.
func measureHeader(request *http.Request) int {
	const lineEnd = len("\r\n")
	size := len(request.Method) + len(request.RequestURI) + len(request.Proto) + len("  Host: ") + len(request.Host) + 3*lineEnd
	for name, values := range request.Header {
		for _, value := range values {
			size += len(name) + len(": ") + len(value) + lineEnd
		}
	}
	return size
}

// serveConnections runs until ctx ends.
func (s *standardServer) serveConnections(ctx context.Context) {
	context.AfterFunc(ctx, func() { s.Close() })
	_ = s.Serve(s.listener) // The listener fails only once it is closed.
}

// adoptConnection serves the remaining requests of c, and closes it.
func (s *standardServer) adoptConnection(c *connection) {
	if c.mayPipelineUploads = mayPipelineUploads(c.unread); c.mayPipelineUploads {
		s = c.server.pipelining
	}
	if !c.hasServedRequest { // net/http would count readHeaderTimeout from now.
		c.startHeaderTimer()
	}
	s.adoptedCount.Inc()
	c.framing = new(framingScanner)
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

package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/testwait"
)

type continuationFunc func(ctx context.Context, writer http.ResponseWriter)

func (f continuationFunc) ContinueRequest(ctx context.Context, writer http.ResponseWriter) {
	f(ctx, writer)
}

// bufferedSocket collects what is written while isBuffering is true.
type bufferedSocket struct {
	net.Conn
	isBuffering bool
	buffered    []byte
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	if !s.isBuffering {
		return s.Conn.Write(data)
	}
	s.buffered = append(s.buffered, data...)
	return len(data), nil
}

type testConnection struct {
	net.Conn
	socket *bufferedSocket
	reader *bufio.Reader
}

func (s *testServer) openConnection(t *testing.T) *testConnection {
	t.Helper()
	socket, err := net.Dial("tcp", s.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(30 * time.Second))
	c := &testConnection{socket: &bufferedSocket{Conn: socket}}
	if c.Conn = c.socket; strings.HasPrefix(s.url, "https") {
		c.Conn = tls.Client(c.socket, &tls.Config{ServerName: "example.com", RootCAs: s.client.Transport.(*http.Transport).TLSClientConfig.RootCAs})
	}
	c.reader = bufio.NewReader(c.Conn)
	return c
}

// fallbackPath gets a field with which net/http serves its request.
const fallbackPath = "/fallback"

func (c *testConnection) sendRequest(path string) {
	var field string
	if path == fallbackPath {
		field = "Content-Length: 0\r\n"
	}
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: a\r\n%s\r\n", path, field)
}

func (c *testConnection) expectBody(t *testing.T, expected string) {
	t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		t.Fatalf("response with body %q: %v", expected, err)
	}
	if actual, err := io.ReadAll(response.Body); string(actual) != expected || err != nil {
		t.Fatalf("body = %q, %v; expected %q", actual, err, expected)
	}
}

func TestWaitingConnectionsHaveNoGoroutine(t *testing.T) {
	const connectionCount = 50
	for _, scheme := range []string{"http", "https"} {
		resumers := make(chan Resumer, connectionCount)
		server := startServer(t, scheme, func(writer http.ResponseWriter, request *http.Request) {
			path := request.URL.Path
			SuspendRequest(request.Context(), writer, continuationFunc(func(ctx context.Context, writer http.ResponseWriter) {
				SuspendRequest(ctx, writer, continuationFunc(func(_ context.Context, writer http.ResponseWriter) { fmt.Fprint(writer, path) }), Resumer.ResumeRequest)
			}), func(resumer Resumer) { resumers <- resumer })
		})
		maxGoroutineCount := runtime.NumGoroutine() + connectionCount/2
		waitUntilParked := func(suspendedCount int) {
			testwait.WaitUntil(t, 10*time.Second, func() error {
				if actual := runtime.NumGoroutine(); actual > maxGoroutineCount || len(resumers) != suspendedCount {
					return fmt.Errorf("%s: %d goroutines with %d suspended requests, expected at most %d", scheme, actual, len(resumers), maxGoroutineCount)
				}
				return nil
			})
		}
		var connections []*testConnection
		for index := range connectionCount {
			connections = append(connections, server.openConnection(t))
			connections[index].sendRequest(fmt.Sprint("/", index))
		}
		waitUntilParked(connectionCount)
		for range connectionCount {
			(<-resumers).ResumeRequest()
		}
		for index, c := range connections {
			c.expectBody(t, fmt.Sprint("/", index))
		}
		waitUntilParked(0)
	}
}

func TestDisconnectResumesRequest(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		suspended, results := make(chan struct{}), make(chan error)
		server := startServer(t, scheme, func(writer http.ResponseWriter, request *http.Request) {
			continuation := continuationFunc(func(ctx context.Context, _ http.ResponseWriter) { results <- ctx.Err() })
			SuspendRequest(request.Context(), writer, continuation, func(Resumer) { suspended <- struct{}{} })
		})
		for _, path := range []string{"/", fallbackPath} {
			c := server.openConnection(t)
			c.sendRequest(path)
			<-suspended
			if c.Close(); <-results == nil {
				t.Errorf("%s: the continuation's context has not ended", scheme)
			}
		}
	}
}

func TestBlockedHandlersDelayNoOtherConnection(t *testing.T) {
	server := startServer(t, "http", func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/block" {
			<-t.Context().Done()
		}
		fmt.Fprint(writer, "done")
	})
	for range 4 * runtime.GOMAXPROCS(0) {
		server.openConnection(t).sendRequest("/block")
	}
	c := server.openConnection(t)
	c.sendRequest("/")
	c.expectBody(t, "done")
}

// On one processor, one worker takes the resumed requests in order, and holds their responses.
func TestBlockedHandlerDelaysNoHeldResponse(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const answeredCount = maxHeldResponses + 9
	suspended := make(chan Resumer)
	server := startServer(t, "http", func(writer http.ResponseWriter, request *http.Request) {
		path := request.URL.Path
		SuspendRequest(request.Context(), writer, continuationFunc(func(_ context.Context, writer http.ResponseWriter) {
			if path == fmt.Sprint("/", answeredCount) {
				<-t.Context().Done()
			}
			fmt.Fprint(writer, path)
		}), func(resumer Resumer) { suspended <- resumer })
	})
	var connections []*testConnection
	var resumers []Resumer
	for index := range answeredCount + 1 {
		c := server.openConnection(t)
		c.sendRequest(fmt.Sprint("/", index))
		connections, resumers = append(connections, c), append(resumers, <-suspended)
	}
	for _, resumer := range resumers {
		resumer.ResumeRequest()
	}
	for index, c := range connections[:answeredCount] {
		c.expectBody(t, fmt.Sprint("/", index))
	}
}

func TestBufferedAndPartialRecordsAreRead(t *testing.T) {
	c := startServer(t, "https", func(writer http.ResponseWriter, request *http.Request) { fmt.Fprint(writer, request.URL.Path) }).openConnection(t)
	c.sendRequest("/")
	c.expectBody(t, "/")
	const requestCount = 500 // Their records exceed the buffer of one read.
	c.socket.isBuffering = true
	for index := range requestCount {
		c.sendRequest(fmt.Sprint("/", index))
	}
	records := c.socket.buffered
	_, _ = c.socket.Conn.Write(records[:len(records)-9])
	for index := range requestCount {
		if index == requestCount-1 {
			_, _ = c.socket.Conn.Write(records[len(records)-9:])
		}
		c.expectBody(t, fmt.Sprint("/", index))
	}
}

func TestOnlyConnectionsWithoutARequestExpire(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		table, resumers := &ConnectionTable{maxCount: 9}, make(chan Resumer)
		server := startLimitedServer(t, scheme, table, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/suspend" {
				SuspendRequest(request.Context(), writer, continuationFunc(func(context.Context, http.ResponseWriter) {}), func(resumer Resumer) { resumers <- resumer })
			}
		})
		silent, idle, active := server.openConnection(t), server.openConnection(t), server.openConnection(t)
		if encrypted, isTLS := silent.Conn.(*tls.Conn); isTLS && encrypted.Handshake() != nil {
			t.Fatal("the handshake failed")
		}
		active.sendRequest("/suspend")
		resumer := <-resumers
		if delay := table.expireState(stateNew, time.Hour); delay >= time.Hour || delay < time.Hour-time.Minute {
			t.Errorf("%s: the next expiry is in %v, expected just under 1h", scheme, delay)
		}
		idle.sendRequest("/")
		idle.expectBody(t, "")
		testwait.WaitUntil(t, 5*time.Second, func() error {
			table.expireState(stateNew, 0)
			table.expireState(stateIdle, 0)
			for _, c := range []*testConnection{silent, idle} {
				_ = c.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
				if _, err := io.ReadAll(c); err != nil {
					return err
				}
			}
			return nil
		})
		resumer.ResumeRequest()
		active.expectBody(t, "")
	}
}

// A request that arrives during a change of the leader must not wait for a further event.
func TestNoRequestIsLostBetweenLeaders(t *testing.T) {
	server := startServer(t, "http", func(http.ResponseWriter, *http.Request) {})
	first, second := server.openConnection(t), server.openConnection(t)
	for index := range 2000 {
		first.sendRequest("/")
		for sendAt := time.Now().Add(time.Duration(index%100) * time.Microsecond); time.Now().Before(sendAt); {
		}
		second.sendRequest("/")
		first.expectBody(t, "")
		second.expectBody(t, "")
	}
}

package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// countingListener counts the writes to its sockets.
type countingListener struct {
	net.Listener
	writeCount atomic.Int64
}

type countingConn struct {
	*net.TCPConn
	writeCount *atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return countingConn{socket.(*net.TCPConn), &l.writeCount}, nil
}

func (c countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.TCPConn.Write(data)
}

type testServer struct {
	url      string
	client   *http.Client
	listener *countingListener
	stop     context.CancelFunc
}

func startServer(t *testing.T, scheme string, handler http.HandlerFunc) *testServer {
	t.Helper()
	return startLimitedServer(t, scheme, nil, handler)
}

func startLimitedServer(t *testing.T, scheme string, connections *ConnectionTable, handler http.HandlerFunc) *testServer {
	t.Helper()
	// The httptest server only supplies a certificate and a client that trusts it.
	certified := httptest.NewTLSServer(nil)
	t.Cleanup(certified.Close)
	options := Options{Connections: connections, Logger: slog.New(slog.DiscardHandler)}
	if scheme == "https" {
		options.TLSConfig = &tls.Config{Certificates: certified.TLS.Certificates}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	server := &testServer{scheme + "://" + listener.Addr().String(), certified.Client(), &countingListener{Listener: listener}, stop}
	result := make(chan error)
	go func() { result <- Serve(ctx, server.listener, handler, options) }()
	t.Cleanup(func() {
		stop()
		if err := <-result; err != nil {
			t.Errorf("Serve = %v", err)
		}
	})
	return server
}

func (s *testServer) fetchBody(t *testing.T, path string) (*http.Response, []byte) {
	t.Helper()
	response, err := s.client.Get(s.url + path)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response, body
}

func TestWriteDeadlineEndsBlockedWrite(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		result := make(chan error, 1)
		server := startServer(t, scheme, func(writer http.ResponseWriter, _ *http.Request) {
			err := http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
			for chunk := make([]byte, 1<<20); err == nil; {
				_, err = writer.Write(chunk)
			}
			result <- err
		})
		response, err := server.client.Get(server.url)
		if err != nil {
			t.Fatal(err)
		}
		if err := <-result; !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: write to a client that does not read = %v, expected a timeout", scheme, err)
		}
		response.Body.Close()
	}
}

func TestOversizedHeaderIsRefused(t *testing.T) {
	server := startServer(t, "http", func(http.ResponseWriter, *http.Request) { t.Error("the handler was called") })
	if response, _ := server.fetchBody(t, "/"+strings.Repeat("a", 2*maxHeaderBytes)); response.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("status = %d, expected 431", response.StatusCode)
	}
}

func TestShutdownLetsRequestFinish(t *testing.T) {
	var server atomic.Pointer[testServer]
	server.Store(startServer(t, "http", func(writer http.ResponseWriter, request *http.Request) {
		server.Load().stop()
		select {
		case <-request.Context().Done():
		case <-time.After(100 * time.Millisecond):
			_, _ = io.WriteString(writer, "finished")
		}
	}))
	if _, body := server.Load().fetchBody(t, "/"); string(body) != "finished" {
		t.Errorf("body = %q, expected finished", body)
	}
}

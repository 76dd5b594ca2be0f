package httpserver

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// A listener cannot tell a fetch from a join before the TLS handshake. journal/limits-of-one-core.md has the runs.
func TestWindowFetchIsAnsweredWhileJoinsExceedTheCPUTime(t *testing.T) {
	const joinCount, handshakeCount = 3 * acceptsPerStep, acceptsPerStep
	certified := httptest.NewTLSServer(nil) // It only supplies a certificate and a client that trusts it.
	defer certified.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	queue := cpu.NewQueue()
	queue.LimitHandshakes(0)
	tasks.Go(func() {
		_ = Serve(ctx, listener, http.NotFoundHandler(), Options{ // The test fails without a server.
			TLSConfig: &tls.Config{Certificates: certified.TLS.Certificates}, CPUQueue: queue, Logger: slog.New(slog.DiscardHandler),
		})
	})
	answeredPaths := make(chan string, joinCount+1)
	sendRequest := func(path string) {
		connected := make(chan struct{})
		trace := &httptrace.ClientTrace{TLSHandshakeStart: sync.OnceFunc(func() { close(connected) })}
		request := httptest.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodGet, "https://"+listener.Addr().String()+path, nil)
		request.RequestURI = ""
		transport := certified.Client().Transport.(*http.Transport).Clone()
		tasks.Go(func() {
			if response, err := transport.RoundTrip(request); err == nil {
				response.Body.Close()
				answeredPaths <- path
			}
		})
		<-connected
	}
	const fetchPath = "/v1/streams/chess/segments/1"
	for range joinCount {
		sendRequest("/v1/streams/chess/live")
	}
	sendRequest(fetchPath)

	isFetchAnswered := false
	for answerCount := 0; answerCount < handshakeCount; {
		queue.LimitHandshakes(1)
		select {
		case path := <-answeredPaths:
			answerCount, isFetchAnswered = answerCount+1, isFetchAnswered || path == fetchPath
		case <-time.After(time.Second): // An accept has used the turn.
		}
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if !isFetchAnswered {
			t.Errorf("joins have taken all of %d handshakes, expected one for the fetch", handshakeCount)
		}
	})
}

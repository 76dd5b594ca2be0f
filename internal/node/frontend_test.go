package node

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/transport/httpserver"
	"bitlark.example/bitlark/internal/transport/rawsocket"
)

// testRun is one run of a node whose handler answers with its name and the request's body.
type testRun struct {
	*member
	address      string
	hasRequest   chan struct{}
	stopServices context.CancelFunc
	served       chan error
}

func startTestRun(t *testing.T, frontend *Frontend, name string) *testRun {
	ctx, cancel := context.WithCancel(t.Context())
	run := &testRun{stopServices: cancel, hasRequest: make(chan struct{}, 1), served: make(chan error, 1), member: &member{
		requests: newRequestServers(t.Context(), frontend), waitForDetachedFiles: func(context.Context) {},
	}}
	t.Cleanup(func() { run.requests.endRun(false) })
	listener, err := run.requests.borrowListener("listen", func() (net.Listener, error) { return rawsocket.ListenTCP("127.0.0.1:0") })
	if err != nil {
		t.Fatal(err)
	}
	run.address = listener.Addr().String()
	go func() {
		run.served <- run.requests.serveRequests(ctx, listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			run.hasRequest <- struct{}{}
			body, _ := io.ReadAll(request.Body) // The response shows a truncated body.
			fmt.Fprint(writer, name, ":", string(body))
		}), httpserver.Options{Logger: slog.New(slog.DiscardHandler)})
	}()
	return run
}

// beginUpload sends the first half of the body "ab". The returned function sends the second, and checks the response.
func beginUpload(t *testing.T, address, expected string) (finishUpload func()) {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	fmt.Fprint(connection, "PUT / HTTP/1.1\r\nHost: node\r\nConnection: close\r\nContent-Length: 2\r\n\r\na")
	return func() {
		defer connection.Close()
		fmt.Fprint(connection, "b")
		if response, err := io.ReadAll(connection); !strings.HasSuffix(string(response), expected) {
			t.Errorf("response = %q with error %v, expected the body %q", response, err, expected)
		}
	}
}

func TestStoppingNodeRefusesConnectionsAndFinishesItsUploads(t *testing.T) {
	t.Parallel()
	run, finished := startTestRun(t, NewFrontend(), "first"), make(chan struct{})
	finishUpload := beginUpload(t, run.address, "first:ab")
	<-run.hasRequest
	go func() {
		defer close(finished)
		run.finishRequests(t.Context(), time.Minute)
	}()
	if err := <-run.served; err != nil {
		t.Fatal(err)
	}
	if run.requests.hasListener("listen") {
		t.Error("the listener is open, expected a refusal of new connections")
	}
	select {
	case <-finished:
		t.Error("finishRequests has returned before the end of the upload")
	default:
	}
	finishUpload()
	<-finished
}

func TestNodeThatRunsAgainKeepsItsListenerAndItsUploads(t *testing.T) {
	t.Parallel()
	frontend := NewFrontend()
	first := startTestRun(t, frontend, "first")
	finishRunningUpload := beginUpload(t, first.address, "first:ab")
	<-first.hasRequest
	first.stopServices()
	if err := <-first.served; err != nil {
		t.Fatal(err)
	}
	first.requests.endRun(true)
	finishWaitingUpload := beginUpload(t, first.address, "second:ab")
	startTestRun(t, frontend, "second")
	finishWaitingUpload()
	finishRunningUpload()
}

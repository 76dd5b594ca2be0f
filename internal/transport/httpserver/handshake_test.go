package httpserver

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/transport/rawsocket"
)

func TestOldestHandshakeWithAPeerIsAdmittedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newHandshakeQueue(cpu.NewQueue(), nil)
		departing, disconnect := context.WithCancel(t.Context())
		results := make([]error, 3)
		for index, ctx := range []context.Context{departing, t.Context(), t.Context()} {
			go func() { results[index] = queue.waitForAdmission(ctx, time.Now().Add(readHeaderTimeout)) }()
			synctest.Wait()
		}
		disconnect()
		synctest.Wait()
		queue.runStep()
		time.Sleep(readHeaderTimeout)
		synctest.Wait()
		for index, expected := range []error{context.Canceled, nil, context.DeadlineExceeded} {
			if !errors.Is(results[index], expected) {
				t.Errorf("handshake %d = %v, expected %v", index, results[index], expected)
			}
		}
		if actual := queue.countWaiters(); actual != 0 {
			t.Errorf("%d waiters remain", actual)
		}
	})
}

func TestAcceptsResumeAfterTheLastWaitingHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 3
		queue, isResumed := newHandshakeQueue(cpu.NewQueue(), nil), false
		queue.runStep() // Its signal must not end a later wait.
		for range waiterCount {
			queue.waiters.PushBack(make(chan struct{}))
		}
		go func() { queue.waitUntilEmpty(t.Context()); isResumed = true }()
		for stepCount := range waiterCount + 1 {
			if synctest.Wait(); isResumed != (stepCount == waiterCount) {
				t.Errorf("isResumed after %d steps for %d handshakes = %t", stepCount, waiterCount, isResumed)
			}
			queue.runStep()
		}
	})
}

func TestFullBacklogDropsSYNsUntilAnAccept(t *testing.T) {
	listener, err := rawsocket.ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dial := func(timeout time.Duration) error {
		socket, err := (&net.Dialer{Timeout: timeout}).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err == nil {
			t.Cleanup(func() { socket.Close() })
		}
		return err
	}
	const backlog = 4
	setBacklog(listener, backlog)
	for range backlog {
		if err := dial(10 * time.Second); err != nil {
			t.Fatal(err)
		}
	}
	for dialCount := backlog; dial(100*time.Millisecond) == nil; dialCount++ {
		if dialCount == 2*backlog {
			t.Fatalf("a backlog of %d took over %d connections", backlog, dialCount)
		}
	}
	for range backlog {
		if socket, err := listener.Accept(); err == nil {
			socket.Close()
		}
	}
	if err := dial(10 * time.Second); err != nil {
		t.Errorf("dial after the accepts: %v", err)
	}
}

func TestPlainRequestToTLSPortGetsTheCause(t *testing.T) {
	server := startServer(t, "https", func(http.ResponseWriter, *http.Request) { t.Error("the handler was called") })
	if actual := describeResponses(t, server.listener.Addr().String(), simpleRequest); !strings.Contains(actual, "expects HTTPS") {
		t.Errorf("response = %s", actual)
	}
}

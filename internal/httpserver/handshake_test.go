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

	"bitlark.example/bitlark/internal/idle"
	"bitlark.example/bitlark/internal/rawsocket"
)

func TestNewestHandshakeWithAPeerIsAdmittedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newHandshakeQueue(idle.NewQueue(), nil, nil)
		departing, disconnect := context.WithCancel(t.Context())
		results := make([]error, 3)
		for index, ctx := range []context.Context{t.Context(), t.Context(), departing} {
			go func() { results[index] = queue.waitForAdmission(ctx, time.Now().Add(readHeaderTimeout)) }()
			synctest.Wait()
		}
		disconnect()
		synctest.Wait()
		queue.admitNext()
		time.Sleep(readHeaderTimeout)
		synctest.Wait()
		for index, expected := range []error{context.DeadlineExceeded, nil, context.Canceled} {
			if !errors.Is(results[index], expected) {
				t.Errorf("handshake %d = %v, expected %v", index, results[index], expected)
			}
		}
		if actual := queue.countWaiters(); actual != 0 {
			t.Errorf("%d waiters remain", actual)
		}
	})
}

func TestSteadyArrivalsDoNotStarveTheOldestConnection(t *testing.T) {
	queue, oldest := newHandshakeQueue(idle.NewQueue(), nil, nil), new(connection)
	queue.addConnection(oldest)
	for startCount := 1; startCount <= oldestStartPeriod; startCount++ {
		expected := new(connection)
		if queue.addConnection(expected); startCount == oldestStartPeriod {
			expected = oldest
		}
		if actual := queue.takeAccepted(); actual != expected {
			t.Fatalf("start %d took the oldest connection: %v, expected %v", startCount, actual == oldest, expected == oldest)
		}
	}
}

func TestShortQueueStartsTheOldestConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, oldest := newHandshakeQueue(idle.NewQueue(), nil, nil), &connection{acceptedAt: time.Now()}
		queue.addConnection(oldest)
		time.Sleep(maxOrderedDelay)
		if queue.addConnection(&connection{acceptedAt: time.Now()}); queue.takeAccepted() != oldest {
			t.Errorf("the newest connection started before one that had waited for only %v", maxOrderedDelay)
		}
	})
}

func TestFullQueueDropsSYNsUntilItHasDrained(t *testing.T) {
	listener, err := rawsocket.ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	const dialCount = 8
	dialAll := func(timeout time.Duration) error {
		for range dialCount {
			socket, err := (&net.Dialer{Timeout: timeout}).DialContext(t.Context(), "tcp", listener.Addr().String())
			if err != nil {
				return err
			}
			t.Cleanup(func() { socket.Close() })
		}
		return nil
	}
	queue := newHandshakeQueue(idle.NewQueue(), listener, nil)
	queue.maxWaiterCount = fullBacklogDivisor
	for range queue.maxWaiterCount + 1 {
		queue.waiters.PushBack(make(chan struct{}))
	}
	if queue.runStep(); len(queue.stepped) > 0 || dialAll(100*time.Millisecond) == nil {
		t.Errorf("a full queue allowed an accept or %d connections, expected neither", dialCount)
	}
	for queue.countWaiters() > 0 {
		queue.runStep()
	}
	if err := dialAll(10 * time.Second); err != nil || len(queue.stepped) == 0 {
		t.Errorf("an empty queue allowed no accept, or a dial failed: %v", err)
	}
}

func TestPlainRequestToTLSPortGetsTheCause(t *testing.T) {
	server := startServer(t, "https", func(http.ResponseWriter, *http.Request) { t.Error("the handler was called") })
	if actual := describeResponses(t, server.listener.Addr().String(), simpleRequest); !strings.Contains(actual, "expects HTTPS") {
		t.Errorf("response = %s", actual)
	}
}

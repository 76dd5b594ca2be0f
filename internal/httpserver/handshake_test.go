package httpserver

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/idle"
)

func TestNewestHandshakeWithAPeerIsAdmittedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newHandshakeQueue(idle.NewQueue(), nil)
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
	queue, oldest := newHandshakeQueue(idle.NewQueue(), nil), new(connection)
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

func TestPlainRequestToTLSPortGetsTheCause(t *testing.T) {
	server := startServer(t, "https", func(http.ResponseWriter, *http.Request) { t.Error("the handler was called") })
	if actual := describeResponses(t, server.listener.Addr().String(), simpleRequest); !strings.Contains(actual, "expects HTTPS") {
		t.Errorf("response = %s", actual)
	}
}

package httpserver

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bitlark.example/bitlark/internal/idle"
	"bitlark.example/bitlark/internal/notify"
)

// oldestStartPeriod gives one start in so many to the oldest connection. Otherwise a short queue that
// never empties would starve it.
const oldestStartPeriod = 32

// acceptsPerStep connections are accepted for each step of a handshake. That is enough to find the newest
// of a burst. While handshakes get no CPU time, connections stay in the kernel's backlog, where they cost none.
const acceptsPerStep = 16

// handshakeQueue admits a TLS handshake only when a processor is idle, so at most GOMAXPROCS run
// at once and open connections come first. The newest is admitted first, because its client is the
// least likely to give up (journal/handshake-admission.md).
type handshakeQueue struct {
	cpuQueue                      *idle.Queue
	stepped                       chan struct{}
	admittedCount, abandonedCount prometheus.Counter

	mu sync.Mutex // Guards the fields below. The lists are oldest first.
	// accepted has each *connection that has no goroutine yet. It costs little more than its socket.
	accepted list.List
	// waiters has a chan struct{} for each connection whose ClientHello has been read.
	waiters    list.List
	startCount uint
}

func newHandshakeQueue(cpuQueue *idle.Queue, registerer prometheus.Registerer) *handshakeQueue {
	factory := promauto.With(registerer)
	outcomes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "bitlark_http_handshakes_total", Help: "TLS handshakes that were admitted, or abandoned before any cryptography.",
	}, []string{"outcome"})
	q := &handshakeQueue{
		cpuQueue:      cpuQueue,
		stepped:       make(chan struct{}, 1),
		admittedCount: outcomes.WithLabelValues("admitted"), abandonedCount: outcomes.WithLabelValues("abandoned"),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bitlark_http_waiting_handshakes", Help: "TLS handshakes that wait for an idle processor.",
	}, func() float64 { return float64(q.countWaiters()) })
	return q
}

func (q *handshakeQueue) countWaiters() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.accepted.Len() + q.waiters.Len()
}

// addConnection starts or closes c later.
func (q *handshakeQueue) addConnection(c *connection) {
	q.mu.Lock()
	q.accepted.PushBack(c)
	q.mu.Unlock()
	q.cpuQueue.SubmitTask(idle.ClassHandshake, q.runStep)
}

// waitForAdmission fails if ctx ends or deadline passes before the handshake may start.
func (q *handshakeQueue) waitForAdmission(ctx context.Context, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	admitted := make(chan struct{})
	q.mu.Lock()
	element := q.waiters.PushBack(admitted)
	q.mu.Unlock()
	q.cpuQueue.SubmitTask(idle.ClassHandshake, q.runStep)
	select {
	case <-admitted:
		q.admittedCount.Inc()
		return nil
	case <-ctx.Done():
	}
	q.mu.Lock()
	q.waiters.Remove(element)
	q.mu.Unlock()
	q.abandonedCount.Inc()
	return fmt.Errorf("wait for CPU time for a TLS handshake: %w", ctx.Err())
}

func (q *handshakeQueue) waitForStep(ctx context.Context) {
	q.cpuQueue.SubmitTask(idle.ClassHandshake, q.runStep)
	select {
	case <-q.stepped:
	case <-ctx.Done():
	}
}

// runStep is the task of idle.ClassHandshake.
func (q *handshakeQueue) runStep() {
	notify.SendSignal(q.stepped)
	q.closeAbandoned()
	if q.admitNext(); q.countWaiters() > 0 {
		q.cpuQueue.SubmitTask(idle.ClassHandshake, q.runStep)
	}
}

func (q *handshakeQueue) admitNext() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if newest := q.waiters.Back(); newest != nil {
		close(q.waiters.Remove(newest).(chan struct{}))
	} else if q.accepted.Len() > 0 {
		go q.takeAccepted().startConnection()
	}
}

// takeAccepted requires q.mu and an accepted connection.
func (q *handshakeQueue) takeAccepted() *connection {
	next := q.accepted.Back()
	if q.startCount++; q.startCount%oldestStartPeriod == 0 {
		next = q.accepted.Front()
	}
	return q.accepted.Remove(next).(*connection)
}

// closeAbandoned closes the oldest connections, while their peers have left or have waited too long.
func (q *handshakeQueue) closeAbandoned() {
	for {
		q.mu.Lock()
		oldest := q.accepted.Front()
		q.mu.Unlock()
		if oldest == nil {
			return
		}
		c := oldest.Value.(*connection)
		if time.Since(c.acceptedAt) < readHeaderTimeout && c.ctx.Err() == nil && !isDisconnected(c.socket) {
			return
		}
		q.mu.Lock()
		q.accepted.Remove(oldest)
		q.mu.Unlock()
		q.abandonedCount.Inc()
		c.Close()
	}
}

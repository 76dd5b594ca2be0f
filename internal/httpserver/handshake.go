package httpserver

import (
	"container/list"
	"context"
	"fmt"
	"math"
	"net"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bitlark.example/bitlark/internal/idle"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timeouts"
)

// journal/handshake-admission.md explains these values.
const (
	// The oldest connection starts first until it has waited for maxOrderedDelay. Its client has then begun to
	// try another node, so the newest does, except for one start in oldestStartPeriod.
	maxOrderedDelay   = timeouts.PathAllowance / 2
	oldestStartPeriod = 32
	// acceptsPerStep connections are accepted for each step of a handshake. While handshakes get no CPU
	// time, connections therefore stay in the kernel's backlog, where they cost none.
	acceptsPerStep = 16
	// While maxWaitersPerProcessor connections wait, no more are accepted, and the kernel's backlog shrinks to
	// one for each fullBacklogDivisor of them. A dropped SYN costs far less than a connection that is never served.
	maxWaitersPerProcessor = 512
	fullBacklogDivisor     = 8
)

// handshakeQueue admits a TLS handshake only when a processor is idle, so at most GOMAXPROCS run
// at once and open connections come first.
type handshakeQueue struct {
	cpuQueue                      *idle.Queue
	listener                      net.Listener
	maxWaiterCount                int
	isBacklogReduced              bool // Owned by runStep.
	stepped                       chan struct{}
	admittedCount, abandonedCount prometheus.Counter

	mu sync.Mutex // Guards the fields below. The lists are oldest first.
	// accepted has each *connection that has no goroutine yet. It costs little more than its socket.
	accepted list.List
	// waiters has a chan struct{} for each connection whose ClientHello has been read.
	waiters    list.List
	startCount uint
}

func newHandshakeQueue(cpuQueue *idle.Queue, listener net.Listener, registerer prometheus.Registerer) *handshakeQueue {
	factory := promauto.With(registerer)
	outcomes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "bitlark_http_handshakes_total", Help: "TLS handshakes that were admitted, or abandoned before any cryptography.",
	}, []string{"outcome"})
	q := &handshakeQueue{
		cpuQueue:       cpuQueue,
		listener:       listener,
		maxWaiterCount: maxWaitersPerProcessor * runtime.GOMAXPROCS(0),
		stepped:        make(chan struct{}, 1),
		admittedCount:  outcomes.WithLabelValues("admitted"), abandonedCount: outcomes.WithLabelValues("abandoned"),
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

// waitForStep returns after a step that leaves the queue below its limit, or when ctx ends.
func (q *handshakeQueue) waitForStep(ctx context.Context) {
	q.cpuQueue.SubmitTask(idle.ClassHandshake, q.runStep)
	select {
	case <-q.stepped:
	case <-ctx.Done():
	}
}

// runStep is the task of idle.ClassHandshake.
func (q *handshakeQueue) runStep() {
	q.closeAbandoned()
	q.admitNext()
	waiterCount := q.countWaiters()
	if waiterCount > 0 {
		q.cpuQueue.SubmitTask(idle.ClassHandshake, q.runStep)
	}
	if waiterCount < q.maxWaiterCount {
		notify.SendSignal(q.stepped)
	} else if !q.isBacklogReduced {
		q.isBacklogReduced = true
		q.setBacklog(q.maxWaiterCount / fullBacklogDivisor)
	}
	if q.isBacklogReduced && waiterCount < q.maxWaiterCount/2 {
		q.isBacklogReduced = false
		q.setBacklog(math.MaxInt32)
	}
}

// setBacklog sets the number of unaccepted connections at which the kernel drops SYNs, up to the
// system's limit. It has no effect on a listener that is closed or has no descriptor.
func (q *handshakeQueue) setBacklog(size int) {
	if withDescriptor, hasDescriptor := q.listener.(syscall.Conn); hasDescriptor {
		if raw, err := withDescriptor.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { _ = syscall.Listen(int(descriptor), size) })
		}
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
	next := q.accepted.Front()
	if q.startCount++; q.startCount%oldestStartPeriod != 0 && time.Since(next.Value.(*connection).acceptedAt) > maxOrderedDelay {
		next = q.accepted.Back()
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

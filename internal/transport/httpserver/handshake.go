package httpserver

import (
	"container/list"
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/notify"
)

// journal/handshake-admission.md explains these values.
const (
	// acceptsPerStep connections are accepted whenever no handshake waits.
	acceptsPerStep = 16
	// backlogPerProcessor connections wait in the kernel, which then drops SYNs. That costs far less than a
	// connection that is never served.
	backlogPerProcessor = 512
)

// handshakeQueue admits TLS handshakes in order of arrival, one for each turn of cpu.ClassHandshake. It holds
// only a few. The others stay in the kernel's backlog, where they cost no CPU time and do not expire.
type handshakeQueue struct {
	cpuQueue                      *cpu.Queue
	emptied                       chan struct{}
	admittedCount, abandonedCount prometheus.Counter

	mu sync.Mutex // Guards waiters.
	// waiters has a chan struct{} for each connection whose ClientHello has been read, the oldest first.
	waiters list.List
}

func newHandshakeQueue(cpuQueue *cpu.Queue, registerer prometheus.Registerer) *handshakeQueue {
	factory := promauto.With(registerer)
	outcomes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "bitlark_http_handshakes_total", Help: "TLS handshakes that were admitted, or abandoned before any cryptography.",
	}, []string{"outcome"})
	q := &handshakeQueue{
		cpuQueue: cpuQueue, emptied: make(chan struct{}, 1),
		admittedCount: outcomes.WithLabelValues("admitted"), abandonedCount: outcomes.WithLabelValues("abandoned"),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bitlark_http_waiting_handshakes", Help: "Accepted TLS handshakes that wait for CPU time.",
	}, func() float64 { return float64(q.countWaiters()) })
	return q
}

func (q *handshakeQueue) countWaiters() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiters.Len()
}

// waitForAdmission fails if ctx ends or deadline passes before the handshake may start.
func (q *handshakeQueue) waitForAdmission(ctx context.Context, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	admitted := make(chan struct{})
	q.mu.Lock()
	element := q.waiters.PushBack(admitted)
	q.mu.Unlock()
	q.cpuQueue.SubmitTask(cpu.ClassHandshake, q.runStep)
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

// waitUntilEmpty returns after a step that leaves no waiter, or when ctx ends.
func (q *handshakeQueue) waitUntilEmpty(ctx context.Context) {
	if len(q.emptied) > 0 {
		<-q.emptied
	}
	q.cpuQueue.SubmitTask(cpu.ClassHandshake, q.runStep)
	select {
	case <-q.emptied:
	case <-ctx.Done():
	}
}

// runStep is the task of cpu.ClassHandshake.
func (q *handshakeQueue) runStep() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if oldest := q.waiters.Front(); oldest != nil {
		close(q.waiters.Remove(oldest).(chan struct{}))
	}
	if q.waiters.Len() > 0 {
		q.cpuQueue.SubmitTask(cpu.ClassHandshake, q.runStep)
	} else {
		notify.SendSignal(q.emptied)
	}
}

// setBacklog sets the number of unaccepted connections at which the kernel drops SYNs, up to the
// system's limit. It has no effect on a listener that is closed or has no descriptor.
func setBacklog(listener net.Listener, size int) {
	if withDescriptor, hasDescriptor := listener.(syscall.Conn); hasDescriptor {
		if raw, err := withDescriptor.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { _ = syscall.Listen(int(descriptor), size) })
		}
	}
}

// growStack gives its goroutine the stack of a key exchange while that has few frames to copy. index must be 0.
//
//go:noinline
func growStack(index int) byte {
	var frame [20 << 10]byte
	return frame[index]
}

package httpserver

import (
	"sync"

	"bitlark.example/bitlark/internal/host/cpu"
)

// eventSet has the reasons for which a connection needs a worker.
type eventSet uint8

const (
	eventInput  eventSet = 1 << iota // The socket is readable.
	eventResume                      // The suspended request may continue.
	eventEnd                         // The connection's context has ended. This event is never cleared.
	eventFIN                         // It is never cleared either, and counts as eventInput.
)

// addLastingEvents returns the events that end a wait for e.
func (e eventSet) addLastingEvents() eventSet {
	if e == eventInput {
		return e | eventEnd | eventFIN
	}
	return e | eventEnd
}

// connectionEvents lets a connection wait without a goroutine.
type connectionEvents struct {
	fin finState

	mu      sync.Mutex
	pending eventSet
	awaited eventSet // Empty while a goroutine serves the connection.
}

// signalEvents never blocks.
func (c *connection) signalEvents(events eventSet) {
	c.events.mu.Lock()
	defer c.events.mu.Unlock()
	if c.events.pending |= events; c.events.awaited&events != 0 {
		c.events.awaited = 0
		c.server.workers.addConnection(c)
	}
}

// takeEvent clears event, and reports whether it or a lasting event was pending.
func (c *connection) takeEvent(event eventSet) bool {
	c.events.mu.Lock()
	defer c.events.mu.Unlock()
	wasPending := c.events.pending&event.addLastingEvents() != 0
	c.events.pending &^= event
	return wasPending
}

// parkConnection returns false if event or a lasting one is pending. Otherwise the caller must not use c
// again: a worker continues with it after one of them.
func (c *connection) parkConnection(event eventSet) bool {
	c.events.mu.Lock()
	defer c.events.mu.Unlock()
	if c.events.pending&event.addLastingEvents() == 0 {
		c.events.awaited = event.addLastingEvents()
	}
	return c.events.awaited != 0
}

// connectionQueue is a FIFO queue that is linked through connection.nextInQueue.
type connectionQueue struct {
	first, last *connection
	length      int
}

func (q *connectionQueue) appendConnection(c *connection) { q.appendQueue(connectionQueue{c, c, 1}) }

func (q *connectionQueue) appendQueue(tail connectionQueue) {
	if q.length == 0 {
		*q = tail
	} else if tail.length > 0 {
		q.last.nextInQueue, q.last, q.length = tail.first, tail.last, q.length+tail.length
	}
}

func (q *connectionQueue) takeConnection() *connection {
	c := q.first
	q.first, c.nextInQueue, q.length = c.nextInQueue, nil, q.length-1
	return c
}

// maxHeldResponses bounds the delay of a held response to that many short handlers, and one of any length.
const maxHeldResponses = 128

// workerQueue serves connections in the order of their events. One goroutine serves a whole batch, with
// a stack and buffers that stay in the CPU's caches. While a connection waits, one more goroutine is
// always runnable, so a handler that blocks delays no other (journal/delivery-cost.md).
type workerQueue struct {
	poller *poller

	mu    sync.Mutex // Guards the fields below, and connection.nextInQueue.
	ready connectionQueue
	// held has the connections whose responses wait while the next handlers also end with a short one.
	// Consecutive writes share the wake-ups that the kernel sends for their packets (journal/public-lookups.md).
	held              connectionQueue
	hasStartingWorker bool
	// idleCount workers wait for needed. A new goroutine would have to grow its stack.
	idleCount, maxIdleCount int
	needed                  sync.Cond
}

// newWorkerQueue returns a queue that the caller must close.
func newWorkerQueue() (q *workerQueue, err error) {
	q = &workerQueue{maxIdleCount: cpu.GetProcessorLimit()}
	q.needed.L = &q.mu
	q.poller, err = newPoller(q)
	return q, err
}

// Close ends each worker once it is idle.
func (q *workerQueue) Close() {
	q.poller.Close()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.idleCount, q.maxIdleCount = 0, 0
	q.needed.Broadcast()
}

func (q *workerQueue) addConnection(c *connection) {
	q.mu.Lock()
	q.ready.appendConnection(c)
	q.unlockAndStartWorker()
}

func (q *workerQueue) unlockAndStartWorker() {
	if q.ready.length+q.held.length == 0 || q.hasStartingWorker {
		q.mu.Unlock()
		return
	}
	hasIdleWorker := q.idleCount > 0
	q.hasStartingWorker, q.idleCount = true, max(q.idleCount-1, 0)
	q.mu.Unlock()
	if hasIdleWorker {
		q.needed.Signal()
	} else {
		go q.runWorker()
	}
}

// reserveStart makes the caller the starting worker, unless there is one.
func (q *workerQueue) reserveStart() (isReserved bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	isReserved, q.hasStartingWorker = !q.hasStartingWorker, true
	return isReserved
}

// growWorkerStack gives its goroutine the stack of a delivery while that has few frames to copy. In a
// failure, many handlers block, and each needs a new worker. index must be 0.
//
//go:noinline
func growWorkerStack(index int) byte {
	var frame [10 << 10]byte
	return frame[index]
}

func (q *workerQueue) runWorker() {
	growWorkerStack(0)
	reused := exchanges.Get().(*exchange)
	defer exchanges.Put(reused)
	for isNeeded := true; isNeeded; isNeeded = q.poller.waitForEvents() || q.waitUntilNeeded() {
		q.serveConnections(reused)
	}
}

// serveConnections is called by the starting worker. It returns when no connection waits.
func (q *workerQueue) serveConnections(reused *exchange) {
	q.mu.Lock()
	q.hasStartingWorker = false
	for holdsResponse := false; q.ready.length+q.held.length > 0; {
		if !holdsResponse || q.ready.length == 0 || q.held.length >= maxHeldResponses {
			q.held.appendQueue(q.ready)
			q.ready, q.held = q.held, connectionQueue{}
		}
		c := q.ready.takeConnection()
		q.unlockAndStartWorker()
		holdsResponse = c.serveRequests(reused)
		if q.mu.Lock(); holdsResponse {
			q.held.appendConnection(c)
		}
	}
	q.mu.Unlock()
}

// waitUntilNeeded returns false at once if enough workers are idle.
func (q *workerQueue) waitUntilNeeded() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.idleCount == q.maxIdleCount {
		return false
	}
	q.idleCount++
	q.needed.Wait()
	return true
}

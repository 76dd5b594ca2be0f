package httpserver

import (
	"runtime"
	"sync"
)

// eventSet has the reasons for which a connection needs a worker.
type eventSet uint8

const (
	eventInput  eventSet = 1 << iota // The socket is readable.
	eventResume                      // The suspended request may continue.
	eventEnd                         // The connection's context has ended. This event is never cleared.
)

// connectionEvents lets a connection wait without a goroutine.
type connectionEvents struct {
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

// takeEvent clears event, and reports whether it or eventEnd was pending.
func (c *connection) takeEvent(event eventSet) bool {
	c.events.mu.Lock()
	defer c.events.mu.Unlock()
	wasPending := c.events.pending&(event|eventEnd) != 0
	c.events.pending &^= event
	return wasPending
}

// parkConnection returns false if event or eventEnd is pending. Otherwise the caller must not use c
// again: a worker continues with it after one of them.
func (c *connection) parkConnection(event eventSet) bool {
	c.events.mu.Lock()
	defer c.events.mu.Unlock()
	if c.events.pending&(event|eventEnd) == 0 {
		c.events.awaited = event | eventEnd
	}
	return c.events.awaited != 0
}

// workerQueue serves connections in the order of their events. One goroutine serves a whole batch, with
// a stack and buffers that stay in the CPU's caches. While a connection waits, one more goroutine is
// always runnable, so a handler that blocks delays no other (journal/delivery-cost.md).
type workerQueue struct {
	poller *poller

	mu                sync.Mutex // Guards the fields below, and connection.nextInQueue.
	first, last       *connection
	hasStartingWorker bool
	// idleCount workers wait for needed. A new goroutine would have to grow its stack.
	idleCount, maxIdleCount int
	needed                  sync.Cond
}

// newWorkerQueue returns a queue that the caller must close.
func newWorkerQueue() (q *workerQueue, err error) {
	q = &workerQueue{maxIdleCount: runtime.GOMAXPROCS(0)}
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
	if q.first == nil {
		q.first = c
	} else {
		q.last.nextInQueue = c
	}
	q.last = c
	q.unlockAndStartWorker()
}

func (q *workerQueue) unlockAndStartWorker() {
	if q.first == nil || q.hasStartingWorker {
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

func (q *workerQueue) runWorker() {
	reused := exchanges.Get().(*exchange)
	defer exchanges.Put(reused)
	for isNeeded := true; isNeeded; isNeeded = q.poller.waitForEvents() || q.waitUntilNeeded() {
		q.mu.Lock()
		q.hasStartingWorker = false
		for c := q.first; c != nil; c = q.first {
			q.first, c.nextInQueue = c.nextInQueue, nil
			q.unlockAndStartWorker()
			c.serveRequests(reused)
			q.mu.Lock()
		}
		q.mu.Unlock()
	}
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

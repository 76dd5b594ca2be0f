package httpserver

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/transport/rawsocket"
)

// poller reports the input and the disconnects of all connections, so that none needs a goroutine to
// wait for them. It uses the leader/followers pattern: the leader waits for events, promotes the follower
// and serves them. Both wait in Go's poller, so the promotion wakes no thread (journal/delivery-cost.md).
type poller struct {
	workers     *workerQueue
	firstWorker sync.Once
	sockets     *rawsocket.Epoll
	// waiters contain sockets. Only that of the leader is armed, for one event.
	waiters []*rawsocket.Epoll

	mu          sync.Mutex // Guards the fields below.
	hasWorker   [2]bool    // By index in waiters.
	connections map[int32]*connection
	lastID      int32
}

// newPoller returns a poller that the caller must close.
func newPoller(workers *workerQueue) (*poller, error) {
	sockets, err := rawsocket.NewEpoll(false)
	if err != nil {
		return nil, err
	}
	p := &poller{workers: workers, sockets: sockets, connections: make(map[int32]*connection)}
	if err = cmp.Or(p.addWaiter(unix.EPOLLIN|unix.EPOLLONESHOT), p.addWaiter(0)); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *poller) addWaiter(events uint32) error {
	waiter, err := rawsocket.NewEpoll(true)
	if err != nil {
		return err
	}
	p.waiters = append(p.waiters, waiter)
	return waiter.SetNestedEvents(unix.EPOLL_CTL_ADD, p.sockets, events)
}

// Close ends each waitForEvents.
func (p *poller) Close() {
	for _, waiter := range p.waiters {
		waiter.Close()
	}
	p.sockets.Close()
}

// watchDisconnect adds c, until removeConnection. It fails for a connection without a descriptor.
func (p *poller) watchDisconnect(c *connection) error {
	p.mu.Lock()
	for p.lastID++; p.lastID == 0 || p.connections[p.lastID] != nil; p.lastID++ { // IDs wrap around.
	}
	c.pollerID = p.lastID
	p.connections[c.pollerID] = c
	p.mu.Unlock()
	err := p.setEvents(c, unix.EPOLL_CTL_ADD, unix.EPOLLRDHUP)
	if c.events.fin.isWatched = err == nil; err == nil { // Until then no goroutine waits for I/O, which would stop virtual time.
		p.firstWorker.Do(func() { go p.workers.runWorker() })
	}
	return err
}

// watchInput starts or stops the reports of input, including any that has already arrived.
func (p *poller) watchInput(c *connection, isWatched bool) error {
	if isWatched {
		return p.setEvents(c, unix.EPOLL_CTL_MOD, unix.EPOLLRDHUP|unix.EPOLLIN)
	}
	return p.setEvents(c, unix.EPOLL_CTL_MOD, unix.EPOLLRDHUP)
}

func (p *poller) setEvents(c *connection, operation int, events uint32) error {
	rawSocket, err := getRawSocket(c.socket)
	if err != nil {
		return err
	}
	socketErr := rawSocket.Control(func(descriptor uintptr) { err = p.sockets.SetEvents(operation, descriptor, events, c.pollerID) })
	return cmp.Or(socketErr, err)
}

func (p *poller) removeConnection(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.connections, c.pollerID)
}

// waitForEvents returns true once the calling worker must serve the queue. It returns false if there are
// a leader and a follower already, or if p is closed.
func (p *poller) waitForEvents() bool {
	p.mu.Lock()
	index := slices.Index(p.hasWorker[:], false)
	if index >= 0 {
		p.hasWorker[index] = true
	}
	p.mu.Unlock()
	return index >= 0 && p.waiters[index].WatchUntil(func() bool { return p.leadOnce(index) })
}

// leadOnce dispatches the pending events, and reports whether the worker of waiters[index] has promoted the follower.
func (p *poller) leadOnce(index int) (hasPromoted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if hasPromoted = p.hasWorker[1-index] && p.workers.reserveStart(); hasPromoted {
		p.hasWorker[index], index = false, 1-index
	}
	p.sockets.DrainEvents(p.dispatchEvents)
	_ = p.waiters[index].SetNestedEvents(unix.EPOLL_CTL_MOD, p.sockets, unix.EPOLLIN|unix.EPOLLONESHOT) // It fails only after Close.
	return hasPromoted
}

// dispatchEvents requires p.mu.
func (p *poller) dispatchEvents(events []unix.EpollEvent) {
	for _, reported := range events {
		if c := p.connections[reported.Fd]; c != nil && reported.Events == unix.EPOLLIN {
			c.signalEvents(eventInput)
		} else if c != nil && reported.Events&(unix.EPOLLHUP|unix.EPOLLERR) == 0 {
			c.handleFIN()
		} else if c != nil {
			c.cancelConnection()
		}
	}
}

func getRawSocket(socket net.Conn) (syscall.RawConn, error) {
	if withDescriptor, hasDescriptor := rawsocket.UnwrapConn(socket).(syscall.Conn); hasDescriptor {
		return withDescriptor.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// isDisconnected and isReset are false if they cannot tell. The former includes a half-close.
func isDisconnected(socket net.Conn) bool { return hasEvent(socket, unix.POLLRDHUP) }
func isReset(socket net.Conn) bool        { return hasEvent(socket, 0) }

// hasEvent is also true after a hang-up or an error.
func hasEvent(socket net.Conn, events int16) bool {
	isReady := false
	if rawSocket, err := getRawSocket(socket); err == nil {
		_ = rawSocket.Control(func(descriptor uintptr) {
			isReady = rawsocket.HasEvent(descriptor, events)
		})
	}
	return isReady
}

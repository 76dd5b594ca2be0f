package httpserver

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/rawsocket"
)

// poller reports the input and the disconnects of all connections, so that none needs a goroutine to wait for them.
type poller struct {
	epoll *rawsocket.Epoll
	used  chan struct{} // Signaled by each added connection.

	mu          sync.Mutex // Guards the fields below.
	connections map[int32]*connection
	lastID      int32
}

func newPoller() (*poller, error) {
	epoll, err := rawsocket.NewEpoll(true)
	if err != nil {
		return nil, err
	}
	return &poller{epoll: epoll, used: make(chan struct{}, 1), connections: make(map[int32]*connection)}, nil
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
	if err == nil {
		notify.SendSignal(p.used)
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
	socketErr := rawSocket.Control(func(descriptor uintptr) { err = p.epoll.SetEvents(operation, descriptor, events, c.pollerID) })
	return cmp.Or(socketErr, err)
}

func (p *poller) removeConnection(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.connections, c.pollerID)
}

// reportEvents runs until ctx ends, and then releases the poller.
func (p *poller) reportEvents(ctx context.Context) {
	context.AfterFunc(ctx, p.epoll.Close)
	select {
	case <-ctx.Done():
	case <-p.used: // Until then the goroutine does not wait for I/O, which would stop virtual time.
	}
	p.epoll.WatchEvents(p.dispatchEvents)
}

func (p *poller) dispatchEvents(events []unix.EpollEvent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, reported := range events {
		if c := p.connections[reported.Fd]; c != nil && reported.Events == unix.EPOLLIN {
			c.signalEvents(eventInput)
		} else if c != nil {
			c.cancelConnection()
		}
	}
}

func getRawSocket(socket net.Conn) (syscall.RawConn, error) {
	if wrapper, isWrapper := socket.(interface{ NetConn() net.Conn }); isWrapper {
		socket = wrapper.NetConn()
	}
	if withDescriptor, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		return withDescriptor.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// isDisconnected is false if it cannot tell.
func isDisconnected(socket net.Conn) bool {
	eventCount := 0
	if rawSocket, err := getRawSocket(socket); err == nil {
		_ = rawSocket.Control(func(descriptor uintptr) {
			eventCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		})
	}
	return eventCount > 0
}

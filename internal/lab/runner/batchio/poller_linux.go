package batchio

import (
	"cmp"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/transport/rawsocket"
)

// Poller wakes the readers of its connections. Each connection is in one of two epoll instances.
type Poller struct {
	// Go's poller watches immediate. batched is read at each interval.
	immediate, batched *rawsocket.Epoll
	interval           time.Duration
	closed             chan struct{}
	loops              sync.WaitGroup

	mu          sync.Mutex
	connections map[int32]*connection // By descriptor.
}

// StartPoller returns a Poller that delays a batched read by one to two times interval, which may be 0.
func StartPoller(interval time.Duration) (*Poller, error) {
	immediate, err := rawsocket.NewEpoll(true)
	if err != nil {
		return nil, err
	}
	p := &Poller{immediate: immediate, batched: immediate, interval: interval, closed: make(chan struct{}), connections: make(map[int32]*connection)}
	if interval > 0 {
		if p.batched, err = rawsocket.NewEpoll(false); err != nil {
			immediate.Close()
			return nil, err
		}
		p.loops.Go(p.runBatches)
	}
	p.loops.Go(func() {
		immediate.WatchEvents(func(events []unix.EpollEvent) { p.visitReadable(events, (*connection).wakeReader) })
	})
	return p, nil
}

// Close stops the Poller. No connection may be read or dialed afterwards.
func (p *Poller) Close() {
	close(p.closed)
	p.immediate.Close()
	p.loops.Wait()
	p.batched.Close()
}

// runBatches holds each readable connection for one more interval. See connection.TakeHoldTime.
func (p *Poller) runBatches() {
	var held, released []*connection
	holdConnection := func(readable *connection) {
		readable.wasHeld.Store(false) // A read would now also get newer data.
		held = append(held, readable)
	}
	for timer := time.NewTimer(p.interval); ; {
		select {
		case <-timer.C:
		case <-p.closed:
			return
		}
		held, released = released[:0], held
		for _, readable := range released {
			readable.wasHeld.Store(true)
		}
		p.batched.DrainEvents(func(events []unix.EpollEvent) { p.visitReadable(events, holdConnection) })
		timer.Reset(p.interval)
		for _, readable := range released {
			readable.wakeReader()
		}
	}
}

func (p *Poller) visitReadable(events []unix.EpollEvent, visit func(*connection)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range events {
		if ready := p.connections[event.Fd]; ready != nil {
			if event.Events != unix.EPOLLIN {
				ready.hasEnded.Store(true)
			}
			visit(ready)
		}
	}
}

// adoptSocket takes the socket out of Go's poller, which would wake a thread for each packet.
func (p *Poller) adoptSocket(socket *net.TCPConn, isBatched *atomic.Bool) (net.Conn, error) {
	defer socket.Close()
	adopted := &connection{
		poller: p, isBatched: isBatched, localAddress: socket.LocalAddr(), remoteAddress: socket.RemoteAddr(),
		changed: make(chan struct{}, 1), isDrained: true,
	}
	raw, _ := socket.SyscallConn() // It fails only for a nil socket.
	var duplicateErr error
	err := raw.Control(func(descriptor uintptr) {
		adopted.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := cmp.Or(err, duplicateErr); err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.connections[int32(adopted.descriptor)] = adopted
	return adopted, nil
}

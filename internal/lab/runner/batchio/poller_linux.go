package batchio

import (
	"cmp"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/rawsocket"
)

// Poller wakes the readers of its connections. Each connection is in one of two epoll instances.
type Poller struct {
	// Go's poller watches immediate. batched is read at each interval.
	immediate, batched *rawsocket.Epoll
	closed             chan struct{}
	loops              sync.WaitGroup

	mu          sync.Mutex
	connections map[int32]*connection // By descriptor.
}

// StartPoller returns a Poller that delays a batched read by at most interval, which may be 0.
func StartPoller(interval time.Duration) (*Poller, error) {
	immediate, err := rawsocket.NewEpoll(true)
	if err != nil {
		return nil, err
	}
	p := &Poller{immediate: immediate, batched: immediate, closed: make(chan struct{}), connections: make(map[int32]*connection)}
	if interval > 0 {
		if p.batched, err = rawsocket.NewEpoll(false); err != nil {
			immediate.Close()
			return nil, err
		}
		p.loops.Go(func() {
			for ticks := time.Tick(interval); ; p.batched.DrainEvents(p.wakeReaders) {
				select {
				case <-ticks:
				case <-p.closed:
					return
				}
			}
		})
	}
	p.loops.Go(func() { immediate.WatchEvents(p.wakeReaders) })
	return p, nil
}

// Close stops the Poller. No connection may be read or dialed afterwards.
func (p *Poller) Close() {
	close(p.closed)
	p.immediate.Close()
	p.loops.Wait()
	p.batched.Close()
}

func (p *Poller) wakeReaders(events []unix.EpollEvent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range events {
		if ready := p.connections[event.Fd]; ready != nil {
			if event.Events != unix.EPOLLIN {
				ready.hasEnded.Store(true)
			}
			ready.wakeReader()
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

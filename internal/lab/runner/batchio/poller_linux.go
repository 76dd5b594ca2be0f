package batchio

import (
	"cmp"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller wakes the readers of its connections. Each connection is in one of two epoll instances.
type Poller struct {
	// Go's poller watches immediate. batched is read at each interval.
	immediate, batched *epoll
	closed             chan struct{}
	loops              sync.WaitGroup

	mu          sync.Mutex
	connections map[int32]*connection // By descriptor.
}

type epoll struct {
	descriptor int
	file       *os.File
	events     [256]unix.EpollEvent
}

// newEpoll returns an instance that Go's poller watches if isWatched is true.
func newEpoll(isWatched bool) (*epoll, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(descriptor, isWatched) // It fails only for an invalid descriptor.
	return &epoll{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "epoll")}, nil
}

// StartPoller returns a Poller that delays a batched read by at most interval, which may be 0.
func StartPoller(interval time.Duration) (*Poller, error) {
	immediate, err := newEpoll(true)
	if err != nil {
		return nil, err
	}
	p := &Poller{immediate: immediate, batched: immediate, closed: make(chan struct{}), connections: make(map[int32]*connection)}
	if interval > 0 {
		if p.batched, err = newEpoll(false); err != nil {
			immediate.file.Close()
			return nil, err
		}
		p.loops.Go(func() {
			for ticks := time.Tick(interval); ; p.wakeReaders(p.batched) {
				select {
				case <-ticks:
				case <-p.closed:
					return
				}
			}
		})
	}
	watched, _ := immediate.file.SyscallConn() // It fails only for a nil file.
	p.loops.Go(func() {
		_ = watched.Read(func(uintptr) bool { // It ends with an error at Close.
			p.wakeReaders(immediate)
			return false
		})
	})
	return p, nil
}

// Close stops the Poller. No connection may be read or dialed afterwards.
func (p *Poller) Close() {
	close(p.closed)
	p.immediate.file.Close()
	p.loops.Wait()
	p.batched.file.Close()
}

func (p *Poller) wakeReaders(instance *epoll) {
	for {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(instance.descriptor),
			uintptr(unsafe.Pointer(&instance.events[0])), uintptr(len(instance.events)), 0, 0, 0)
		if errno != 0 { // A call that does not wait fails only for invalid arguments.
			panic(os.NewSyscallError("epoll_pwait", errno))
		}
		p.mu.Lock()
		for _, event := range instance.events[:count] {
			if ready := p.connections[event.Fd]; ready != nil {
				if event.Events != unix.EPOLLIN {
					ready.hasEnded.Store(true)
				}
				ready.wakeReader()
			}
		}
		p.mu.Unlock()
		if int(count) < len(instance.events) {
			return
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

package node

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// socketListener is a listener of the kernel.
type socketListener interface {
	net.Listener
	syscall.Conn
	SetDeadline(time.Time) error
}

// borrowedListener is one run's use of a listener. Its Close leaves the socket open, so new connections wait in the backlog.
type borrowedListener struct {
	socketListener
	closeOnce sync.Once
	isClosed  atomic.Bool
	accepting sync.Mutex
}

func (l *borrowedListener) Accept() (net.Conn, error) {
	l.accepting.Lock()
	defer l.accepting.Unlock()
	if l.isClosed.Load() {
		return nil, net.ErrClosed
	}
	connection, err := l.socketListener.Accept()
	if err != nil && l.isClosed.Load() {
		return nil, net.ErrClosed
	}
	return connection, err
}

// Close interrupts Accept by a deadline, which it then removes. Both calls fail only for a closed socket.
func (l *borrowedListener) Close() error {
	l.closeOnce.Do(func() {
		l.isClosed.Store(true)
		_ = l.SetDeadline(time.Now())
		l.accepting.Lock()
		defer l.accepting.Unlock()
		_ = l.SetDeadline(time.Time{})
	})
	return nil
}

package httpserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/notify"
)

// disconnectWatcher detects that a peer has closed its connection, without a read and without a
// goroutine for each connection. Arriving data does not wake it.
type disconnectWatcher struct {
	epoll    *os.File
	rawEpoll syscall.RawConn
	used     chan struct{} // Signaled by each watched socket.

	mu      sync.Mutex // Guards the fields below.
	cancels map[int32]context.CancelFunc
	lastID  int32
}

func newDisconnectWatcher() (*disconnectWatcher, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	_ = unix.SetNonblock(descriptor, true) // It fails only for an invalid descriptor.
	epoll := os.NewFile(uintptr(descriptor), "disconnects")
	rawEpoll, _ := epoll.SyscallConn() // It fails only for a nil file.
	return &disconnectWatcher{epoll: epoll, rawEpoll: rawEpoll, used: make(chan struct{}, 1), cancels: make(map[int32]context.CancelFunc)}, nil
}

// watchSocket calls cancel when the peer of socket disconnects. The caller calls unwatch when it
// closes socket. It fails for a connection without a descriptor.
func (w *disconnectWatcher) watchSocket(socket net.Conn, cancel context.CancelFunc) (unwatch func(), err error) {
	rawSocket, err := getRawSocket(socket)
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	for w.lastID++; w.cancels[w.lastID] != nil; w.lastID++ { // IDs wrap around.
	}
	id := w.lastID
	w.cancels[id] = cancel
	w.mu.Unlock()
	var socketErr error
	epollErr := w.rawEpoll.Control(func(epoll uintptr) {
		socketErr = rawSocket.Control(func(descriptor uintptr) {
			err = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, int(descriptor), &unix.EpollEvent{Events: unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: id})
		})
	})
	if err = cmp.Or(epollErr, socketErr, err); err != nil {
		w.takeCancel(id)
		return nil, err
	}
	notify.SendSignal(w.used)
	return func() { w.takeCancel(id) }, nil
}

func (w *disconnectWatcher) takeCancel(id int32) context.CancelFunc {
	w.mu.Lock()
	defer w.mu.Unlock()
	cancel := w.cancels[id]
	delete(w.cancels, id)
	return cancel
}

// reportDisconnects runs until ctx ends, and then releases the watcher.
func (w *disconnectWatcher) reportDisconnects(ctx context.Context) {
	context.AfterFunc(ctx, func() { w.epoll.Close() })
	select {
	case <-ctx.Done():
	case <-w.used: // Until then the goroutine does not wait for I/O, which would stop virtual time.
	}
	events := make([]unix.EpollEvent, 256)
	// Read fails only once the file is closed.
	_ = w.rawEpoll.Read(func(epoll uintptr) (isDone bool) {
		for {
			eventCount, err := unix.EpollWait(int(epoll), events, 0)
			for _, event := range events[:max(eventCount, 0)] {
				if cancel := w.takeCancel(event.Fd); cancel != nil {
					cancel()
				}
			}
			if eventCount < len(events) && !errors.Is(err, unix.EINTR) {
				return false
			}
		}
	})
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

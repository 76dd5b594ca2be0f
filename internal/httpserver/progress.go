package httpserver

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"
)

// progressInterval is the period at which a slow body is observed.
const progressInterval = 200 * time.Millisecond

// tcpSocket is the part of *net.TCPConn that a progressWatch needs.
type tcpSocket interface {
	syscall.Conn
	SetLinger(seconds int) error
	Close() error
}

// progressWatch follows the newest watched response of one connection.
type progressWatch struct {
	socket tcpSocket

	mu          sync.Mutex // Guards the fields below.
	timer       *time.Timer
	startOffset uint64
	size        int
	observe     func(receivedBytes int) (resetsConnection bool)
}

type progressWatchKey struct{}

func attachProgressWatch(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, isTLS := connection.(*tlsConn); isTLS {
		connection = encrypted.transport.Conn
	}
	if socket, isTCP := connection.(tcpSocket); isTCP {
		return context.WithValue(ctx, progressWatchKey{}, &progressWatch{socket: socket})
	}
	return ctx
}

// WatchProgress follows a response of size bytes that is about to be written for the request with
// ctx, also after its handler has returned. From delay on it calls observe periodically, on another
// goroutine, while the kernel holds bytes of it that the peer has not acknowledged. It does
// nothing where the kernel cannot tell.
func WatchProgress(ctx context.Context, size int, delay time.Duration, observe func(receivedBytes int) (resetsConnection bool)) {
	watch, found := ctx.Value(progressWatchKey{}).(*progressWatch)
	if !found {
		return
	}
	startOffset, _, err := readSendProgress(watch.socket)
	if err != nil {
		return
	}
	watch.mu.Lock()
	defer watch.mu.Unlock()
	watch.startOffset, watch.size, watch.observe = startOffset, size, observe
	if watch.timer == nil {
		watch.timer = time.AfterFunc(delay, watch.checkProgress)
	} else {
		watch.timer.Reset(delay)
	}
}

// checkProgress ends the watch once the response has arrived or the socket is closed.
func (w *progressWatch) checkProgress() {
	w.mu.Lock()
	defer w.mu.Unlock()
	offset, hasBacklog, err := readSendProgress(w.socket)
	receivedBytes := int(min(offset-w.startOffset, uint64(w.size)))
	switch {
	case err != nil || receivedBytes == w.size:
	case hasBacklog && w.observe(receivedBytes):
		_ = w.socket.SetLinger(0) // Discards the backlog. An error means that the socket is closed.
		_ = w.socket.Close()
	default:
		w.timer.Reset(progressInterval)
	}
}

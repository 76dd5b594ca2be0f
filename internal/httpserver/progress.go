package httpserver

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// progressInterval is the period at which a slow body is observed.
	progressInterval = 200 * time.Millisecond
	// maxBufferedWindows bounds what a slow peer takes early, in multiples of its advertised window.
	maxBufferedWindows = 4
	// initialWindowBytes is Linux's window for an empty default buffer. A smaller one may be outdated,
	// because a peer that has drained its buffer need not say so.
	initialWindowBytes = 64 << 10
)

// sendProgress is the kernel's view of the sending side of a connection.
type sendProgress struct {
	acknowledgedBytes uint64
	// windowBytes is the peer's receive window, or 0 before Linux 5.4.
	windowBytes int
	// hasBacklog is true if bytes are unsent or unacknowledged.
	hasBacklog bool
}

// exceedsReceiveBuffer is false if the peer might acknowledge size bytes without reading them.
func (p sendProgress) exceedsReceiveBuffer(size int) bool {
	return p.windowBytes > 0 && size > max(p.windowBytes, initialWindowBytes)*maxBufferedWindows
}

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
// goroutine, while the kernel holds bytes of it that the peer has not acknowledged. It reports
// whether a slow peer would cause such calls: not if the kernel cannot tell, or if the response may
// fit the peer's receive buffer.
func WatchProgress(ctx context.Context, size int, delay time.Duration, observe func(receivedBytes int) (resetsConnection bool)) (isVisible bool) {
	watch, found := ctx.Value(progressWatchKey{}).(*progressWatch)
	if !found {
		return false
	}
	progress, err := readSendProgress(watch.socket)
	if err != nil {
		return false
	}
	watch.mu.Lock()
	defer watch.mu.Unlock()
	watch.startOffset, watch.size, watch.observe = progress.acknowledgedBytes, size, observe
	if watch.timer == nil {
		watch.timer = time.AfterFunc(delay, watch.checkProgress)
	} else {
		watch.timer.Reset(delay)
	}
	return progress.exceedsReceiveBuffer(size)
}

// checkProgress ends the watch once the response has arrived or the socket is closed.
func (w *progressWatch) checkProgress() {
	w.mu.Lock()
	defer w.mu.Unlock()
	progress, err := readSendProgress(w.socket)
	receivedBytes := int(min(progress.acknowledgedBytes-w.startOffset, uint64(w.size)))
	switch {
	case err != nil || receivedBytes == w.size:
	case progress.hasBacklog && w.observe(receivedBytes):
		_ = w.socket.SetLinger(0) // Discards the backlog. An error means that the socket is closed.
		_ = w.socket.Close()
	default:
		w.timer.Reset(progressInterval)
	}
}

package httpserver

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"
)

// sender is the sending side of a connection: a TCP socket, or an emulation of one.
type sender interface {
	// ReadSendProgress returns the bytes that the peer's host has acknowledged, the written bytes
	// that it has not, and the cumulative time in which there were such bytes.
	ReadSendProgress() (acknowledgedBytes uint64, pendingBytes int, busyTime time.Duration, err error)
	// ResetConnection discards the pending bytes and closes the connection.
	ResetConnection()
}

// tcpSocket is the part of *net.TCPConn that a tcpSender needs.
type tcpSocket interface {
	syscall.Conn
	SetLinger(seconds int) error
	Close() error
}

type tcpSender struct{ tcpSocket }

// ResetConnection ignores errors: they mean that the socket is closed.
func (s tcpSender) ResetConnection() {
	_ = s.SetLinger(0)
	_ = s.Close()
}

// BodyObserver receives the measurement of a watched body.
type BodyObserver interface {
	// RecordTransfer is called at most once, on any goroutine: before the connection's next request is
	// handled, at its end, or at the deadline. transferTime excludes the time in which nothing was in flight.
	RecordTransfer(receivedBytes int, transferTime time.Duration, isReset bool)
}

// bodyWatch follows the watched body of one connection.
type bodyWatch struct {
	sender     sender // nil if the socket has no view of its progress.
	connection *connection

	mu            sync.Mutex // Guards the fields below.
	timer         *time.Timer
	deadline      time.Time // Zero without a body.
	size          int
	observer      BodyObserver
	startOffset   uint64
	startBusyTime time.Duration
}

func getSender(socket net.Conn) sender {
	switch socket := socket.(type) {
	case sender:
		return socket
	case tcpSocket:
		return tcpSender{socket}
	}
	return nil
}

// WatchBody follows a body of size bytes that is about to be written for the request with ctx, also
// after its handler has returned. At deadline it resets the connection if the peer's host has not
// acknowledged what was written. observer may be nil, which saves the system calls of a measurement.
func WatchBody(ctx context.Context, size int, deadline time.Time, observer BodyObserver) {
	c := getConnection(ctx)
	if c == nil || c.bodyWatch.sender == nil {
		return
	}
	w := &c.bodyWatch
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.size, w.deadline, w.observer = size, deadline, observer; observer != nil {
		w.startOffset, _, w.startBusyTime, _ = w.sender.ReadSendProgress() // After an error, the final read fails too.
	}
	if w.timer == nil {
		w.timer = time.AfterFunc(time.Until(deadline), w.enforceDeadline)
	} else {
		w.timer.Reset(time.Until(deadline))
	}
}

// getPendingDeadline returns the deadline of a body that is in flight, or the zero Time.
func (w *bodyWatch) getPendingDeadline() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.deadline.IsZero() {
		// A closed socket reports no bytes.
		if _, pendingBytes, _, _ := w.sender.ReadSendProgress(); pendingBytes > 0 {
			return w.deadline
		}
	}
	return time.Time{}
}

// finishBody ends the watch at the connection's next request, or at its end.
func (w *bodyWatch) finishBody() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.deadline.IsZero() {
		w.timer.Stop()
		w.endWatch(false)
	}
}

func (w *bodyWatch) enforceDeadline() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.deadline.IsZero() && !time.Now().Before(w.deadline) { // Otherwise the timer was that of an earlier body.
		w.endWatch(true)
	}
}

// endWatch requires w.mu.
func (w *bodyWatch) endWatch(isAtDeadline bool) {
	observer := w.observer
	if w.deadline, w.observer = (time.Time{}), nil; observer == nil && !isAtDeadline {
		return
	}
	offset, pendingBytes, busyTime, err := w.sender.ReadSendProgress()
	if err != nil {
		return
	}
	receivedBytes, isReset := w.size, isAtDeadline && pendingBytes > 0
	if isReset {
		defer w.connection.cancelConnection()
		defer w.sender.ResetConnection() // The client's next request must find the measurement.
	}
	if pendingBytes > 0 {
		// The first bound includes the headers, and the second what has not been written yet.
		receivedBytes = max(min(int(offset-w.startOffset), w.size-pendingBytes), 0)
	}
	if observer != nil {
		observer.RecordTransfer(receivedBytes, busyTime-w.startBusyTime, isReset)
	}
}

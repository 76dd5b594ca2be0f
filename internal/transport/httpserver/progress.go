package httpserver

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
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
	// RecordTransfer is called on any goroutine: before the connection's next request is handled, at its end, and
	// before a reset. It is also called in advance, once a reset is probable or at most
	// timeouts.ResumeAllowance away. transferTime excludes the time in which nothing was in flight.
	RecordTransfer(receivedBytes int, transferTime time.Duration, isIncomplete bool)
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
	endOffset     uint64 // 0 until the connection closes. A FIN and a TLS alert follow it.
	startBusyTime time.Duration
	forecast      bodyForecast
	// isStartMarked is true from MarkBodyStart until the connection's next request.
	isStartMarked bool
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
// acknowledged what was written. With an observer it does so as soon as the measured rate rules out the
// deadline. A nil observer saves the system calls of the measurements.
func WatchBody(ctx context.Context, size int, deadline time.Time, observer BodyObserver) {
	c := getConnection(ctx)
	if c == nil || c.bodyWatch.sender == nil {
		return
	}
	w := &c.bodyWatch
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.size, w.deadline, w.observer, w.forecast = size, deadline, observer, (bodyForecast{}); observer != nil && !w.isStartMarked {
		w.startOffset, _, w.startBusyTime, _ = w.sender.ReadSendProgress() // After an error, the final read fails too.
	}
	timeout := time.Until(deadline)
	if observer != nil {
		timeout = min(timeout-timeouts.ResumeAllowance, firstSampleDelay)
	}
	if w.timer == nil {
		w.timer = time.AfterFunc(timeout, w.enforceDeadline)
	} else {
		w.timer.Reset(timeout)
	}
}

// MarkBodyStart precedes a body whose size and deadline are not known yet. The measurement of its WatchBody starts here.
func MarkBodyStart(ctx context.Context) {
	if c := getConnection(ctx); c != nil && c.bodyWatch.sender != nil {
		w := &c.bodyWatch
		w.mu.Lock()
		defer w.mu.Unlock()
		w.startOffset, _, w.startBusyTime, _ = w.sender.ReadSendProgress() // After an error, the final read fails too.
		w.isStartMarked = true
	}
}

// markEnd follows the last response of the connection. It returns the deadline of a body that is in flight, or the zero Time.
func (w *bodyWatch) markEnd() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.deadline.IsZero() {
		// A closed socket reports no bytes.
		if offset, pendingBytes, _, _ := w.sender.ReadSendProgress(); pendingBytes > 0 {
			w.endOffset = offset + uint64(pendingBytes)
			return w.deadline
		}
	}
	return time.Time{}
}

// finishBody ends the watch at the connection's next request, or at its end.
func (w *bodyWatch) finishBody() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.isStartMarked = false; !w.deadline.IsZero() {
		w.timer.Stop()
		if w.deadline = (time.Time{}); w.observer != nil {
			w.reportProgress(w.measureBody())
		}
		w.observer = nil
	}
}

func (w *bodyWatch) enforceDeadline() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.deadline.IsZero() {
		return
	}
	progress, isMeasured := w.measureBody()
	remainingTime := time.Until(w.deadline)
	if w.observer != nil {
		w.forecast.addSample(progress, w.size, remainingTime)
	}
	if remainingTime <= timeouts.ResumeAllowance || w.forecast.lateCount > 0 {
		w.reportProgress(progress, isMeasured)
	}
	if remainingTime > 0 && !w.forecast.isLost() {
		if remainingTime > timeouts.ResumeAllowance {
			remainingTime = min(remainingTime-timeouts.ResumeAllowance, sampleInterval)
		}
		w.timer.Reset(remainingTime)
	} else if w.deadline, w.observer = (time.Time{}), nil; progress.isIncomplete {
		w.sender.ResetConnection()
		w.connection.cancelConnection()
	}
}

// reportProgress and measureBody require w.mu.
func (w *bodyWatch) reportProgress(progress bodyProgress, isMeasured bool) {
	if isMeasured && w.observer != nil {
		w.observer.RecordTransfer(progress.receivedBytes, progress.transferTime, progress.isIncomplete)
	}
}

func (w *bodyWatch) measureBody() (progress bodyProgress, isMeasured bool) {
	offset, pendingBytes, busyTime, err := w.sender.ReadSendProgress()
	if err != nil {
		return progress, false
	}
	if w.endOffset > 0 {
		pendingBytes = min(pendingBytes, int(w.endOffset-min(offset, w.endOffset)))
	}
	receivedBytes := w.size
	if pendingBytes > 0 {
		// The first bound includes the headers, and the second what has not been written yet.
		receivedBytes = max(min(int(offset-w.startOffset), w.size-pendingBytes), 0)
	}
	return bodyProgress{receivedBytes, busyTime - w.startBusyTime, pendingBytes > 0}, true
}

package client

import (
	"context"
	"io"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// watchdog cancels a request with ErrStalled when no byte of its response arrives for timeout, or
// at abortAt. As an io.Reader it reads body, counts each read as progress, and measures the link.
type watchdog struct {
	timer   *time.Timer
	timeout time.Duration
	abortAt time.Time // Zero for no limit.
	body    io.Reader

	firstReadAt, lastReadAt   time.Time
	firstByteCount, byteCount int
}

func (w *watchdog) startTimer(timeout time.Duration, cancel context.CancelCauseFunc) {
	w.timeout = timeout
	w.timer = time.AfterFunc(timeout, func() { cancel(ErrStalled) })
}

func (w *watchdog) watchBody(body io.Reader, timeout time.Duration, abortAt time.Time) {
	w.body, w.timeout, w.abortAt = body, timeout, abortAt
}

func (w *watchdog) stopTimer() {
	w.timer.Stop()
	*w = watchdog{}
}

func (w *watchdog) Read(buffer []byte) (int, error) {
	timeout := w.timeout
	if !w.abortAt.IsZero() {
		timeout = min(timeout, time.Until(w.abortAt))
	}
	w.timer.Reset(timeout)
	length, err := w.body.Read(buffer)
	if length > 0 {
		if w.lastReadAt = time.Now(); w.byteCount == 0 {
			w.firstReadAt, w.firstByteCount = w.lastReadAt, length
		}
		w.byteCount += length
	}
	return length, err
}

// measureTransfer extrapolates the reads so far to a body of contentLength, which is negative if
// unknown. It starts at the first read, because a body may wait at the server after its headers.
func (w *watchdog) measureTransfer(contentLength int64) (report api.TransferReport, isMeasured bool) {
	size, timedByteCount := max(int(contentLength), w.byteCount), w.byteCount-w.firstByteCount
	if timedByteCount == 0 {
		return api.TransferReport{Size: size}, w.byteCount == size
	}
	return api.TransferReport{Time: api.ExtrapolateTransferTime(w.lastReadAt.Sub(w.firstReadAt), timedByteCount, size), Size: size}, true
}

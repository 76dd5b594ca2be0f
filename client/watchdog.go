package client

import (
	"context"
	"fmt"
	"io"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// maxTimelyTransferTime is the longest transfer that leaves time for another response in the freshness bound.
const maxTimelyTransferTime = api.FreshnessBound - api.ResumeReserve

// errSlowBody is the ErrStalled of a body that was still arriving, which is no sign of congestion.
var errSlowBody = fmt.Errorf("body cannot arrive before its deadline: %w", ErrStalled)

// bodyLimit is when a body is given up. The zero value is no limit.
type bodyLimit struct {
	abortAt time.Time
	// reloadAt, unless zero, is from when a silence of api.MaxReadInterval ends the body.
	reloadAt time.Time
	// exemptsSlowBody lets a body finish that needs more than maxTimelyTransferTime, because a retry
	// would be no sooner. It applies to a first segment on a link that is not known to be slow.
	exemptsSlowBody bool
}

// watchdog cancels a request with ErrStalled when no byte of its response arrives for timeout, or
// at limit. As an io.Reader it reads body, counts each read as progress, and measures the link.
type watchdog struct {
	timer   *time.Timer
	timeout time.Duration
	limit   bodyLimit
	body    io.Reader
	// contentLength is negative if it is unknown.
	contentLength int

	firstReadAt, lastReadAt   time.Time
	firstByteCount, byteCount int
}

func (w *watchdog) startTimer(timeout time.Duration, cancel context.CancelCauseFunc) {
	w.timeout = timeout
	w.timer = time.AfterFunc(timeout, func() { cancel(ErrStalled) })
}

func (w *watchdog) watchBody(body io.Reader, contentLength int64, timeout time.Duration, limit bodyLimit) {
	w.body, w.contentLength, w.timeout, w.limit = body, int(contentLength), timeout, limit
}

func (w *watchdog) stopTimer() {
	w.timer.Stop()
	*w = watchdog{}
}

// getTimeoutCause returns the error for a request that the watchdog has just canceled.
func (w *watchdog) getTimeoutCause() error {
	if time.Since(w.lastReadAt) < api.MaxReadInterval {
		return errSlowBody
	}
	return ErrStalled
}

func (w *watchdog) Read(buffer []byte) (int, error) {
	timeout := w.timeout
	if !w.limit.abortAt.IsZero() && !w.isExempt() {
		timeout = min(timeout, time.Until(w.limit.abortAt))
	}
	if !w.limit.reloadAt.IsZero() {
		timeout = min(timeout, max(time.Until(w.limit.reloadAt), api.MaxReadInterval))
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

func (w *watchdog) isExempt() bool {
	report, _ := w.measureTransfer()
	return w.limit.exemptsSlowBody && report.Time > maxTimelyTransferTime
}

// measureTransfer extrapolates the reads so far to the whole body. It starts at the first read,
// because a body may wait at the server after its headers.
func (w *watchdog) measureTransfer() (report api.TransferReport, isMeasured bool) {
	size, timedByteCount := max(w.contentLength, w.byteCount), w.byteCount-w.firstByteCount
	if timedByteCount == 0 {
		return api.TransferReport{Size: size}, w.byteCount == size
	}
	return api.TransferReport{Time: api.ExtrapolateTransferTime(w.lastReadAt.Sub(w.firstReadAt), timedByteCount, size), Size: size}, true
}

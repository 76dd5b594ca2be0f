package client

import (
	"context"
	"io"
	"time"
)

// watchdog cancels a request with ErrStalled when no byte of its response arrives for timeout.
// As an io.Reader it reads body and counts each read as progress.
type watchdog struct {
	timer   *time.Timer
	timeout time.Duration
	body    io.Reader
}

func (w *watchdog) startTimer(timeout time.Duration, cancel context.CancelCauseFunc) {
	w.timeout = timeout
	w.timer = time.AfterFunc(timeout, func() { cancel(ErrStalled) })
}

func (w *watchdog) watchBody(body io.Reader, timeout time.Duration) {
	w.body, w.timeout = body, timeout
}

func (w *watchdog) stopTimer() {
	w.timer.Stop()
	*w = watchdog{}
}

func (w *watchdog) Read(buffer []byte) (int, error) {
	w.timer.Reset(w.timeout)
	return w.body.Read(buffer)
}

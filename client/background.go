package client

import (
	"context"
	"errors"

	"bitlark.example/bitlark/internal/notify"
)

// backgroundCall is a receiveSegment that can outlive its caller's context. A call that is shorter than a
// join or a body would otherwise cancel each one, and start it again from the first byte.
type backgroundCall struct {
	cancel context.CancelFunc
	done   chan struct{}
	// isDetached is true while no caller waits. The call then ends with its next response or failure.
	isDetached bool
	// delivery and err are valid once done is closed.
	delivery Delivery
	err      error
}

// receiveInBackground continues the call that an earlier caller has left, or starts one.
func (v *Viewer) receiveInBackground(ctx context.Context) (Delivery, error) {
	for ctx.Err() == nil {
		if v.background == nil {
			v.startBackgroundCall(context.WithoutCancel(ctx))
		}
		call := v.background
		call.isDetached = false
		v.runUnlocked(func() {
			select {
			case <-call.done:
			case <-ctx.Done():
			}
		})
		if call.isDetached = !notify.IsClosed(call.done); call.isDetached {
			if len(v.round.attempts) == 0 {
				call.cancel() // It waits for a backoff or a retry hint, which the policy keeps.
			}
			break
		}
		isSwitched := v.pendingStream != "" && v.pendingStream != v.stream
		switch v.background = nil; {
		case v.isClosed:
			return Delivery{}, ErrClosed
		case isSwitched && call.err == nil:
			v.undoDelivery()
		case !isSwitched && !errors.Is(call.err, context.Canceled):
			return call.delivery, call.err
		}
	}
	return Delivery{}, ctx.Err()
}

func (v *Viewer) startBackgroundCall(ctx context.Context) {
	call := &backgroundCall{done: make(chan struct{})}
	ctx, call.cancel = context.WithCancel(ctx)
	v.background = call
	go func() {
		defer call.cancel()
		v.mu.Lock()
		defer v.mu.Unlock()
		call.delivery, call.err = v.receiveSegment(ctx)
		close(call.done)
	}()
}

// stopDetachedCall reports whether it has canceled a call without a caller, which must start no further request.
func (v *Viewer) stopDetachedCall() bool {
	if v.background == nil || !v.background.isDetached {
		return false
	}
	v.background.cancel()
	return true
}

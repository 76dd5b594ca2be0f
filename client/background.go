package client

import (
	"context"
	"errors"
	"time"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timeouts"
)

// backgroundCall is a receiveSegment that can outlive its caller's context. A call that is shorter than a
// join or a body would otherwise cancel each one, and start it again from the first byte.
type backgroundCall struct {
	cancel context.CancelFunc
	done   chan struct{}
	// bytesAdded has an element while Viewer.partial may have bytes for OnPart.
	bytesAdded chan struct{}
	// isDetached is true while no caller waits. The call then ends with its next response or failure.
	isDetached bool
	// delivery and err are valid once done is closed.
	delivery Delivery
	err      error
	// expiresAt is when they are too old for a later caller.
	expiresAt time.Duration
}

// receiveInBackground continues the call that an earlier caller has left, or starts one.
func (v *Viewer) receiveInBackground(ctx context.Context) (Delivery, error) {
	for ctx.Err() == nil {
		if v.background == nil {
			v.startBackgroundCall(context.WithoutCancel(ctx))
		}
		call := v.background
		wasComplete := notify.IsClosed(call.done)
		call.isDetached = false
		v.waitForCall(ctx, call)
		if call.isDetached = !notify.IsClosed(call.done); call.isDetached {
			if len(v.round.attempts) == 0 {
				call.cancel() // It waits for a backoff or a retry hint, which the policy keeps.
			}
			break
		}
		isOutdated := v.pendingStream != "" && v.pendingStream != v.stream || wasComplete && v.readClock() > call.expiresAt
		switch v.background = nil; {
		case v.isClosed:
			return Delivery{}, ErrClosed
		case isOutdated && call.err == nil:
			v.undoDelivery()
			v.partial.body = nil
			now := v.readClock()
			v.policy.ReturnToServer(now, now) // The Link of that delivery would skip it without a marker.
		case !isOutdated && !errors.Is(call.err, context.Canceled):
			v.passRemainder(&call.delivery)
			return call.delivery, call.err
		}
	}
	return Delivery{}, ctx.Err()
}

// waitForCall calls OnPart until call is done or ctx ends.
func (v *Viewer) waitForCall(ctx context.Context, call *backgroundCall) {
	for !notify.IsClosed(call.done) && ctx.Err() == nil {
		v.runUnlocked(func() {
			select {
			case <-call.bytesAdded:
			case <-call.done:
			case <-ctx.Done():
			}
		})
		if !notify.IsClosed(call.done) { // Otherwise the delivery may be outdated.
			v.passStreamedBytes()
		}
	}
}

func (v *Viewer) startBackgroundCall(ctx context.Context) {
	call := &backgroundCall{done: make(chan struct{}), bytesAdded: make(chan struct{}, 1)}
	ctx, call.cancel = context.WithCancel(ctx)
	v.background = call
	v.policy.PostponePreparation(v.readClock()) // Without a caller, no further attempt may start.
	go func() {
		defer call.cancel()
		v.mu.Lock()
		defer v.mu.Unlock()
		call.delivery, call.err = v.receiveSegment(ctx)
		if call.expiresAt = v.readClock() + timeouts.FreshnessBound; call.err == nil {
			call.expiresAt = min(v.bodyDeadline, v.readClock()+timeouts.BodyDeadline) + timeouts.ResumeAllowance
		}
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

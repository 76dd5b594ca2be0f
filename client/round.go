package client

import (
	"context"
	"slices"
	"time"
)

// round is the attempts for one response. It ends with a complete 200 or 204, a final error or an
// interruption. The caller of ReceiveSegment runs attempts itself, so a poll needs no goroutine
// switch. An attempt that is due while the caller is blocked runs on the timer's goroutine.
type round struct {
	ctx      context.Context // Nil unless the round is active.
	attempts []*attempt      // Those that are not canceled.
	delivery Delivery
	err      error
}

// runRound returns zero values after a 204 or an interruption. No attempt outlives it.
func (v *Viewer) runRound(ctx context.Context) (Delivery, error) {
	if !v.beginRound(ctx) {
		return Delivery{}, ErrClosed
	}
	for v.runDueAttempts() {
		select {
		case <-v.changed:
		case <-ctx.Done():
		}
	}
	v.workers.Wait()
	v.mu.Lock()
	defer v.mu.Unlock()
	delivery, err := v.round.delivery, v.round.err
	v.round.delivery, v.round.err = Delivery{}, nil
	return delivery, err
}

// beginRound applies a pending switch. It returns false after Close.
func (v *Viewer) beginRound(ctx context.Context) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.isClosed {
		return false
	}
	if v.applySwitch(v.pendingStream) {
		v.policy.CancelAttempts(v.readClock())
	}
	v.round.ctx, v.pendingStream = ctx, ""
	return true
}

func (v *Viewer) handleTimer() {
	v.mu.Lock()
	isWorker := len(v.round.attempts) > 0
	if isWorker {
		v.workers.Add(1)
		defer v.workers.Done()
	}
	v.mu.Unlock()
	if isWorker {
		v.runDueAttempts()
	} else {
		v.wakeCaller()
	}
}

// runDueAttempts runs attempts until none is due, and reports whether the round is still active.
func (v *Viewer) runDueAttempts() bool {
	for {
		started, isActive, timeoutErr := v.advancePolicy()
		v.reportRetry(timeoutErr, started != nil)
		if started == nil {
			return isActive
		}
		v.reportRetry(v.runAttempt(started), false)
	}
}

// advancePolicy returns the attempt that is due, if any, and the timeout that has occurred, if any.
func (v *Viewer) advancePolicy() (started *attempt, isActive bool, timeoutErr error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.round.ctx == nil || v.round.ctx.Err() != nil {
		v.interruptRound()
		return nil, false, nil
	}
	now := v.readClock()
	step := v.policy.Advance(now)
	if step.HasTimeout {
		timeoutErr = v.wrapError(step.TimedOutNode.host, ErrStalled)
	}
	if step.Attempt != 0 {
		started = v.newAttempt(step)
		v.round.attempts = append(v.round.attempts, started)
	}
	v.applyPolicy(now)
	return started, true, timeoutErr
}

// recordEvent calls record with v.mu held, and applies its effects.
func (v *Viewer) recordEvent(record func(now time.Duration)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := v.readClock()
	record(now)
	v.applyPolicy(now)
}

// applyPolicy cancels the attempts that the policy has ended, and sets the timer. It requires v.mu.
func (v *Viewer) applyPolicy(now time.Duration) {
	v.round.attempts = slices.DeleteFunc(v.round.attempts, func(candidate *attempt) bool {
		hasEnded := !v.policy.IsInFlight(candidate.id)
		if hasEnded {
			candidate.cancel()
		}
		return hasEnded
	})
	if v.round.ctx == nil {
		v.timer.Stop()
	} else {
		v.timer.Reset(max(v.policy.GetWakeTime(), now) - now)
	}
}

// endRound requires v.mu, and a policy without attempts. applyPolicy must follow.
func (v *Viewer) endRound() {
	v.round.ctx = nil
	v.wakeCaller()
}

// interruptRound requires v.mu.
func (v *Viewer) interruptRound() {
	if v.round.ctx != nil {
		now := v.readClock()
		v.policy.CancelAttempts(now)
		v.endRound()
		v.applyPolicy(now)
	}
}

func (v *Viewer) wakeCaller() {
	select {
	case v.changed <- struct{}{}:
	default:
	}
}

// reportRetry ignores a nil cause. isRetrying is true if the next attempt has already started.
func (v *Viewer) reportRetry(cause error, isRetrying bool) {
	if cause == nil || v.options.OnRetry == nil {
		return
	}
	var delay time.Duration
	if !isRetrying {
		v.mu.Lock()
		delay = max(v.policy.GetWakeTime()-v.readClock(), 0)
		v.mu.Unlock()
	}
	v.onRetryMu.Lock()
	defer v.onRetryMu.Unlock()
	v.options.OnRetry(cause, delay)
}

package client

import (
	"context"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/delivery/retry"
	"bitlark.example/bitlark/internal/notify"
)

// round is the attempts for one response. It ends with a complete 200 or 204, a final error or an
// interruption. The caller of ReceiveSegment runs the first attempt itself, so a poll needs no
// goroutine switch. An attempt that is due later runs on the timer's goroutine.
type round struct {
	ctx      context.Context // Nil unless the round is active.
	attempts []*attempt      // Those that are not canceled.
	delivery Delivery
	err      error
}

// runRound returns zero values after a 204 or an interruption. No attempt outlives it.
func (v *Viewer) runRound(ctx context.Context) (Delivery, error) {
	v.round.ctx = ctx
	for v.runDueAttempts(); v.round.ctx != nil; v.runDueAttempts() {
		v.runUnlocked(func() {
			select {
			case <-v.roundEnded:
			case <-ctx.Done():
			}
		})
	}
	v.runUnlocked(v.workers.Wait)
	ended := v.round
	v.round = round{attempts: ended.attempts}
	return ended.delivery, ended.err
}

func (v *Viewer) handleTimer() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.timerAt = retry.Never; v.round.ctx != nil {
		v.workers.Add(1)
		defer v.workers.Done()
		if v.runDueAttempts(); v.round.ctx == nil {
			notify.SendSignal(v.roundEnded)
		}
	}
}

// runDueAttempts applies timeouts and runs attempts until none is due, or the round has ended.
func (v *Viewer) runDueAttempts() {
	for v.round.ctx != nil && v.round.ctx.Err() == nil {
		if len(v.round.attempts) == 0 && v.stopDetachedCall() {
			break
		}
		now := v.readClock()
		switch step := v.policy.Advance(now); {
		case step.Attempt != 0:
			v.timerAt = retry.Never // Postpones the timer, so that it never fires while polls succeed.
			v.reportRetry(v.runAttempt(now, v.startAttempt(step)))
		case step.TimedOutNode != origin{}:
			v.reportRetry(v.wrapError(step.TimedOutNode.host, ErrStalled))
		default:
			v.applyPolicy(now)
			return
		}
	}
	if v.round.ctx != nil { // Its context has ended.
		v.hasShortCalls = v.hasShortCalls || len(v.round.attempts) > 0
		v.policy.RecordUnansweredTime(v.readClock(), true)
	}
	v.interruptRound()
}

// applyPolicy cancels the attempts that the policy has ended, and sets the timer if it would be late.
func (v *Viewer) applyPolicy(now time.Duration) {
	v.round.attempts = slices.DeleteFunc(v.round.attempts, func(candidate *attempt) bool {
		hasEnded := !v.policy.IsInFlight(candidate.id)
		if hasEnded && candidate != v.idleAttempt {
			candidate.cancel()
		}
		return hasEnded
	})
	if wakeAt := max(v.policy.GetWakeTime(), now); wakeAt < v.timerAt && v.round.ctx != nil {
		v.timerAt = wakeAt
		v.timer.Reset(wakeAt - now)
	}
}

// endRound requires a policy without attempts.
func (v *Viewer) endRound(now time.Duration) {
	v.round.ctx = nil
	v.applyPolicy(now)
}

func (v *Viewer) interruptRound() {
	if v.round.ctx != nil {
		now := v.readClock()
		v.policy.CancelAttempts(now)
		v.endRound(now)
		notify.SendSignal(v.roundEnded)
	}
}

// reportRetry applies the policy's reaction to cause, and calls OnRetry. It ignores a nil cause.
func (v *Viewer) reportRetry(cause error) {
	if cause == nil {
		return
	}
	now := v.readClock()
	if v.applyPolicy(now); !v.stopDetachedCall() && v.options.OnRetry != nil {
		delay := max(v.policy.GetWakeTime(), now) - now
		v.runUnlocked(func() {
			v.onRetryMu.Lock()
			defer v.onRetryMu.Unlock()
			v.options.OnRetry(cause, delay)
		})
	}
}

// runUnlocked releases v.mu during a call that may block.
func (v *Viewer) runUnlocked(call func()) {
	v.mu.Unlock()
	defer v.mu.Lock()
	call()
}

package admission

import (
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/timeouts"
)

// journal/bug-restart-gives-slots-to-new-viewers.md explains the rules in this file.
const (
	// restartIdleTimeout ends the restart reserve after the last resume request. It exceeds a viewer's backoff of up to 4 s.
	restartIdleTimeout = timeouts.FreshnessBound
	// maxRestartDuration ends it despite further requests.
	maxRestartDuration = token.Lifetime
	// restartStepPercent of the capacity is the resolution of GetRestartReserveBps, so that its value seldom changes.
	restartStepPercent = 5
)

// restartReserve keeps new viewers out of the capacity that the viewers of the server's previous run had.
type restartReserve struct {
	remainingBps int64
	// hasRequest is true after a resume request since the last UpdateRestartReserve.
	hasRequest             bool
	startedAt, requestedAt time.Time
}

// SetRestartReserveBps keeps reserveBps, the last GetRestartReserveBps of the previous run, for displaced viewers.
func (b *Budget) SetRestartReserveBps(reserveBps int64) {
	b.restart = restartReserve{remainingBps: min(max(reserveBps, 0), b.capacityBps)}
}

// GetRestartReserveBps returns the rate of the viewers that would return after a restart, rounded up.
func (b *Budget) GetRestartReserveBps() int64 {
	stepBps := max(b.computeShare(restartStepPercent), 1)
	return (b.load.ViewerBps + b.restart.remainingBps + stepBps - 1) / stepBps * stepBps
}

// RecordResumeRequest extends the restart reserve, also if the viewer's stream cannot be served yet.
func (b *Budget) RecordResumeRequest() { b.restart.hasRequest = true }

// RecordCompletedResume subtracts the bitrateBps of a displaced viewer that has been served from the restart reserve.
func (b *Budget) RecordCompletedResume(bitrateBps int64) {
	b.restart.remainingBps = max(b.restart.remainingBps-bitrateBps, 0)
}

// UpdateRestartReserve ends the restart reserve if it has expired at now. Its timeouts start once isRecovering is false.
func (b *Budget) UpdateRestartReserve(now time.Time, isRecovering bool) {
	r := &b.restart
	if isRecovering || r.startedAt.IsZero() {
		r.startedAt, r.requestedAt = now, now
	}
	if r.hasRequest {
		r.hasRequest, r.requestedAt = false, now
	}
	if now.Sub(r.requestedAt) >= restartIdleTimeout || now.Sub(r.startedAt) >= maxRestartDuration {
		r.remainingBps = 0
	}
}

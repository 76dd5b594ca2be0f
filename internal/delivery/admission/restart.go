package admission

import (
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// journal/bug-restart-gives-slots-to-new-viewers.md explains the rules in this file.
const (
	// restartReserveDuration is the time for which a restarted node accepts the tokens of its previous run.
	restartReserveDuration = token.Lifetime
	// assumedReserveIdleTime without a resume ends an assumed reserve. A viewer that is idle for that long is no longer admitted.
	assumedReserveIdleTime = timeouts.SlotLease
	// restartStepPercent of the capacity is the resolution of GetRestartReserveBps, so that its value seldom changes.
	restartStepPercent = 5
)

// restartReserve keeps new viewers out of the capacity that the viewers of the server's previous run had.
type restartReserve struct {
	remainingBps int64
	startedAt    time.Time
	isKnown      bool
	// isAssumed is true while nobody has told the server how many viewers it had. isReported is true once somebody has, even none.
	isAssumed, isReported bool
}

// SetRestartReserveBps keeps reserveBps, the last GetRestartReserveBps of the previous run, for displaced viewers.
// Only the first rate above 0 counts: that from the server's disk, or else from a directory node.
func (b *Budget) SetRestartReserveBps(reserveBps int64) {
	if !b.restart.isKnown && (reserveBps > 0 || b.restart.isAssumed) {
		b.restart = restartReserve{remainingBps: min(reserveBps, b.capacityBps), isKnown: reserveBps > 0}
	}
	b.restart.isReported = true
}

// AssumeFullRestartReserve keeps the whole capacity for displaced viewers until the reserve expires, or SetRestartReserveBps is called.
func (b *Budget) AssumeFullRestartReserve() {
	if !b.restart.isReported {
		b.restart = restartReserve{remainingBps: b.capacityBps, isAssumed: true}
	}
}

// GetRestartReserveBps returns the rate of the viewers that would return after a restart, rounded up.
func (b *Budget) GetRestartReserveBps() int64 {
	stepBps := max(b.computeShare(restartStepPercent), 1)
	reserveBps := b.load.ViewerBps + b.getUncoveredAbsentBps()
	if !b.restart.isAssumed { // The next run would take it for a fact.
		reserveBps += b.restart.remainingBps
	}
	return (reserveBps + stepBps - 1) / stepBps * stepBps
}

// RecordCompletedResume subtracts the bitrateBps of a displaced viewer that has been served from the restart reserve.
func (b *Budget) RecordCompletedResume(bitrateBps int64) {
	b.restart.remainingBps = max(b.restart.remainingBps-bitrateBps, 0)
}

// UpdateRestartReserve ends the restart reserve if it has expired at now. Its duration starts once isRecovering is false.
func (b *Budget) UpdateRestartReserve(now time.Time, isRecovering bool) {
	r := &b.restart
	if isRecovering || r.startedAt.IsZero() {
		r.startedAt = now
	}
	isIdle := now.Sub(timing.GetLater(r.startedAt, b.displaced.askedAt)) >= assumedReserveIdleTime
	if now.Sub(r.startedAt) >= restartReserveDuration || r.isAssumed && isIdle {
		r.remainingBps = 0
	}
}

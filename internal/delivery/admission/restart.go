package admission

import (
	"time"

	"bitlark.example/bitlark/internal/access/token"
)

// journal/bug-restart-gives-slots-to-new-viewers.md explains the rules in this file.
const (
	// restartReserveDuration is the time for which a restarted node accepts the tokens of its previous run.
	restartReserveDuration = token.Lifetime
	// restartStepPercent of the capacity is the resolution of GetRestartReserveBps, so that its value seldom changes.
	restartStepPercent = 5
)

// restartReserve keeps new viewers out of the capacity that the viewers of the server's previous run had.
type restartReserve struct {
	remainingBps int64
	startedAt    time.Time
	isKnown      bool
}

// SetRestartReserveBps keeps reserveBps, the last GetRestartReserveBps of the previous run, for displaced viewers.
// Only the first rate above 0 counts: that from the server's disk, or else from a directory node.
func (b *Budget) SetRestartReserveBps(reserveBps int64) {
	if !b.restart.isKnown && reserveBps > 0 {
		b.restart = restartReserve{remainingBps: min(reserveBps, b.capacityBps), isKnown: true}
	}
}

// GetRestartReserveBps returns the rate of the viewers that would return after a restart, rounded up.
func (b *Budget) GetRestartReserveBps() int64 {
	stepBps := max(b.computeShare(restartStepPercent), 1)
	return (b.load.ViewerBps + b.getUncoveredAbsentBps() + b.restart.remainingBps + stepBps - 1) / stepBps * stepBps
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
	if now.Sub(r.startedAt) >= restartReserveDuration {
		r.remainingBps = 0
	}
}

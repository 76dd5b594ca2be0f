// Package suspension detects that the machine was suspended. The monotonic clock stops meanwhile,
// so every proof and lease from before the suspension would appear younger than it is.
//
// The evidence is a forward jump of the wall clock against the monotonic one. A step of the wall clock looks
// the same. That is harmless for a lease, which one round trip renews. For ages that nothing renews,
// NewConfirmingDetector counts only the jumps that other evidence confirms.
package suspension

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minJump is the smallest change of the clock offset that counts. Smaller ones accumulate.
	minJump = 100 * time.Millisecond
	// seriesInterval exceeds the lifetime of every proof and lease, so none spans two series.
	seriesInterval = time.Minute
	// confirmationPeriod exceeds the age up to which a proof or a segment from before a step counts as fresh.
	confirmationPeriod = 6 * time.Second
)

// History describes the suspensions that a Detector has seen.
type History struct {
	// Total is the sum of their durations.
	Total time.Duration

	resumedAt time.Time
	// seriesTotal sums the latest suspensions that were at most seriesInterval apart.
	seriesTotal time.Duration
	clockOffset time.Duration
	// suspendedTime is the reading of Detector.readSuspendedTime that Total covers.
	suspendedTime time.Duration
	// unconfirmedStep is the part of the forward jump at steppedAt that Total omits.
	unconfirmedStep time.Duration
	steppedAt       time.Time
}

func (h *History) addSuspension(duration time.Duration) {
	if time.Since(h.resumedAt) > seriesInterval {
		h.seriesTotal = 0
	}
	h.Total, h.seriesTotal, h.resumedAt = h.Total+duration, h.seriesTotal+duration, time.Now()
}

// GetStepTime returns when the latest forward jump without confirmation was detected, or the zero Time. That may
// be the correction of a virtual machine's wall clock after a pause.
func (h *History) GetStepTime() time.Time { return h.steppedAt }

// BackdateTime returns a time whose distance to time.Now() is at least the real age of instant.
func (h *History) BackdateTime(instant time.Time) time.Time {
	if instant.IsZero() || instant.After(h.resumedAt) {
		return instant
	}
	return instant.Add(-h.seriesTotal)
}

// GetResumeTime returns when the latest suspension was detected, or the zero Time.
func (h *History) GetResumeTime() time.Time { return h.resumedAt }

// Detector compares the clocks on each call, so no request can precede the detection. It is safe
// for concurrent use.
type Detector struct {
	readClockOffset func() time.Duration
	// readSuspendedTime is nil if every forward jump counts.
	readSuspendedTime func() time.Duration

	mu      sync.Mutex // Orders the updates of history.
	history atomic.Pointer[History]
}

// NewDetector returns a Detector. readClockOffset returns the wall clock minus the monotonic
// clock, and may err towards lower values. nil selects the clocks of the machine.
func NewDetector(readClockOffset func() time.Duration) *Detector {
	if readClockOffset == nil {
		readClockOffset = newClockOffsetReader()
	}
	detector := &Detector{readClockOffset: readClockOffset}
	detector.history.Store(&History{clockOffset: measureOffset(readClockOffset)})
	return detector
}

// NewConfirmingDetector returns a Detector that counts a jump as far as readSuspendedTime has grown, and the rest
// only after ConfirmStep. That function may err towards lower values too. nil selects the clocks of the machine.
func NewConfirmingDetector(readClockOffset, readSuspendedTime func() time.Duration) *Detector {
	if readSuspendedTime == nil {
		readSuspendedTime = newSuspendedTimeReader()
	}
	detector := NewDetector(readClockOffset)
	detector.readSuspendedTime, detector.history.Load().suspendedTime = readSuspendedTime, measureOffset(readSuspendedTime)
	return detector
}

func newClockOffsetReader() func() time.Duration {
	origin := time.Now()
	return func() time.Duration {
		now := time.Now()
		return now.Round(0).Sub(origin) - now.Sub(origin)
	}
}

// measureOffset reads repeatedly, because the thread can be descheduled before it reads the monotonic clock, which is the second.
func measureOffset(read func() time.Duration) time.Duration { return max(read(), read(), read()) }

// ConfirmStep counts a recent step as a suspension, because another machine's time has advanced further than this one's, or may have.
func (d *Detector) ConfirmStep() {
	if d.GetHistory().unconfirmedStep == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	history := *d.history.Load()
	if history.unconfirmedStep > 0 && time.Since(history.steppedAt) < confirmationPeriod {
		history.addSuspension(history.unconfirmedStep)
	}
	history.unconfirmedStep = 0
	d.history.Store(&history)
}

// GetHistory covers every suspension that has ended before the call.
func (d *Detector) GetHistory() *History {
	if history := d.history.Load(); (d.readClockOffset() - history.clockOffset).Abs() < minJump {
		return history
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	history := *d.history.Load()
	jump := measureOffset(d.readClockOffset) - history.clockOffset
	if jump.Abs() >= minJump {
		history.clockOffset += jump
	}
	suspended := jump
	if d.readSuspendedTime != nil {
		suspended = measureOffset(d.readSuspendedTime) - history.suspendedTime
	}
	if suspended >= minJump {
		history.suspendedTime += suspended
		history.addSuspension(suspended)
	}
	if step := jump - max(suspended, 0); step >= minJump {
		history.unconfirmedStep, history.steppedAt = step, time.Now()
	}
	d.history.Store(&history)
	return &history
}

// Package suspension detects that the machine was suspended. The monotonic clock stops meanwhile,
// so every proof and lease from before the suspension would appear younger than it is.
//
// The evidence is a forward jump of the wall clock against the monotonic one. A step of the wall
// clock looks the same, and only makes proofs appear older until the next one arrives.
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
)

// History describes the suspensions that a Detector has seen.
type History struct {
	// Total is the sum of their durations.
	Total time.Duration

	resumedAt time.Time
	// seriesTotal sums the latest suspensions that were at most seriesInterval apart.
	seriesTotal time.Duration
	clockOffset time.Duration
}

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

	mu      sync.Mutex // Orders the updates of history.
	history atomic.Pointer[History]
}

// NewDetector returns a Detector. readClockOffset returns the wall clock minus the monotonic
// clock, and may err towards lower values. nil selects the clocks of the machine.
func NewDetector(readClockOffset func() time.Duration) *Detector {
	if readClockOffset == nil {
		origin := time.Now()
		readClockOffset = func() time.Duration {
			now := time.Now()
			return now.Round(0).Sub(origin) - now.Sub(origin)
		}
	}
	detector := &Detector{readClockOffset: readClockOffset}
	detector.history.Store(&History{clockOffset: detector.measureClockOffset()})
	return detector
}

// measureClockOffset reads repeatedly, because time.Now reads the wall clock first, and its thread
// can be descheduled before it reads the monotonic one.
func (d *Detector) measureClockOffset() time.Duration {
	return max(d.readClockOffset(), d.readClockOffset(), d.readClockOffset())
}

// GetHistory covers every suspension that has ended before the call.
func (d *Detector) GetHistory() *History {
	if history := d.history.Load(); (d.readClockOffset() - history.clockOffset).Abs() < minJump {
		return history
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	history := *d.history.Load()
	jump := d.measureClockOffset() - history.clockOffset
	if jump.Abs() >= minJump {
		history.clockOffset += jump
	}
	if jump >= minJump {
		if time.Since(history.resumedAt) > seriesInterval {
			history.seriesTotal = 0
		}
		history.Total, history.seriesTotal, history.resumedAt = history.Total+jump, history.seriesTotal+jump, time.Now()
	}
	d.history.Store(&history)
	return &history
}

package egress

import (
	"time"

	"bitlark.example/bitlark/internal/timing"
)

const (
	// maxWindowShare bounds what window fetches, which need no credentials, take from admission.
	maxWindowShare = 0.1
	// windowRateDecayTime is the time constant of the average rate of window fetches.
	windowRateDecayTime = 10 * time.Second
)

// decayingRate is an exponential moving average of a rate, with an upper limit.
type decayingRate struct {
	maxBps    float64
	rateBps   float64
	updatedAt time.Duration
}

func (d *decayingRate) getBps(now time.Duration) float64 {
	return d.rateBps * timing.ComputeDecay(now-d.updatedAt, windowRateDecayTime)
}

func (d *decayingRate) addBytes(now time.Duration, bytes int) {
	d.rateBps = min(d.getBps(now)+8*float64(bytes)/windowRateDecayTime.Seconds(), d.maxBps)
	d.updatedAt = now
}

// GetWindowBps returns the recent rate of ClassWindow requests, granted or not. Admission keeps
// that much of the link free.
func (s *Scheduler) GetWindowBps() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(s.windowRate.getBps(time.Since(s.origin)))
}

// GetRepairProgress returns the bytes that ClassRepair has been granted, and whether more of it waits.
func (s *Scheduler) GetRepairProgress() (grantedBytes int64, isWaiting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.repairBytes, s.queue.CountItems(ClassRepair) > 0
}

// PauseGrants is Queue.PauseGrants at the current time.
func (s *Scheduler) PauseGrants(duration time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue.PauseGrants(time.Since(s.origin), duration)
}

// EstimateRepairTime returns how long the link needs for byteCount bytes of repair beside the recent saves and copies.
// Viewers are not counted, because a late repair evicts them.
func (s *Scheduler) EstimateRepairTime(byteCount int64) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	capacityBps := float64(s.queue.capacityBps)
	freeBps := max(pacingShare*capacityBps-s.chargedRate.getBps(time.Since(s.origin)), minBackgroundShare*capacityBps)
	return time.Duration(8 * float64(byteCount) / freeBps * float64(time.Second))
}

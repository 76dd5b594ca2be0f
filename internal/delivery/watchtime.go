package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// maxMaintenanceGap is the time without a maintenance from which the server counts as paused.
const maxMaintenanceGap = 3 * maintenanceInterval

// watchTime is the progress of a slot's viewer-seconds. A slot outlasts its viewer's resume at another server, so
// only the time between two signs of the viewer counts.
type watchTime struct {
	// countedUntil is zero until the next video.
	countedUntil time.Time
	videoAt      time.Time
}

func (w *watchTime) recordVideo(now time.Time) {
	if w.videoAt = now; w.countedUntil.IsZero() {
		w.countedUntil = now
	}
}

// countWatchTime adds the viewer-seconds of counted up to its latest request. It requires t.mu and counted.mu.
func (t *slotTable) countWatchTime(now time.Time, counted *slot) {
	watched := &counted.watchTime
	if watched.countedUntil.IsZero() {
		return
	}
	presentAt, isEnded := watched.videoAt, counted.audience.replica.GetSnapshot().Ended
	if !isEnded { // After the end, a viewer without video only waits for the next broadcast.
		presentAt = timing.GetLater(presentAt, counted.lease.GetIdleSince())
	}
	isPaused := now.Sub(t.sampledAt) > maxMaintenanceGap
	if isPaused && presentAt.After(t.sampledAt) { // The viewer may have abandoned the requests that end after a pause.
		presentAt = t.sampledAt
	}
	t.options.Usage.CountViewers(counted.stream, 1, watched.countedUntil, presentAt)
	watched.countedUntil = timing.GetLater(watched.countedUntil, presentAt)
	if isPaused || counted.mayBeAhead.Load() || isEnded && now.Sub(presentAt) > timeouts.SlotLease {
		watched.countedUntil = time.Time{}
	}
}

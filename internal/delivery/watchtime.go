package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/usage"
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

// watchTimeSum adds the viewer-seconds of one stream to meter, with one call for all periods within the current minute.
type watchTimeSum struct {
	meter  *usage.Meter
	stream string
	// minuteAge is the time from the start of the wall clock's minute to now.
	now       time.Time
	minuteAge time.Duration
	total     time.Duration
	count     int
}

func (t *slotTable) newWatchTimeSum(now time.Time, stream string) watchTimeSum {
	return watchTimeSum{meter: t.options.Usage, stream: stream, now: now, minuteAge: now.Sub(now.Truncate(time.Minute))}
}

func (s *watchTimeSum) addPeriod(start, end time.Time) {
	switch duration := end.Sub(start); {
	case duration <= 0:
	case s.now.Sub(start) > s.minuteAge || end.After(s.now):
		s.meter.CountViewers(s.stream, 1, start, end)
	default:
		s.total += duration
		s.count++
	}
}

// flushSum is the last use of s.
func (s *watchTimeSum) flushSum() {
	if s.count > 0 {
		s.meter.CountViewers(s.stream, s.count, s.now.Add(-s.total/time.Duration(s.count)), s.now)
	}
}

// countWatchTime adds the viewer-seconds of counted up to its latest request to sum. It requires t.mu and counted.mu.
func (t *slotTable) countWatchTime(sum *watchTimeSum, counted *slot) {
	now, watched := sum.now, &counted.watchTime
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
	sum.addPeriod(watched.countedUntil, presentAt)
	watched.countedUntil = timing.GetLater(watched.countedUntil, presentAt)
	if isPaused || counted.mayBeAhead.Load() || isEnded && now.Sub(presentAt) > timeouts.SlotLease {
		watched.countedUntil = time.Time{}
	}
}

package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// After a stall, a broadcast saves several segments at once. An HLS player skips none of them, so it needs more than its
// reservation to get the last in time. journal/bug-players-late-after-a-backlog.md has the measurements.

// minBacklogDuration is the media time by which segments must be ahead of their saves to be a backlog, and not jitter.
const minBacklogDuration = timeouts.SegmentDuration / 2

// maxCatchUpTime leaves the rest of timeouts.FreshnessBound for the time in which players that move still share the link.
const maxCatchUpTime = timeouts.BodyDeadline - maintenanceInterval

// computeCatchUpBitrate returns the rate that sends each segment of a recent backlog within maxCatchUpTime of its save,
// or 0 without a backlog. Bytes beyond the declared bitrate do not count, because they get only spare capacity.
func (a *audience) computeCatchUpBitrate() (catchUpBps int64) {
	snapshot := a.replica.GetSnapshot()
	for index, first := range snapshot.Segments {
		var bits float64
		var duration time.Duration
		for _, last := range snapshot.Segments[index:] {
			bits += min(8*float64(len(last.Body)), float64(snapshot.Location.BitrateBps)*last.Duration.Seconds())
			duration += last.Duration
			if elapsed := max(last.SavedAt.Sub(first.SavedAt), 0); duration-first.Duration-elapsed >= minBacklogDuration {
				catchUpBps = max(catchUpBps, int64(bits/(elapsed+maxCatchUpTime).Seconds()))
			}
		}
	}
	return catchUpBps
}

// backlogDemand sums what the players of backlogs need in one round of maintenance.
type backlogDemand struct {
	// extraBps is the rate beyond their reservations, and movingBps the whole rate of those whose move has started.
	extraBps, movingBps int64
	// candidates may move.
	candidates []slotDemand
	// catchUpBps is the result of computeCatchUpBitrate for audience, which has the latest slot.
	audience   *audience
	catchUpBps int64
}

// addSlot requires added.mu.
func (d *backlogDemand) addSlot(now time.Time, added *slot) {
	if isPlayer := added.firstServer != ""; !isPlayer || !added.isValid() {
		return
	}
	if d.audience != added.audience {
		d.audience, d.catchUpBps = added.audience, added.audience.computeCatchUpBitrate()
	}
	if d.catchUpBps <= added.bitrateBps {
		return
	}
	d.extraBps += d.catchUpBps - added.bitrateBps
	if added.lease.IsMoving(now) {
		d.movingBps += d.catchUpBps
	} else if len(d.candidates) < maxMovesPerRound && added.lease.CanMove(now) && added.formerServer == "" {
		d.candidates = append(d.candidates, slotDemand{added, d.catchUpBps})
	}
}

package delivery

import (
	"context"
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// adequateLinkLifetime is how long a link counts as adequate despite slow transfers, which this
	// server's own load may have caused.
	adequateLinkLifetime = 10 * time.Second
)

// isLinkAdequate reports whether the link estimate carries the declared bitrate.
func (s *slot) isLinkAdequate(newest *segment.Segment) bool {
	return s.link.predictTransferTime(len(newest.Body)) <= s.audience.computeDeclaredTime(newest)+adequateTolerance
}

func (a *audience) computeDeclaredTime(sent *segment.Segment) time.Duration {
	return timing.ComputeTransferTime(len(sent.Body), a.getDeclaredBitrate())
}

// recordProgress notes that a request has arrived, so the viewer has what it was sent.
func (s *slot) recordProgress(now time.Time) {
	s.receivedNumber = s.highestNumber
	if newest := getNewest(s.audience.replica.GetSnapshot()); newest != nil && s.receivedNumber != 0 && s.isLinkAdequate(newest) {
		s.adequateAt = now
	}
}

// WaitForViewers returns once no viewer of stream on an adequate link still waits for segment
// number, or when ctx ends. The owner may then save the next segment ahead of the declared bitrate.
func (s *Service) WaitForViewers(ctx context.Context, stream string, number uint64) {
	for s.slots.hasWaitingViewer(time.Now(), stream, number) && timing.SleepFor(ctx, pollInterval) {
	}
}

// hasWaitingViewer ignores viewers that are slower than the declared bitrate or have gone silent.
func (t *slotTable) hasWaitingViewer(now time.Time, stream string, number uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	watching := t.audiences[stream]
	if watching == nil {
		return false
	}
	newest := getNewest(watching.replica.GetSnapshot())
	if newest == nil {
		return false
	}
	declaredTime := watching.computeDeclaredTime(newest)
	// An HLS player requests a segment when it chooses to, so it is assumed to have the segment
	// once the link could have carried one for every reservation.
	playerTime := time.Duration(float64(declaredTime) * t.budget.GetReservedShare())
	hasServedPlayers := newest.Number >= number && now.Sub(newest.SavedAt) >= playerTime
	for candidate := range watching.slots {
		if candidate.namesSegments {
			if !hasServedPlayers {
				return true
			}
			continue
		}
		isActive := candidate.sessionCount > 0 || now.Sub(candidate.idleSince) < declaredTime+adequateTolerance
		if candidate.highestNumber != 0 && candidate.receivedNumber < number && isActive &&
			(now.Sub(candidate.adequateAt) < adequateLinkLifetime || candidate.isLinkAdequate(newest)) {
			return true
		}
	}
	return false
}

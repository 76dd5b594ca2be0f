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
	// maxBusyTime is how long a queue may stay non-empty on a link that carries its load: one burst
	// of a full server, and one of first segments.
	maxBusyTime = 3 * time.Second
	// maxOverlappedTransferTime is the longest transfer during which the next segment may be saved.
	// That keeps a slow link busy, and its viewer under 4 s behind.
	maxOverlappedTransferTime = 1800 * time.Millisecond
)

// isLinkAdequate reports whether the link estimate carries the reserved bitrate.
func (s *slot) isLinkAdequate(newest *segment.Segment) bool {
	return s.link.predictTransferTime(len(newest.Body)) <= s.computeReservedTime(newest)+adequateTolerance
}

func (s *slot) computeReservedTime(sent *segment.Segment) time.Duration {
	return timing.ComputeTransferTime(len(sent.Body), s.bitrateBps)
}

// recordProgress notes that a request has arrived, so the viewer has what it was sent.
func (s *slot) recordProgress(now time.Time) {
	s.receivedNumber = s.highestNumber
	if newest := getNewest(s.audience.replica.GetSnapshot()); newest != nil && s.receivedNumber != 0 && s.isLinkAdequate(newest) {
		s.adequateAt = now
	}
}

// waitsForSegment reports whether the viewer needs more time before the segment after number is saved.
func (s *slot) waitsForSegment(now time.Time, number uint64, newest *segment.Segment, reservedShare float64) bool {
	isMeasuredAdequate := now.Sub(s.adequateAt) < adequateLinkLifetime
	switch {
	case s.namesSegments:
		// An HLS player requests a segment when it chooses to, so it is assumed to have the segment
		// once the link could have carried one for every reservation.
		return newest.Number < number || now.Sub(newest.SavedAt).Seconds() < s.computeReservedTime(newest).Seconds()*reservedShare
	case s.highestNumber == 0 || s.receivedNumber >= number:
		return false
	case s.sentNumber >= number && isMeasuredAdequate && s.link.predictTransferTime(len(newest.Body)) <= maxOverlappedTransferTime:
		return false
	}
	isActive := s.sessionCount > 0 || now.Sub(s.idleSince) < s.computeReservedTime(newest)+adequateTolerance
	return isActive && (isMeasuredAdequate || s.isLinkAdequate(newest))
}

// WaitForViewers returns once no viewer of stream on an adequate link still waits for segment
// number, or when ctx ends. The owner may then save the next segment ahead of the bitrate. That needs
// spare CPU time too: after an outage all streams have a backlog, and all viewers are reconnecting.
func (s *Service) WaitForViewers(ctx context.Context, stream string, number uint64) {
	for (s.options.IsSaturated() || s.slots.hasWaitingViewer(time.Now(), stream, number)) && timing.SleepFor(ctx, pollInterval) {
	}
}

// hasWaitingViewer ignores viewers that are slower than the reserved bitrate or have gone silent.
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
	reservedShare := t.budget.GetReservedShare()
	for candidate := range watching.slots {
		if candidate.waitsForSegment(now, number, newest, reservedShare) {
			return true
		}
	}
	return false
}

// reportOverload slows the streams above their declared bitrate if their viewers do not fit.
func (t *slotTable) reportOverload() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.budget.GetExcessBps() == 0 {
		return
	}
	for _, watching := range t.audiences {
		if computeReservedBitrate(watching.replica.GetSnapshot()) > watching.getDeclaredBitrate() {
			watching.replica.ReportOverload()
		}
	}
}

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
	// maxOverlappedBacklog is the longest egress queue during which the next segment may be saved. That
	// keeps the link of a full server busy, and its viewers about 3 s behind at most.
	maxOverlappedBacklog = time.Second
)

// isLinkAdequate reports whether the link estimate carries the reserved bitrate. Above the declared
// bitrate that is the stream's real rate, so a slower link falls behind however the saves are paced.
func (s *slot) isLinkAdequate(newest *segment.Segment) bool {
	limit := s.computeReservedTime(newest)
	if s.bitrateBps <= s.audience.getDeclaredBitrate() {
		limit += adequateTolerance
	}
	return s.link.predictTransferTime(len(newest.Body)) <= limit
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

// waitsForSegment reports whether the viewer needs more time before the segment after number is
// saved. backlog is that of the egress queue.
func (s *slot) waitsForSegment(now time.Time, number uint64, newest *segment.Segment, backlog time.Duration) bool {
	isMeasuredAdequate := now.Sub(s.adequateAt) < adequateLinkLifetime
	if s.sentNumber >= number {
		backlog = 0
	}
	switch {
	case s.highestNumber == 0 || s.receivedNumber >= number:
		return false
	case s.highestNumber >= number && isMeasuredAdequate && backlog <= maxOverlappedBacklog &&
		backlog+s.link.predictTransferTime(len(newest.Body)) <= maxOverlappedTransferTime:
		return false
	}
	isActive := s.sessionCount > 0 || now.Sub(s.idleSince) < s.computeReservedTime(newest)+adequateTolerance
	return isActive && (isMeasuredAdequate || s.isLinkAdequate(newest))
}

// WaitForViewers returns once no viewer of stream on an adequate link still waits for segment
// number, or when ctx ends. The owner may then save the next segment ahead of the bitrate. That needs
// spare CPU time too: after an outage all streams have a backlog, and all viewers are reconnecting.
func (s *Service) WaitForViewers(ctx context.Context, stream string, number uint64) {
	for (s.options.IsSaturated() || s.slots.hasWaitingViewer(time.Now(), stream, number, s.options.Scheduler.GetBacklog())) && timing.SleepFor(ctx, pollInterval) {
	}
}

// hasWaitingViewer ignores viewers that are slower than the reserved bitrate or have gone silent.
func (t *slotTable) hasWaitingViewer(now time.Time, stream string, number uint64, backlog time.Duration) bool {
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
	var playerCount int
	var playerBps int64
	for candidate := range watching.slots {
		if candidate.namesSegments {
			playerCount, playerBps = playerCount+1, playerBps+candidate.bitrateBps
		} else if candidate.waitsForSegment(now, number, newest, backlog) {
			return true
		}
	}
	// HLS players request a segment when they choose to, so they are assumed to have it once their
	// reservations and the unreserved capacity could have carried it to all of them.
	playerTime := timing.ComputeTransferTime(playerCount*len(newest.Body), playerBps+t.budget.GetUnreservedBps())
	return playerCount > 0 && (newest.Number < number || now.Sub(newest.SavedAt) < playerTime)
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

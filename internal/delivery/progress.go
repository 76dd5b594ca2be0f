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
	// maxLinkUtilization is the share of real time that the transfers of a stream above its declared
	// bitrate may take on an adequate link. Each counts utilizationDecay times as much as the next.
	maxLinkUtilization = 0.98
	utilizationDecay   = 0.95
	// maxBusyTime is how long a queue may stay non-empty on a link that carries its load: one burst
	// of a full server, and one of first segments.
	maxBusyTime = 3 * time.Second
	// maxCatchUpBusyTime is how long backlogs may keep the queue non-empty. At the full rate of the link,
	// whatever queues in the network accumulates on the few connections that carry copies.
	maxCatchUpBusyTime = time.Second
	// A server is full if less than maxUnreservedPercent of its link is unreserved.
	maxUnreservedPercent = 15
	// minMainStreamPercent of the viewers make a stream one of the main streams of a server.
	minMainStreamPercent = 25
	// maxOverlapTime is how long before a viewer has a segment the next may be saved. That keeps a slow
	// link, and that of a full server, busy, and the viewer under 4 s behind.
	maxOverlapTime = 1800 * time.Millisecond
)

// linkUtilization is a decaying sum of transfer times, and one of the media time that they carried.
type linkUtilization struct{ transferSeconds, mediaSeconds float64 }

// isLinkAdequate reports whether the link estimate carries the reserved bitrate. A stream above its
// declared bitrate has no slack, so a link that it fills would keep its broadcaster behind for good.
func (s *slot) isLinkAdequate(newest *segment.Segment) bool {
	if s.bitrateBps > s.audience.getDeclaredBitrate() {
		return s.utilization.transferSeconds <= maxLinkUtilization*s.utilization.mediaSeconds
	}
	return s.link.predictTransferTime(len(newest.Body)) <= s.computeReservedTime(newest)+adequateTolerance
}

func (s *slot) computeReservedTime(sent *segment.Segment) time.Duration {
	return timing.ComputeTransferTime(len(sent.Body), s.bitrateBps)
}

// recordProgress notes that a request has arrived, so the viewer has what it was sent.
func (s *slot) recordProgress(now time.Time) {
	hasReceived := s.receivedNumber != s.highestNumber
	s.receivedNumber = s.highestNumber
	newest := getNewest(s.audience.replica.GetSnapshot())
	if newest == nil || s.receivedNumber == 0 {
		return
	}
	if hasReceived {
		s.utilization.transferSeconds = utilizationDecay*s.utilization.transferSeconds + s.link.predictTransferTime(len(newest.Body)).Seconds()
		s.utilization.mediaSeconds = utilizationDecay*s.utilization.mediaSeconds + newest.Duration.Seconds()
	}
	if s.isLinkAdequate(newest) {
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
	case s.highestNumber >= number && isMeasuredAdequate && backlog+s.link.predictTransferTime(len(newest.Body)) <= maxOverlapTime:
		return false
	}
	idleLimit := adequateTolerance // A viewer that is receiving nothing asks again at once, or has left.
	if s.sentNumber > s.receivedNumber {
		idleLimit += s.computeReservedTime(newest)
	}
	isActive := s.sessionCount > 0 || now.Sub(s.idleSince) < idleLimit
	return isActive && (isMeasuredAdequate || s.isLinkAdequate(newest))
}

// WaitForViewers returns once no viewer of stream on an adequate link still waits for segment
// number, or when ctx ends. The owner may then save the next segment ahead of the bitrate. That needs
// spare CPU time too: after an outage all streams have a backlog, and all viewers are reconnecting.
// If isFlush is true, it waits only for HLS players, which cannot skip.
func (s *Service) WaitForViewers(ctx context.Context, stream string, number uint64, isFlush bool) {
	scheduler, capacityBps := s.options.Scheduler, s.options.Self.CapacityBps
	mustWait := func() bool {
		switch {
		case s.options.IsSaturated():
			return true
		case isFlush:
			return s.slots.hasWaitingPlayer(time.Now(), stream, number, capacityBps)
		case scheduler.GetBusyTime() > maxCatchUpBusyTime && !s.slots.isFilledBy(stream, capacityBps):
			return true
		}
		return s.slots.hasWaitingViewer(time.Now(), stream, number, scheduler.GetBacklog()) || s.slots.hasWaitingPlayer(time.Now(), stream, number, 0)
	}
	for mustWait() && timing.SleepFor(ctx, pollInterval) {
	}
}

// isFilledBy reports whether the server is full and stream is one of its main streams. One segment of
// such a stream keeps the link busy for about maxCatchUpBusyTime, so it could otherwise never catch up.
func (t *slotTable) isFilledBy(stream string, capacityBps int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	watching := t.audiences[stream]
	return watching != nil && 100*len(watching.slots) >= minMainStreamPercent*len(t.slots) &&
		100*t.budget.GetUnreservedBps() < maxUnreservedPercent*capacityBps
}

// findNewest returns the viewers of stream and its newest segment. It returns no viewers without a
// segment. The caller holds t.mu.
func (t *slotTable) findNewest(stream string) (map[*slot]struct{}, *segment.Segment) {
	if watching := t.audiences[stream]; watching != nil {
		if newest := getNewest(watching.replica.GetSnapshot()); newest != nil {
			return watching.slots, newest
		}
	}
	return nil, nil
}

// hasWaitingViewer ignores HLS players, and viewers that are slower than the reserved bitrate or have gone silent.
func (t *slotTable) hasWaitingViewer(now time.Time, stream string, number uint64, backlog time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	viewers, newest := t.findNewest(stream)
	for candidate := range viewers {
		if !candidate.namesSegments && candidate.waitsForSegment(now, number, newest, backlog) {
			return true
		}
	}
	return false
}

// hasWaitingPlayer reports whether an HLS player may lack segment number. Players request a segment when
// they choose to, so they are assumed to have it once their reservations and the unreserved capacity,
// or minRateBps if that is more, could have carried it to all of them.
func (t *slotTable) hasWaitingPlayer(now time.Time, stream string, number uint64, minRateBps int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	viewers, newest := t.findNewest(stream)
	playerCount, rateBps := 0, t.budget.GetUnreservedBps()
	for candidate := range viewers {
		if candidate.namesSegments {
			playerCount, rateBps = playerCount+1, rateBps+candidate.bitrateBps
		}
	}
	return playerCount > 0 &&
		(newest.Number < number || now.Sub(newest.SavedAt) < timing.ComputeTransferTime(playerCount*len(newest.Body), max(rateBps, minRateBps)))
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

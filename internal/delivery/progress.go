package delivery

import (
	"context"
	"maps"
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
	// A stream is a main stream of a server if its viewers reserve minMainStreamPercent of the link.
	minMainStreamPercent = 20
	// maxOverlapTime is how long before a viewer has a segment the next may be saved. With the 2 s that
	// a full server needs for that one, the viewer stays within resumableBudget.
	maxOverlapTime = 2700 * time.Millisecond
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

// waitsForSegment reports whether the viewer lacks segment number, has an adequate link and has not gone silent.
func (s *slot) waitsForSegment(now time.Time, number uint64, newest *segment.Segment) bool {
	idleLimit := adequateTolerance // A viewer that is receiving nothing asks again at once, or has left.
	if s.sentNumber > s.receivedNumber {
		idleLimit += s.computeReservedTime(newest)
	}
	isActive := s.sessionCount > 0 || now.Sub(s.idleSince) < idleLimit
	return !s.namesSegments && s.highestNumber != 0 && s.receivedNumber < number && isActive &&
		(s.isMeasuredAdequate(now) || s.isLinkAdequate(newest))
}

func (s *slot) isMeasuredAdequate(now time.Time) bool {
	return now.Sub(s.adequateAt) < adequateLinkLifetime
}

// allowsOverlap reports whether the viewer's link would receive a segment that is saved now, after
// those up to number, with the margin that planBody needs. backlog is that of the egress queue.
func (s *slot) allowsOverlap(now time.Time, number uint64, newest *segment.Segment, backlog time.Duration) bool {
	if !s.isMeasuredAdequate(now) || s.highestNumber+1 < number {
		return false
	}
	var remainingTime time.Duration
	switch transferTime := s.link.predictTransferTime(len(newest.Body)); {
	case s.link.pending.Size > 0:
		remainingTime = max(s.link.predictTransferTime(s.link.pending.Size)-now.Sub(s.link.pending.StartedAt), 0)
	case s.receivedNumber < s.highestNumber:
		remainingTime = backlog + transferTime
	}
	if s.highestNumber < number {
		remainingTime += s.link.predictTransferTime(len(newest.Body))
	}
	nextTime := s.link.predictTransferTime(max(len(newest.Body), int(float64(s.bitrateBps)/8*newest.Duration.Seconds())))
	return remainingTime <= min(maxOverlapTime, resumableBudget-nextTime-nextTime/4)
}

// WaitForViewers returns once no viewer of stream on an adequate link still waits for segment
// number, or when ctx ends. The owner may then save the next segment ahead of the bitrate. That needs
// spare CPU time too: after an outage all streams have a backlog, and all viewers are reconnecting.
// If isFlush is true, it waits only for HLS players, which cannot skip.
func (s *Service) WaitForViewers(ctx context.Context, stream string, number uint64, isFlush bool) {
	scheduler, capacityBps := s.options.Scheduler, s.options.Self.CapacityBps
	isMainStream := s.slots.isMainStream(stream, capacityBps)
	if !isFlush {
		s.slots.recordPacing(time.Now(), stream, isMainStream)
	}
	mustWait := func() bool {
		switch {
		case s.options.IsSaturated():
			return true
		case isFlush:
			return s.slots.hasWaitingPlayer(time.Now(), stream, number, capacityBps)
		case scheduler.GetBusyTime() > maxCatchUpBusyTime && !isMainStream:
			return true
		}
		return s.slots.hasWaitingPlayer(time.Now(), stream, number, 0) || s.slots.hasWaitingViewer(time.Now(), stream, number, scheduler.GetBacklog())
	}
	for mustWait() && timing.SleepFor(ctx, pollInterval) {
	}
}

// recordPacing notes that the lag of the viewers of stream may be a result of paced saves. Those of
// a main stream fill the egress queue, so they delay all viewers.
func (t *slotTable) recordPacing(now time.Time, stream string, isMainStream bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	viewers, _ := t.findNewest(stream)
	pacedSlots := maps.Keys(viewers)
	if isMainStream {
		pacedSlots = maps.Values(t.slots)
	}
	for paced := range pacedSlots {
		paced.pace.pacedAt = now
	}
}

// isMainStream reports whether the overlapping segments of stream alone can keep the link busy for
// maxCatchUpBusyTime. That limit would then stop it from catching up.
func (t *slotTable) isMainStream(stream string, capacityBps int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	watching := t.audiences[stream]
	return watching != nil && 100*int64(len(watching.slots))*watching.getDeclaredBitrate() >= minMainStreamPercent*capacityBps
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

// hasWaitingViewer reports whether a viewer of stream needs more than maxOverlapTime for the segments up to
// number, on its own link or on that of this server. backlog is that of the egress queue.
func (t *slotTable) hasWaitingViewer(now time.Time, stream string, number uint64, backlog time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	viewers, newest := t.findNewest(stream)
	isWaiting, unclaimedBytes, rateBps := false, 0, t.budget.GetUnreservedBps()
	for candidate := range viewers {
		rateBps += candidate.bitrateBps
		if !candidate.waitsForSegment(now, number, newest) {
			continue
		}
		if isWaiting = true; !candidate.allowsOverlap(now, number, newest, backlog) {
			return true
		}
		if candidate.highestNumber < number {
			unclaimedBytes += len(newest.Body)
		}
	}
	return isWaiting && backlog+timing.ComputeTransferTime(unclaimedBytes, rateBps) > maxOverlapTime-jitterMargin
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

package delivery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// hasFirstPriority is also true on a new slot. Its viewer has lost time, and its link may be unable to make up for a wait.
func (p *poll) hasFirstPriority() bool {
	return p.isFirst || p.progress.history.GetHighestNumber() == 0
}

func describeSegment(described *segment.Segment) selection.Candidate {
	return selection.Candidate{SavedAt: described.SavedAt, Size: len(described.Body), Duration: described.Duration}
}

// chooseBody runs selection.ChooseSegment. proven must have a segment above after.
func (p *poll) chooseBody(ctx context.Context, proven provenSnapshot, after uint64, switchAt time.Time) {
	newest := proven.GetNewest()
	state := selection.State{
		CurrentAt: proven.currentAt, IsFirst: p.isFirst, IsBehind: newest.Number > after+1, Newest: p.describeRemainder(newest),
		BitrateBps: proven.Location.BitrateBps, IsNewPath: p.progress.history.GetHighestNumber() == 0, SwitchAt: switchAt, HasEnded: proven.Ended,
		IsSaturated: p.service.options.IsSaturated(), NewPathRoundTrip: p.estimateNewPathRoundTrip(),
	}
	var limited selection.Estimate
	state.Estimate, limited = p.extrapolateEstimate(findLargestAbove(proven.Snapshot, after), state.BitrateBps)
	var successor *segment.Segment
	if state.IsBehind && !p.isFirst {
		successor = p.findSuccessor(ctx, proven.Snapshot, after)
	}
	if successor != nil {
		state.Successor, state.FollowsJump = p.describeRemainder(successor), successor.Number > after+1
	}
	if !p.isFirst && p.grantedBytes == 0 {
		state.QueueDelay = p.service.options.Scheduler.GetBacklog()
	}
	state.Now = time.Now()
	if cmp.Or(successor, newest).SavedAt.Before(p.receivedAt) {
		state.ReplayedUntil = p.progress.replayedUntil
	}
	p.choice, p.needsMeasurement = selection.ChooseWithLimitedEstimate(state, limited)
	switch p.choice.Action {
	case selection.SendSuccessor:
		p.body = successor
	case selection.SendNewest:
		p.body = newest
	}
}

// estimateNewPathRoundTrip returns selection.State.NewPathRoundTrip.
func (p *poll) estimateNewPathRoundTrip() time.Duration {
	if self := &p.service.options.Self; p.progress.history.GetHighestNumber() == 0 && p.Region != self.Region {
		if origin, isKnown := p.service.options.Roster.GetRoster().GetCoordinates(p.Region); isKnown {
			return cluster.EstimateRoundTrip(origin, self.Coordinates)
		}
	}
	return 0
}

// extrapolateEstimate returns the estimate for a body of size bytes. limited differs from it if only much smaller bodies suggest a
// slower link.
func (p *poll) extrapolateEstimate(size int, bitrateBps int64) (unlimited, limited selection.Estimate) {
	unlimited, limited = p.progress.estimate, p.progress.estimate.LimitExtrapolation(size, bitrateBps)
	if p.after > 0 && p.after == p.progress.history.GetHighestNumber() { // The measured body was complete.
		unlimited = p.progress.estimate.BoundExtrapolation(p.progress.previousEstimate, size)
		limited = p.progress.estimate.BoundExtrapolation(p.progress.previousEstimate.LimitExtrapolation(size, bitrateBps), size)
	}
	return unlimited, limited
}

// findLargestAbove returns the size of the largest retained segment above after.
func findLargestAbove(snapshot *replica.Snapshot, after uint64) (size int) {
	for _, retained := range snapshot.Segments {
		if retained.Number > after {
			size = max(size, len(retained.Body))
		}
	}
	return size
}

func findOldestAbove(snapshot *replica.Snapshot, after uint64) *segment.Segment {
	return snapshot.Segments[slices.IndexFunc(snapshot.Segments, func(retained *segment.Segment) bool { return retained.Number > after })]
}

// getFetchDeadline returns until when the response can wait for a segment from another server.
func (p *poll) getFetchDeadline() time.Time {
	if p.isResume() || p.skipsHold {
		return time.Now().Add(timeouts.PathAllowance)
	}
	return p.getHeaderDeadline()
}

// mayFollowFreshSegment reports whether the predecessor of later may still reach a viewer by its deadline.
// A backlog is saved faster than its media time, so a long duration does not show that the predecessor is old.
func mayFollowFreshSegment(later *segment.Segment) bool {
	return time.Since(later.SavedAt)+min(later.Duration, timeouts.SegmentDuration) <= timeouts.BodyDeadline
}

// waitForOvertakenSegment fetches the next segment of a viewer that this server has served up to it, if a later one has just
// arrived first, as after a takeover inside a segment in parts. It returns actionRetry once that fetch has ended, and
// actionNoContent if the response is due before. Otherwise isDecided is false.
func (p *poll) waitForOvertakenSegment(ctx context.Context, state *pollState) (action responseAction, isDecided bool) {
	hasFirstParts := p.progress.streamedUntil.number == p.after+1
	isServed := p.progress.history.GetHighestNumber() == p.after || hasFirstParts
	if !state.hasNext || !isServed || p.isFirst || p.hasAwaitedSuccessor {
		return 0, false
	}
	oldest := findOldestAbove(state.proven.Snapshot, state.after)
	skipAt := oldest.SavedAt.Add(timeouts.SegmentDuration)
	if oldest.PartCount == 0 && !hasFirstParts || oldest.GetPreviousContentNumber() != state.after+1 || time.Until(skipAt) <= 0 {
		return 0, false
	}
	p.hasAwaitedSuccessor = true
	ctx, cancel := context.WithDeadline(ctx, timing.GetEarlier(p.getFetchDeadline(), skipAt))
	defer cancel()
	_, _ = p.audience.replica.FetchSegment(ctx, state.after+1) // The next snapshot has it, or a marker covers it.
	if p.hasFetched = ctx.Err() != nil; p.hasFetched && time.Until(skipAt) > 0 {
		return actionNoContent, true
	}
	return actionRetry, true
}

// findSuccessor returns the first saved segment above after, or nil. A replica starts with the newest segment, so a viewer
// that has just arrived may need an older one from another server.
func (p *poll) findSuccessor(ctx context.Context, snapshot *replica.Snapshot, after uint64) *segment.Segment {
	oldest := findOldestAbove(snapshot, after)
	if oldest.GetPreviousContentNumber() <= after {
		return oldest
	}
	isRepeat := after < p.progress.history.GetHighestNumber()
	if p.hasFetched || isRepeat || !mayFollowFreshSegment(oldest) {
		return nil
	}
	p.hasFetched = true
	ctx, cancel := context.WithTimeout(ctx, timeouts.PathAllowance)
	defer cancel()
	successor, err := p.FetchSegment(ctx, after+1)
	switch {
	case err == nil && !successor.IsGap:
		return successor
	case err == nil || errors.Is(err, segment.ErrExpired):
		return p.findFirstFreshSegment(ctx, oldest, after+1)
	}
	return nil // A marker covers the segment.
}

// findFirstFreshSegment returns the oldest segment with content from oldest down to above after that may still be in time.
// Any number of gaps may follow after, so it searches backwards.
func (p *poll) findFirstFreshSegment(ctx context.Context, oldest *segment.Segment, after uint64) *segment.Segment {
	for later := oldest; later.GetPreviousContentNumber() > after && mayFollowFreshSegment(later); {
		var err error
		if later, err = p.FetchSegment(ctx, later.GetPreviousContentNumber()); err != nil {
			break
		}
		if !later.IsGap && time.Since(later.SavedAt) < timeouts.OwedAge {
			oldest = later
		}
	}
	return oldest
}

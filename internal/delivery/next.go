package delivery

import (
	"cmp"
	"context"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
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
		IsSaturated: p.service.options.IsSaturated(),
	}
	var limited selection.Estimate
	state.Estimate, limited = p.extrapolateEstimate(findLargestAbove(proven.Snapshot, after), state.BitrateBps)
	if self := &p.service.options.Self; state.IsNewPath && p.Region != self.Region {
		if origin, isKnown := p.service.options.Roster.GetRoster().GetCoordinates(p.Region); isKnown {
			state.NewPathRoundTrip = cluster.EstimateRoundTrip(origin, self.Coordinates)
		}
	}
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

// findSuccessor returns the first saved segment above after, or nil. A replica starts with the newest segment, so a viewer
// that has just arrived may need an older one from another server.
func (p *poll) findSuccessor(ctx context.Context, snapshot *replica.Snapshot, after uint64) *segment.Segment {
	oldest := findOldestAbove(snapshot, after)
	if oldest.PreviousNumber <= after {
		return oldest
	}
	isRepeat := after < p.progress.history.GetHighestNumber()
	if p.hasFetched || isRepeat || time.Since(oldest.SavedAt)+oldest.Duration > timeouts.BodyDeadline {
		return nil
	}
	p.hasFetched = true
	ctx, cancel := context.WithTimeout(ctx, timeouts.PathAllowance)
	defer cancel()
	successor, _ := p.FetchSegment(ctx, after+1) // After an error, a marker covers the segment.
	if successor != nil && successor.IsGap {
		return oldest
	}
	return successor
}

package delivery

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// chooseNext sets p.body to the viewer's next segment, or to nil if the hold has ended, or returns a wait with Changed.
func (p *poll) chooseNext(ctx context.Context, writer http.ResponseWriter) (wait egress.Wait, err error) {
	for ctx.Err() == nil {
		after := max(p.after, p.minAfter)
		proven, err := p.waitForProof(ctx, p.isFirst)
		if err != nil {
			return wait, err
		}
		if !hasRendition(p.audience.replica, p.getSelector()) { // A new broadcast has other renditions. The next request moves the slot.
			p.body = nil
			return egress.Wait{}, nil
		}
		proven.Snapshot, after = p.skipGaps(proven.Snapshot, after)
		newest, holdDeadline, wakeAt := proven.GetNewest(), timing.GetLater(p.getHeaderDeadline(), p.deferredUntil), proven.expiresAt
		hasNext := newest != nil && newest.Number > after && (p.after > 0 || !proven.Ended)
		// The viewer lacks a segment for which it has no credit. Only a later one can carry the marker.
		isWithheld := !hasNext && newest != nil && newest.Number > p.after && (p.after > 0 || !proven.Ended)
		var switchAt time.Time
		if notice := p.GetRaidNotice(); notice.To != "" && notice != p.dueRaid { // A 204 ends the countdown.
			switchAt, holdDeadline = notice.SwitchAt, timing.GetEarlier(holdDeadline, notice.SwitchAt)
		}
		mayStream := p.mayStream(proven, switchAt)
		if mayStream && p.chooseParts(proven) {
			return egress.Wait{}, nil
		}
		wait = egress.Wait{GrantFrom: p.allowance.GetReadyTime(), MaxGrantBytes: p.getMaxLiveBytes()}
		wait.NeedsGrant = p.canWaitForGrant() && (!hasNext || len(findOldestAbove(proven.Snapshot, after).Body) <= wait.MaxGrantBytes)
		wait.CanDefer = wait.NeedsGrant && p.acceptsProcessing && !proven.Ended
		if hasNext {
			p.refuseAt = p.computeRefusalTime(proven.Snapshot, after)
		}
		switch p.body = nil; {
		case hasNext && p.grantedBytes == 0 && time.Until(p.refuseAt) <= 0 && p.service.options.Scheduler.IsOverloaded():
			return wait, p.shedViewer()
		case wait.CanDefer && p.grantedBytes == 0 && p.deferResponse(writer, holdDeadline):
			if p.service.options.IsSaturated() { // As in waitForProof, the proof has the whole hold.
				wakeAt = p.deferredUntil
			}
			if holdDeadline = p.deferredUntil; hasNext {
				wait.Pending, wait.GrantFrom = findOldestAbove(proven.Snapshot, after), time.Time{}
				wakeAt = timing.GetEarlier(wakeAt, timing.GetLater(p.refuseAt, time.Now().Add(egress.MaxTimeoutDelay)))
			}
		case hasNext:
			p.chooseBody(ctx, proven, after, switchAt)
			if p.choice.Action == selection.Refuse {
				return wait, p.refuseSlowLink(newest)
			}
			wakeAt = timing.GetEarlier(wakeAt, p.choice.Deadline)
		case proven.Ended && !proven.IsEndUnconfirmed(p.receivedAt):
			if isWithheld {
				return wait, p.newCreditProblem(newest)
			}
			if p.after == 0 || newest == nil && p.Token == "" {
				return wait, api.NewOfflineProblem(p.Stream)
			}
			return wait, api.NewEndedProblem(p.Stream, p.after)
		}
		if p.body != nil {
			limit := timing.GetEarlier(p.getHoldDeadline(), p.choice.LatestHeaders)
			if p.waitForCredit(ctx, limit, newest) {
				continue
			}
			maySend, isLate := p.isFirst, false
			if p.isOversized = len(p.body.Body) > wait.MaxGrantBytes && (p.isFirst || !p.reserveBurstTime(p.body)); !p.isOversized {
				if !maySend {
					maySend, isLate = p.waitForCapacityUntil(ctx, len(p.body.Body), proven.Location.BitrateBps, limit, p.getHeaderDeadline())
				}
			} else if maySend, err = p.waitForSpareCapacity(ctx, limit); err != nil {
				return egress.Wait{}, err
			}
			if isLate {
				p.body = nil
			}
			if isLate || maySend && p.claimBody() {
				return wait, nil
			}
			continue
		}
		needsHeaders := (p.isResume() || p.skipsHold) && !proven.Ended && p.deferredUntil.IsZero() // The viewer needs to know that this server runs.
		if needsHeaders || time.Until(holdDeadline) <= 0 {
			if isWithheld {
				return wait, p.newCreditProblem(newest)
			}
			if proven.Ended && p.after == 0 && switchAt.IsZero() { // A 204 would admit the viewer to a stream that is probably offline.
				return wait, causeStale
			}
			return wait, nil
		}
		wait.Changed, wait.Deadline = proven.Changed, timing.GetEarlier(wakeAt, holdDeadline)
		if mayStream && p.awaitsParts(proven) {
			wait.Changed = proven.PartsChanged
		}
		wait.NeedsGrant = wait.NeedsGrant && (wait.Pending != nil || newest != nil && newest.Number == after)
		return wait, nil
	}
	return wait, ctx.Err()
}

// deferResponse sends a 102 if the hold has ended on a server that lacks CPU time. That is the cheapest
// response that keeps the viewer from reconnecting. It reports whether a 102 still extends the hold.
func (p *poll) deferResponse(writer http.ResponseWriter, holdDeadline time.Time) bool {
	now := time.Now()
	if delay := now.Sub(holdDeadline); delay >= egress.MaxTimeoutDelay || delay >= 0 && p.service.options.IsSaturated() {
		writer.WriteHeader(http.StatusProcessing)
		p.deferredUntil = now.Add(timeouts.HoldTime) // The next 102 or response must precede the viewer's timeout.
	}
	return now.Before(p.deferredUntil)
}

// hasFirstPriority is also true on a new slot. Its viewer has lost time, and its link may be unable to make up for a wait.
func (p *poll) hasFirstPriority() bool {
	return p.isFirst || p.history.GetHighestNumber() == 0
}

// canWaitForGrant reports whether the next segment will be an ordinary live
// body. The concurrent requests of a replayed token would not use their grants.
func (p *poll) canWaitForGrant() bool {
	return p.otherRequestCount == 0 && !p.hasFirstPriority() && p.estimate.Time <= egress.MaxParkedTransferTime && p.GetRaidNotice().To == ""
}

func describeSegment(described *segment.Segment) selection.Candidate {
	return selection.Candidate{SavedAt: described.SavedAt, Size: len(described.Body), Duration: described.Duration}
}

// chooseBody runs selection.ChooseSegment. proven must have a segment above after.
func (p *poll) chooseBody(ctx context.Context, proven provenSnapshot, after uint64, switchAt time.Time) {
	newest := proven.GetNewest()
	state := selection.State{
		CurrentAt: proven.currentAt, IsFirst: p.isFirst, IsBehind: newest.Number > after+1, Newest: p.describeRemainder(newest),
		BitrateBps: proven.Location.BitrateBps, IsNewPath: p.history.GetHighestNumber() == 0, SwitchAt: switchAt, HasEnded: proven.Ended,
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
		if successor = p.findSuccessor(ctx, proven.Snapshot, after); successor != nil {
			state.Successor, state.FollowsJump = p.describeRemainder(successor), successor.Number > after+1
		}
	}
	if !p.isFirst && p.grantedBytes == 0 {
		state.QueueDelay = p.service.options.Scheduler.GetBacklog()
	}
	if state.Now = time.Now(); cmp.Or(successor, newest).SavedAt.Before(p.receivedAt) {
		state.ReplayedUntil = p.replayedUntil
	}
	switch p.choice, p.needsMeasurement = selection.ChooseWithLimitedEstimate(state, limited); p.choice.Action {
	case selection.SendSuccessor:
		p.body = successor
	case selection.SendNewest:
		p.body = newest
	}
}

// extrapolateEstimate returns the estimate for a body of size bytes. limited differs from it if only much smaller bodies suggest a slower link.
func (p *poll) extrapolateEstimate(size int, bitrateBps int64) (unlimited, limited selection.Estimate) {
	unlimited, limited = p.estimate, p.estimate.LimitExtrapolation(size, bitrateBps)
	if p.after > 0 && p.after == p.history.GetHighestNumber() { // The measured body was complete.
		unlimited = p.estimate.BoundExtrapolation(p.previousEstimate, size)
		limited = p.estimate.BoundExtrapolation(p.previousEstimate.LimitExtrapolation(size, bitrateBps), size)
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
	isRepeat := after < p.history.GetHighestNumber()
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

func (p *poll) newCreditProblem(withheld *segment.Segment) *api.Problem {
	p.service.metrics.refusals.WithLabelValues("repeat_limit").Inc()
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
		"the token has no credit for segment %d of stream %s after its repeats and switches", withheld.Number, p.Stream).WithRetryAfter(timeouts.ResumeAllowance)
}

// maxCanceledRequestCount requests of a slot may be canceled ones, whose end reaches this server after their successor.
const maxCanceledRequestCount = 3

// mayRetry is false for the concurrent requests of a replayed token, and for a resume, whose headers cannot wait.
func (p *poll) mayRetry() bool {
	return p.otherRequestCount <= maxCanceledRequestCount && !p.isResume()
}

// waitForCredit reports whether it has waited until p.body can be repeated. It does not wait beyond limit if a marker can cover p.body.
func (p *poll) waitForCredit(ctx context.Context, limit time.Time, newest *segment.Segment) bool {
	if p.body == newest {
		limit = p.getHoldDeadline()
	}
	retryAt := p.history.GetRetryTime()
	if !p.mayRetry() || p.body.Number > p.history.GetHighestNumber() || time.Until(retryAt) <= 0 || retryAt.After(limit) {
		return false
	}
	timing.SleepFor(ctx, time.Until(retryAt))
	p.grantedBytes = 0
	return true
}

// claimBody records that the slot receives p.body, or makes the response a 204 if the slot is no longer
// valid. If the token has been replayed too often, it raises p.minAfter to the slot's last segment and returns false.
func (p *poll) claimBody() bool {
	p.slot.mu.Lock()
	defer p.slot.mu.Unlock()
	if !p.slot.isValid() {
		p.body = nil
	} else if now := time.Now(); !p.slot.history.ClaimSegment(now, p.body.Number) && (!p.mayRetry() || !p.slot.history.ClaimRetry(now)) {
		p.minAfter = p.slot.history.GetHighestNumber()
		return false
	}
	p.slot.isRefused, p.slot.replayedUntil = false, p.choice.ReplayedUntil
	return true
}

package delivery

import (
	"context"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// responseAction is what a poll does next.
type responseAction uint8

const (
	// actionNoContent sends a 204.
	actionNoContent responseAction = iota
	// actionSendBody sends poll.body.
	actionSendBody
	// actionStreamParts sends the viewer's next segment as its parts arrive.
	actionStreamParts
	// actionWait suspends the request.
	actionWait
	// actionRetry follows a wait within the request, which has outdated the pollState.
	actionRetry
	// The remaining actions are refusals, which decideIdleAction returns and concludeIdlePoll converts to errors.
	actionRefuseCredit
	actionRefuseOffline
	actionRefuseEnded
	actionRefuseStale
)

// decision is the result of poll.chooseNext.
type decision struct {
	action responseAction
	// wait is set for actionWait.
	wait egress.Wait
	// refuseAt and isOversized are set for actionSendBody. The former is the result of computeRefusalTime, and the
	// latter is true if the body exceeds slot.getMaxLiveBytes.
	refuseAt    time.Time
	isOversized bool
}

// pollState is what one attempt to choose a response knows of the replica and of the viewer.
type pollState struct {
	// proven has no gaps, and newest is its newest segment or nil.
	proven provenSnapshot
	newest *segment.Segment
	// after is the highest number that the viewer cannot get.
	after uint64
	// hasNext is true if the viewer can get newest.
	hasNext bool
	// isWithheld is true if the viewer lacks a segment for which it has no credit. Only a later one can carry the marker.
	isWithheld bool
	// switchAt, unless zero, is the time of a raid that the viewer has yet to follow.
	switchAt time.Time
	// holdDeadline is when the 204 is due, and wakeAt when a wait must end for any other reason.
	holdDeadline, wakeAt time.Time
	mayStream            bool
	// grant is the request for link time that accompanies a wait.
	grant egress.Wait
}

// chooseNext decides the response, or the wait that precedes it. An error is a refusal, or the cause of a redirect.
func (p *poll) chooseNext(ctx context.Context, writer http.ResponseWriter) (decision, error) {
	for ctx.Err() == nil {
		proven, err := p.waitForProof(ctx, p.isFirst)
		if err != nil {
			return decision{}, err
		}
		if !hasRendition(p.audience.replica, p.getSelector()) {
			// The next request has the time for another replica, and a slot that can move to it.
			if p.isResume() || p.isSwitchPending() || time.Since(p.receivedAt) > timeouts.PathAllowance {
				return decision{action: actionNoContent}, nil
			}
			if err := p.followBroadcast(ctx); err != nil {
				return decision{}, err
			}
			continue
		}
		var isKnown bool
		if proven.Snapshot, isKnown = p.addLastContent(ctx, proven.Snapshot); !isKnown && proven.Ended {
			return decision{}, causeStale
		}
		state := p.describeState(proven)
		if decided, err := p.decideResponse(ctx, writer, &state); err != nil || decided.action != actionRetry {
			return decided, err
		}
	}
	return decision{}, ctx.Err()
}

func (p *poll) describeState(proven provenSnapshot) (state pollState) {
	p.missingNumber = findMissingNumber(proven.Snapshot)
	proven.Snapshot, state.after = skipGaps(proven.Snapshot, max(p.after, p.minAfter), p.awaitsNewSegment(proven.Snapshot))
	state.proven, state.newest = proven, proven.GetNewest()
	if state.newest != nil && (p.after > 0 || !proven.Ended) {
		state.hasNext = state.newest.Number > state.after
		state.isWithheld = !state.hasNext && state.newest.Number > p.after
	}
	state.wakeAt = proven.expiresAt
	state.holdDeadline = timing.GetLater(p.getHeaderDeadline(), p.deferredUntil)
	if notice := p.GetRaidNotice(); notice.To != "" && notice != p.progress.dueRaid { // A 204 ends the countdown.
		state.switchAt = notice.SwitchAt
		state.holdDeadline = timing.GetEarlier(state.holdDeadline, notice.SwitchAt)
	}
	state.mayStream = p.mayStream(proven, state.switchAt)
	return state
}

// decideResponse prefers, in this order: parts, shedding the viewer, a 102, a whole segment, and a response without a body.
func (p *poll) decideResponse(ctx context.Context, writer http.ResponseWriter, state *pollState) (decision, error) {
	if state.mayStream && p.chooseParts(state.proven) {
		return decision{action: actionStreamParts}, nil
	}
	if action, isDecided := p.waitForOvertakenSegment(ctx, state); isDecided {
		return decision{action: action}, nil
	}
	p.body = nil
	state.grant = p.describeGrant(state)
	var refuseAt time.Time
	if state.hasNext {
		refuseAt = p.computeRefusalTime(state.proven.Snapshot, state.after)
		if p.grantedBytes == 0 && time.Until(refuseAt) <= 0 && p.service.options.Scheduler.IsOverloaded() {
			return decision{}, p.shedViewer()
		}
	}
	if state.grant.CanDefer && p.grantedBytes == 0 && p.deferResponse(writer, state.holdDeadline) {
		state.extendHold(p.deferredUntil, refuseAt, p.service.options.IsSaturated())
	} else if state.hasNext {
		p.chooseBody(ctx, state.proven, state.after, state.switchAt)
		if p.choice.Action == selection.Refuse {
			return decision{}, p.refuseSlowLink(state.newest)
		}
		if p.choice.NeedsNewerProof {
			return decision{}, causeStale
		}
		if p.body != nil {
			return p.reserveBody(ctx, state, refuseAt)
		}
		state.wakeAt = timing.GetEarlier(state.wakeAt, p.choice.Deadline)
	}
	return p.concludeIdlePoll(state)
}

func (p *poll) describeGrant(state *pollState) egress.Wait {
	grant := egress.Wait{GrantFrom: p.progress.allowance.GetReadyTime(), MaxGrantBytes: p.getMaxLiveBytes()}
	grant.NeedsGrant = p.canWaitForGrant() &&
		(!state.hasNext || len(findOldestAbove(state.proven.Snapshot, state.after).Body) <= grant.MaxGrantBytes)
	grant.CanDefer = grant.NeedsGrant && p.acceptsProcessing && !state.proven.Ended
	return grant
}

// extendHold applies a 102. A viewer that lacks a segment then waits for its grant, until refuseAt.
func (s *pollState) extendHold(deferredUntil, refuseAt time.Time, isSaturated bool) {
	s.holdDeadline = deferredUntil
	if isSaturated { // As in waitForProof, the proof has the whole hold.
		s.wakeAt = deferredUntil
	}
	if s.hasNext {
		s.grant.Pending = findOldestAbove(s.proven.Snapshot, s.after)
		s.grant.GrantFrom = time.Time{}
		s.wakeAt = timing.GetEarlier(s.wakeAt, timing.GetLater(refuseAt, time.Now().Add(egress.MaxTimeoutDelay)))
	}
}

// reserveBody gets the credit and the link time for p.body, and then claims that segment for the slot.
func (p *poll) reserveBody(ctx context.Context, state *pollState, refuseAt time.Time) (decision, error) {
	limit := timing.GetEarlier(p.getHoldDeadline(), p.choice.LatestHeaders)
	if p.waitForCredit(ctx, limit, state.newest) {
		return decision{action: actionRetry}, nil
	}
	size := len(p.body.Body)
	isOversized := size > state.grant.MaxGrantBytes && (p.isFirst || !p.reserveBurstTime(p.body))
	maySend, isLate := true, false
	if isOversized {
		var err error
		maySend, err = p.waitForSpareCapacity(ctx, limit)
		if err != nil {
			return decision{}, err
		}
	} else if !p.isFirst {
		maySend, isLate = p.waitForCapacityUntil(ctx, size, state.proven.Location.BitrateBps, limit, p.getHeaderDeadline())
	}
	switch {
	case isLate:
		return decision{action: actionNoContent}, nil
	case !maySend:
		return decision{action: actionRetry}, nil
	}
	return decision{action: p.claimBody(), refuseAt: refuseAt, isOversized: isOversized}, nil
}

// idlePoll describes a poll for which the server has no body now.
type idlePoll struct {
	// hasEnded is true if the broadcast has ended. isEndFinal is true if a proof from after the request confirms that,
	// and the viewer can get no further segment.
	hasEnded, isEndFinal bool
	// isTakenDown is true if a takedown has caused that end.
	isTakenDown bool
	isWithheld  bool
	// isJoin is true if the viewer has had no segment of the stream, and isUnknown if the stream has none and the viewer no token.
	isJoin, isUnknown bool
	awaitsRaid        bool
	// isResponseDue is true at the end of the hold, or if the viewer needs to know at once that this server runs.
	isResponseDue bool
}

// decideIdleAction returns actionWait, actionNoContent or a refusal.
func decideIdleAction(idle idlePoll) responseAction {
	switch {
	case !idle.isEndFinal && !idle.isResponseDue:
		return actionWait
	case idle.isWithheld:
		return actionRefuseCredit
	case idle.isEndFinal && (idle.isJoin || idle.isUnknown):
		return actionRefuseOffline
	case idle.isEndFinal:
		return actionRefuseEnded
	case idle.hasEnded && idle.isJoin && !idle.awaitsRaid: // A 204 would admit the viewer to a stream that is probably offline.
		return actionRefuseStale
	case idle.isTakenDown: // A 204 would keep the viewer, and a 410 would deny a new broadcast.
		return actionRefuseStale
	}
	return actionNoContent
}

// concludeIdlePoll applies decideIdleAction.
func (p *poll) concludeIdlePoll(state *pollState) (decision, error) {
	hasEnded := state.proven.Ended
	needsHeaders := (p.isResume() || p.skipsHold) && !hasEnded && p.deferredUntil.IsZero()
	action := decideIdleAction(idlePoll{
		hasEnded:      hasEnded,
		isEndFinal:    hasEnded && !state.hasNext && !state.proven.IsEndUnconfirmed(p.receivedAt),
		isTakenDown:   hasEnded && p.audience.replica.IsEndedByTakedown(),
		isWithheld:    state.isWithheld,
		isJoin:        p.after == 0,
		isUnknown:     state.newest == nil && p.Token == "",
		awaitsRaid:    !state.switchAt.IsZero(),
		isResponseDue: needsHeaders || time.Until(state.holdDeadline) <= 0,
	})
	switch action {
	case actionRefuseCredit:
		return decision{}, p.newCreditProblem(state.newest)
	case actionRefuseOffline:
		return decision{}, api.NewOfflineProblem(p.Stream)
	case actionRefuseEnded:
		return decision{}, api.NewEndedProblem(p.Stream, p.after)
	case actionRefuseStale:
		return decision{}, causeStale
	case actionWait:
		return decision{action: actionWait, wait: p.planWait(state)}, nil
	}
	return decision{action: actionNoContent}, nil
}

// planWait returns the wait for the next change of the replica.
func (p *poll) planWait(state *pollState) egress.Wait {
	wait := state.grant
	wait.Deadline = timing.GetEarlier(state.wakeAt, state.holdDeadline)
	wait.Changed = state.proven.Changed
	if state.mayStream && p.awaitsParts(state.proven) {
		wait.Changed = state.proven.PartsChanged
	}
	wait.NeedsGrant = wait.NeedsGrant && (wait.Pending != nil || state.newest != nil && state.newest.Number == state.after)
	return wait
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

// canWaitForGrant reports whether the next segment will be an ordinary live
// body. The concurrent requests of a replayed token would not use their grants.
func (p *poll) canWaitForGrant() bool {
	return p.otherRequestCount == 0 && !p.hasFirstPriority() && p.progress.estimate.Time <= egress.MaxParkedTransferTime &&
		p.GetRaidNotice().To == ""
}

package delivery

import (
	"context"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/replica"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// plannedBody is the response to a poll. Its segment is nil for a 204.
type plannedBody struct {
	selection.Choice
	segment *segment.Segment
	isFirst bool
	// grantedBytes need no further grant. isSpare is true if they are spare capacity.
	grantedBytes int
	isSpare      bool
}

// waitForNext returns the viewer's next body, or none if the hold ends first.
func (p *poll) waitForNext(ctx context.Context) (plannedBody, error) {
	after, holdDeadline := p.after, p.getHoldDeadline()
	isFirst := after == 0 || p.request.Token == "" || p.progress.isRefused
	for grantedBytes := 0; ; {
		proven, err := p.waitForProof(ctx, isFirst)
		if err != nil {
			return plannedBody{}, err
		}
		wakeAt := holdDeadline
		newest := proven.GetNewest()
		hasNext := newest != nil && newest.Number > after && (after > 0 || !proven.Ended)
		if hasNext && (isFirst || proven.Ended || newest.Number > after+1 || !p.wouldDelayRaid()) {
			body := p.chooseBody(ctx, proven, after, isFirst, grantedBytes)
			if body.Action == selection.Refuse {
				return plannedBody{}, p.refuseSlowLink(newest)
			}
			if body.segment != nil {
				if p.waitForCapacity(ctx, &body) && p.claimBody(body, &after) {
					return body, nil
				}
				if ctx.Err() != nil {
					return plannedBody{}, ctx.Err()
				}
				continue
			}
			wakeAt = timing.GetEarlier(wakeAt, body.Deadline)
		} else if proven.Ended && !proven.IsEndUnconfirmed(p.receivedAt) {
			if after > 0 && (newest != nil || p.request.Token != "") {
				return plannedBody{}, api.NewProblem(http.StatusGone, api.ProblemBroadcastEnded,
					"the broadcast of stream %s has ended and has no segment after %d", p.request.Stream, after)
			}
			if wakeAt = p.receivedAt.Add(timeouts.RestartWait); !time.Now().Before(wakeAt) {
				return plannedBody{}, api.NewOfflineProblem(p.request.Stream)
			}
		} else if p.isResume() && !proven.Ended {
			return plannedBody{}, nil // The viewer needs to know that this server runs.
		}
		if notice := p.GetRaidNotice(); notice.To != "" && notice != p.progress.dueRaid && notice.SwitchAt.Before(holdDeadline) {
			holdDeadline, wakeAt = notice.SwitchAt, timing.GetEarlier(wakeAt, notice.SwitchAt) // The viewer switches on this connection.
		}
		if time.Until(holdDeadline) <= 0 {
			return plannedBody{}, nil
		}
		wakeAt = timing.GetEarlier(wakeAt, proven.expiresAt)
		grantFrom := wakeAt
		if !isFirst && newest != nil && newest.Number == after && p.canWaitForGrant() {
			grantFrom = p.progress.allowance.GetReadyTime()
		}
		if grantedBytes, err = p.service.options.Scheduler.WaitForChange(ctx, proven.Changed, wakeAt, grantFrom); err != nil {
			return plannedBody{}, err
		}
	}
}

// canWaitForGrant reports whether the next segment will be an ordinary live
// body. The concurrent requests of a replayed token would not use their grants.
func (p *poll) canWaitForGrant() bool {
	return p.isOnlyRequest && p.progress.estimate.Time <= egress.MaxParkedTransferTime && p.GetRaidNotice().To == ""
}

// wouldDelayRaid reports whether a body that is queued now might still occupy the connection at the
// viewer's announced switch. A viewer that stays gets that body after the 204 that ends the countdown.
func (p *poll) wouldDelayRaid() bool {
	notice := p.GetRaidNotice()
	return notice.To != "" && notice != p.progress.dueRaid &&
		time.Until(notice.SwitchAt) < p.service.options.Scheduler.GetBacklog()+timeouts.PathAllowance
}

// chooseBody runs selection.ChooseSegment. proven must have a segment above after.
func (p *poll) chooseBody(ctx context.Context, proven provenSnapshot, after uint64, isFirst bool, grantedBytes int) plannedBody {
	newest := proven.GetNewest()
	state := selection.State{
		CurrentAt: proven.currentAt, IsFirst: isFirst, IsBehind: newest.Number > after+1,
		Newest: selection.Candidate{SavedAt: newest.SavedAt, Size: len(newest.Body)}, Estimate: p.progress.estimate,
		IsNewPath: p.progress.history.GetHighestNumber() == 0,
	}
	var successor *segment.Segment
	if state.IsBehind && !isFirst {
		successor = p.findSuccessor(ctx, proven.Snapshot, after)
	}
	if successor != nil {
		state.Successor = selection.Candidate{SavedAt: successor.SavedAt, Size: len(successor.Body)}
		if grantedBytes == 0 {
			state.QueueDelay = p.service.options.Scheduler.GetBacklog()
		}
	}
	state.Now = time.Now()
	body := plannedBody{Choice: selection.ChooseSegment(state), isFirst: isFirst, grantedBytes: grantedBytes}
	switch body.Action {
	case selection.SendSuccessor:
		body.segment = successor
	case selection.SendNewest:
		body.segment = newest
	}
	return body
}

// findSuccessor returns segment after+1, or nil. A replica starts with the newest segment, so a viewer
// that has just arrived may need an older one from another server.
func (p *poll) findSuccessor(ctx context.Context, snapshot *replica.Snapshot, after uint64) *segment.Segment {
	oldest := snapshot.Segments[slices.IndexFunc(snapshot.Segments, func(retained *segment.Segment) bool { return retained.Number > after })]
	if oldest.Number == after+1 {
		return oldest
	}
	isRepeat := after < p.progress.history.GetHighestNumber()
	if p.hasFetched || isRepeat || oldest.PreviousNumber <= after || time.Since(oldest.SavedAt)+oldest.Duration > timeouts.BodyDeadline {
		return nil
	}
	p.hasFetched = true
	ctx, cancel := context.WithTimeout(ctx, timeouts.PathAllowance)
	defer cancel()
	successor, err := p.FetchSegment(ctx, after+1)
	if err != nil {
		p.service.options.Logger.Debug("backfill failed", "stream", p.request.Stream, "number", after+1, "error", err)
		return nil
	}
	return successor
}

// waitForCapacity reports whether body may be sent now: on the viewer's reserved rate, on spare
// capacity, or because it can wait no longer. After false, time has passed and the choice is outdated.
func (p *poll) waitForCapacity(ctx context.Context, body *plannedBody) bool {
	limit := timing.GetEarlier(p.progress.allowance.GetReadyTime(), timing.GetEarlier(p.getHoldDeadline(), body.LatestStart))
	if !body.LatestMarker.IsZero() {
		limit = timing.GetEarlier(limit, body.LatestMarker)
	}
	if body.isFirst || !time.Now().Before(limit) {
		return true
	}
	if p.service.options.Scheduler.AcquireGrant(ctx, egress.ClassCatchUp, len(body.segment.Body), limit) == nil {
		body.grantedBytes, body.isSpare = len(body.segment.Body), true
	}
	return body.isSpare
}

// claimBody reports whether the slot may receive body, and records it if so. Otherwise the token has
// been replayed too often, and it raises after to the last segment that the slot has had.
func (p *poll) claimBody(body plannedBody, after *uint64) (isClaimed bool) {
	now, number := time.Now(), body.segment.Number
	p.slot.updateProgress(func(progress *viewerProgress) {
		if p.slot.audience != p.audience { // The slot was removed or switched since this request arrived.
			isClaimed, *after = progress.history.ClaimSwitch(now), number
			return
		}
		if isClaimed = progress.history.ClaimSegment(now, number); !isClaimed {
			*after = progress.history.GetHighestNumber()
			return
		}
		progress.pendingNumber, progress.isRefused = number, false
		if !body.isFirst && !body.isSpare {
			progress.allowance.ChargeBody(now, len(body.segment.Body), p.audience.getDeclaredBitrate())
		}
	})
	return isClaimed
}

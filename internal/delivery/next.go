package delivery

import (
	"context"
	"net/http"
	"slices"
	"sort"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/replica"
	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// restartGrace is how long a join waits on an ended broadcast. The directory sent the viewer
	// here because it knows of a new one, whose first segment is then in flight.
	restartGrace = time.Second
	// busyQueueTime is how long a live delivery may wait on a link without spare time.
	// It also keeps the lag of a viewer near 3 s, which leaves time to resume after a crash.
	busyQueueTime = 2600 * time.Millisecond
	// slowStartTime is what a new connection to a distant region adds to a first body.
	slowStartTime = 900 * time.Millisecond
	// maxBlindResumeAge is the oldest segment that is sent to a viewer that lost its server before
	// its link was measured. A 2 s segment of this age is in time even at half the bitrate.
	maxBlindResumeAge = 1500 * time.Millisecond
	// slowLinkBackfillTimeout bounds the fetches for a viewer that is seconds behind, and skips anyway.
	slowLinkBackfillTimeout = 400 * time.Millisecond
	// maxBackfillCount bounds the fetches for one request.
	maxBackfillCount = 16
)

// waitForNext returns the segment to send to a viewer whose last one is after, or 0 if it has none.
// It returns a nil segment if there is none within holdTime.
func (s *Session) waitForNext(ctx context.Context, after uint64) (*segment.Segment, egress.Transfer, error) {
	isJoin := after == 0 || s.request.Token == ""
	var queueTime time.Duration
	if !s.hasSlot {
		queueTime = slowStartTime
	}
	var isLinkBusy bool
	holdUntil := s.limitWait(holdTime)
	initialNewest := getNewest(s.audience.replica.GetSnapshot())
	for {
		snapshot, proofExpiresAt, err := s.waitForProof(ctx, isJoin)
		if err != nil {
			return nil, egress.Transfer{}, err
		}
		chosen, err := s.chooseNext(ctx, snapshot, isJoin, selector{
			after: after, queueTime: queueTime, holdUntil: holdUntil, hints: s.hints,
			isFreshest: snapshot.Ended || getNewest(snapshot) != initialNewest,
		})
		if err != nil {
			return nil, egress.Transfer{}, err
		}
		now := time.Now()
		if chosen.segment != nil {
			transfer := egress.Transfer{Class: egress.ClassLive, Deadline: chosen.latestStart, FlushAt: holdUntil}
			if isJoin {
				transfer.Class = egress.ClassFirst
			} else if !isLinkBusy && chosen.segment != getNewest(snapshot) && s.exceedsReservation(now) {
				// The viewer catches up faster than its reservation, which it may do only on spare
				// link time. Otherwise the viewers of a recovered stream would starve the others.
				deadline := timing.GetEarlier(timing.GetEarlier(s.pace.withinRateAt, holdUntil), chosen.latestStart.Add(-busyQueueTime))
				if s.service.options.Scheduler.AcquireGrant(ctx, egress.ClassCatchUp, len(chosen.segment.Body), deadline) != nil {
					if isLinkBusy = true; s.pace.maySkipEarly(time.Now(), chosen.segment, getNewest(snapshot)) {
						queueTime = busyQueueTime
					}
					continue
				}
				transfer.IsGranted = true
			}
			var isClaimed bool
			if isClaimed, after = s.service.slots.claimSegment(now, s.attachment, chosen.segment.Number); !isClaimed {
				continue // The token was replayed: skip to a segment that the slot has not had.
			}
			return chosen.segment, transfer, nil
		}
		if !now.Before(holdUntil) {
			return nil, egress.Transfer{}, nil
		}
		wakeAt := timing.GetEarlier(holdUntil, proofExpiresAt)
		if !chosen.waitUntil.IsZero() {
			wakeAt = timing.GetEarlier(wakeAt, chosen.waitUntil)
		}
		if err := s.waitForChange(ctx, snapshot.Changed, time.Until(wakeAt)); err != nil {
			return nil, egress.Transfer{}, err
		}
	}
}

// chooseNext completes and runs choice. It returns the zero selection if snapshot has nothing above choice.after.
func (s *Session) chooseNext(ctx context.Context, snapshot *replica.Snapshot, isJoin bool, choice selector) (selection, error) {
	newest, after := getNewest(snapshot), choice.after
	isOffline, hasNoSuccessor := isJoin && snapshot.Ended && (after == 0 || newest == nil), newest == nil || newest.Number <= after
	switch {
	case (isOffline || hasNoSuccessor) && snapshot.IsEndUnconfirmed(s.receivedAt):
		return selection{}, nil
	case isOffline:
		if waitUntil := s.receivedAt.Add(restartGrace); time.Now().Before(waitUntil) {
			return selection{waitUntil: waitUntil}, nil
		}
		return selection{}, api.NewOfflineProblem(s.request.Stream)
	case hasNoSuccessor:
		if snapshot.Ended {
			return selection{}, api.NewProblem(http.StatusGone, api.ProblemBroadcastEnded,
				"the broadcast of stream %s has ended and has no segment after %d", s.request.Stream, after)
		}
		return selection{}, nil
	case isJoin:
		return selection{segment: newest, latestStart: time.Now().Add(holdTime)}, nil
	}
	if err := s.checkUnmeasuredLink(snapshot, after); err != nil {
		return selection{}, err
	}
	choice.candidates = s.listCandidates(ctx, snapshot, after)
	choice.now, choice.link = time.Now(), s.link
	if s.link.transferTime == 0 && !s.hasSlot && choice.now.Sub(choice.candidates[0].SavedAt) > maxBlindResumeAge {
		choice.link, choice.isLinkAssumed = assumeHalfRateLink(newest), true
		if s.hints.HasWait { // Such a client omits its report only after a refusal for a slow link.
			choice.link.kind = sampleSlow
		}
	}
	chosen := choice.selectSegment()
	if chosen.isRefused {
		return selection{}, s.refuseSlowLink(
			"at an estimated %v for one segment, segment %d would arrive more than 6 s after it was saved",
			choice.link.transferTime.Round(time.Millisecond), newest.Number)
	}
	return chosen, nil
}

// listCandidates returns the segments above after, which snapshot must have at least one of. It
// fetches those that the replica lacks, newest first, until one is too old to be sent.
func (s *Session) listCandidates(ctx context.Context, snapshot *replica.Snapshot, after uint64) []*segment.Segment {
	if s.link.isSlow() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, slowLinkBackfillTimeout)
		defer cancel()
	}
	retained := snapshot.Segments
	candidates := retained[sort.Search(len(retained), func(i int) bool { return retained[i].Number > after }):]
	for fetchCount, index := 0, len(candidates)-1; index >= 0 && fetchCount < maxBackfillCount; {
		previousNumber := candidates[index].PreviousNumber
		if previousNumber <= after || time.Since(candidates[index].SavedAt) > deliveryBudget {
			break
		}
		if index > 0 && candidates[index-1].Number == previousNumber {
			index--
			continue
		}
		fetchCount++
		fetched, err := s.FetchSegment(ctx, previousNumber)
		if err != nil {
			s.service.options.Logger.Debug("backfill failed", "stream", s.request.Stream, "number", previousNumber, "error", err)
			break
		}
		candidates = slices.Insert(slices.Clip(candidates), index, fetched) // Clip forces a copy.
	}
	return candidates
}

// FetchSegment returns a segment of the session's stream, from memory or from another server. It
// returns within holdTime of the request.
func (s *Session) FetchSegment(ctx context.Context, number uint64) (*segment.Segment, error) {
	ctx, cancel := context.WithDeadline(ctx, s.limitWait(holdTime))
	defer cancel()
	return s.audience.replica.FetchSegment(ctx, number)
}

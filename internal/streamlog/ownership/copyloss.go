package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timing"
)

// copyLoss is what the holders know of the time for which a window has had only one copy. It outlasts
// a change of partner, so a repair that starts again on another server keeps its deadline.
type copyLoss struct {
	// partnerLacksSince is the time from which this holder's partners have lacked segments, or zero.
	partnerLacksSince time.Time
	// selfLacksSince is the same for this holder, as its partner reports it. It is zero while a third server has a copy.
	selfLacksSince time.Time
	// inheritedSince is selfLacksSince as former partners reported it, until this holder has the whole window.
	// A new partner does not know that time.
	inheritedSince time.Time

	// formerPartner had the whole window at partnerLacksSince.
	formerPartner metadata.Holder
	// uncopiedRanges has the numbers that every partner since partnerLacksSince has lacked. It is nil until one reports.
	uncopiedRanges numberRanges
	// spareAt is the send time of the newest ping that found formerPartner running with an intact copy.
	spareAt time.Time
	// The fields below describe the partner at the last call of trackPartner.
	partner        metadata.Holder
	partnerHeardAt time.Time
	// lostPartner is the partner if it has failed or was just replaced. needsScrub is true until TakeStreamsToScrub reports that loss.
	lostPartner metadata.Holder
	needsScrub  bool
}

// getSelfLacksSince returns the time from which the deadline of this holder's repair counts, or zero.
func (l *copyLoss) getSelfLacksSince() time.Time {
	return timing.GetEarlierNonzero(l.selfLacksSince, l.inheritedSince)
}

func (l *copyLoss) hasDeadline() bool { return !l.getSelfLacksSince().IsZero() }

// trackPartner dates the loss of a copy when the partner of a holder changes.
func (s *stream) trackPartner() {
	loss := &s.repair.loss
	if s.getPartner() == loss.partner && !s.hasPartnerFailed() {
		loss.lostPartner = metadata.Holder{}
	} else if loss.partner != loss.lostPartner {
		loss.lostPartner, loss.needsScrub = loss.partner, true
	}
	if partner := s.getPartner(); partner != loss.partner {
		if loss.partnerLacksSince.IsZero() {
			loss.partnerLacksSince, loss.formerPartner, loss.spareAt = loss.partnerHeardAt, loss.partner, time.Time{}
		}
		loss.partner, loss.inheritedSince = partner, loss.getSelfLacksSince()
	}
	if s.repair.countMissing() == 0 {
		loss.inheritedSince = time.Time{}
	}
	loss.partnerHeardAt = timing.GetEarlier(s.silentSince, s.node.now)
	if s.hasSpareCopy() {
		loss.partnerLacksSince = timing.GetLater(loss.partnerLacksSince, loss.spareAt)
	}
}

// TakeStreamsToScrub returns the streams that have lost a partner since the last call. This server's copies may be the only
// ones, and a replaced partner can supply a damaged segment only until it stops.
func (n *Node) TakeStreamsToScrub() (names []string) {
	for _, s := range n.streams {
		if s.repair.loss.needsScrub {
			names, s.repair.loss.needsScrub = append(names, s.name), false
		}
	}
	return names
}

// hasSpareCopy reports whether the former partner still has the window, whatever has replaced it. While this holder
// lacks segments too, that copy may be the only one.
func (s *stream) hasSpareCopy() bool {
	loss := &s.repair.loss
	return loss.formerPartner.ID != "" && s.repair.countFetchable() == 0 && s.node.now.Sub(loss.spareAt) <= confirmationLifetime
}

// hasFailedCopy returns StreamStatus.HasFailedCopy for a server that is no holder.
func (s *stream) hasFailedCopy() bool {
	for _, stored := range s.window.byNumber {
		if !stored.isIntact() {
			return true
		}
	}
	return !s.node.disk.isHealthy(s.node.now)
}

// handleFormerStatus handles the answer of a server other than the partner.
func (s *stream) handleFormerStatus(sender metadata.Holder, status *logpb.StreamStatus, sentAt time.Time) {
	if loss := &s.repair.loss; sender == loss.formerPartner && !status.HasFailedCopy {
		loss.spareAt = timing.GetLater(loss.spareAt, sentAt)
	}
}

// describeRepair fills the fields of status that handleRepairStatus reads.
func (s *stream) describeRepair(status *logpb.StreamStatus) {
	status.IsRepairing = s.repair.countFetchable() > 0
	status.MissingRanges, status.UncopiedRanges = newNumberRanges(s.repair.listNumbers()), s.repair.loss.uncopiedRanges
	since := s.repair.loss.partnerLacksSince
	if status.IsRepairing {
		since = timing.GetEarlierNonzero(since, s.repair.loss.inheritedSince)
	}
	if !since.IsZero() && !s.hasSpareCopy() {
		status.CopyLossNanos = max(int64(s.node.now.Sub(since)), 1)
	}
}

// handleRepairStatus precedes the update of confirmedAt.
func (s *stream) handleRepairStatus(status *logpb.StreamStatus) {
	loss := &s.repair.loss
	if s.confirmedAt.IsZero() {
		s.repair.urgentRanges = status.UncopiedRanges
		slices.SortFunc(s.repair.queue, s.repair.compareKeys)
	}
	loss.uncopiedRanges = loss.uncopiedRanges.intersectRanges(status.MissingRanges)
	if !status.IsRepairing {
		loss.partnerLacksSince, loss.formerPartner, loss.uncopiedRanges = time.Time{}, metadata.Holder{}, nil
	} else if loss.partnerLacksSince.IsZero() {
		loss.partnerLacksSince = s.node.now
	}
	if loss.selfLacksSince = (time.Time{}); status.CopyLossNanos > 0 {
		loss.selfLacksSince = s.node.now.Add(-time.Duration(status.CopyLossNanos))
	}
}

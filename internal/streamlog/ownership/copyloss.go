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
	// uncopiedRanges has the positions that every partner since partnerLacksSince has lacked. It is nil until one reports.
	uncopiedRanges positionRanges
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
func (r *repair) trackPartner() {
	s := r.stream
	loss := &r.loss
	if s.getPartner() == loss.partner && !s.detector.hasPartnerFailed() {
		loss.lostPartner = metadata.Holder{}
	} else if loss.partner != loss.lostPartner {
		loss.lostPartner, loss.needsScrub = loss.partner, true
	}
	if partner := s.getPartner(); partner != loss.partner {
		if loss.partnerLacksSince.IsZero() {
			loss.partnerLacksSince = loss.partnerHeardAt
			loss.formerPartner = loss.partner
			loss.spareAt = time.Time{}
		}
		loss.partner, loss.inheritedSince = partner, loss.getSelfLacksSince()
	}
	if r.countMissing() == 0 {
		loss.inheritedSince = time.Time{}
	}
	loss.partnerHeardAt = timing.GetEarlier(s.detector.unresponsiveSince, s.node.now)
	if r.hasSpareCopy() {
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
func (r *repair) hasSpareCopy() bool {
	loss := &r.loss
	return loss.formerPartner.ID != "" && r.countFetchable() == 0 && r.stream.node.now.Sub(loss.spareAt) <= confirmationLifetime
}

// hasFailedCopy returns StreamStatus.HasFailedCopy for a server that is no holder.
func (w *window) hasFailedCopy() bool {
	for _, stored := range w.byPosition {
		if !stored.isIntact() {
			return true
		}
	}
	return !w.stream.node.disk.isHealthy(w.stream.node.now) || w.stream.node.hasReadFault()
}

// handleFormerStatus handles the answer of a server other than the partner.
func (r *repair) handleFormerStatus(sender metadata.Holder, status *logpb.StreamStatus, sentAt time.Time) {
	if loss := &r.loss; sender == loss.formerPartner && !status.HasFailedCopy {
		loss.spareAt = timing.GetLater(loss.spareAt, sentAt)
	}
}

// describeRepair fills the fields of status that handleRepairStatus reads.
func (r *repair) describeRepair(status *logpb.StreamStatus) {
	status.IsRepairing = r.countFetchable() > 0
	status.MissingRanges, status.UncopiedRanges = newPositionRanges(r.listPositions()), r.loss.uncopiedRanges
	since := r.loss.partnerLacksSince
	if status.IsRepairing {
		since = timing.GetEarlierNonzero(since, r.loss.inheritedSince)
	}
	if !since.IsZero() && !r.hasSpareCopy() {
		status.CopyLossNanos = max(int64(r.stream.node.now.Sub(since)), 1)
	}
}

// handleRepairStatus precedes the update of confirmedAt.
func (r *repair) handleRepairStatus(status *logpb.StreamStatus) {
	s := r.stream
	loss := &r.loss
	if s.detector.confirmedAt.IsZero() {
		r.urgentRanges = status.UncopiedRanges
		slices.SortFunc(r.queue, r.compareKeys)
	}
	loss.uncopiedRanges = loss.uncopiedRanges.intersectRanges(status.MissingRanges)
	if !status.IsRepairing {
		loss.partnerLacksSince = time.Time{}
		loss.formerPartner = metadata.Holder{}
		loss.uncopiedRanges = nil
	} else if loss.partnerLacksSince.IsZero() {
		loss.partnerLacksSince = s.node.now
	}
	loss.selfLacksSince = (time.Time{})
	if status.CopyLossNanos > 0 {
		loss.selfLacksSince = s.node.now.Add(-time.Duration(status.CopyLossNanos))
	}
}

package ownership

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// hasRestartedRetention reports whether e may stay noticeably longer than Retention from its save.
func (e *entry) hasRestartedRetention() bool {
	return e.expiresAt.Sub(e.savedAt) > Retention+expiryScanInterval
}

// getListedExpiry returns the expiry of stored for a listing. A restart returns no segment to the window.
func (s *stream) getListedExpiry(stored *entry) time.Time {
	if s.heldBeforeStart != nil && stored.Number <= s.heldBeforeStart.WindowEndedThrough {
		return timing.GetEarlier(stored.expiresAt, s.node.now)
	}
	if !stored.partnerExpiresAt.IsZero() {
		return timing.GetEarlier(stored.expiresAt, stored.partnerExpiresAt)
	}
	return stored.expiresAt
}

// findWindowEndedNumber returns the highest number whose window has ended, or ends before a HeldStream of now is replaced on disk.
func (s *stream) findWindowEndedNumber() (number uint64) {
	if s.heldBeforeStart != nil {
		number = s.heldBeforeStart.WindowEndedThrough
	}
	latestExpiry := s.node.now.Add(Retention - segment.WindowDuration + expiryScanInterval)
	for _, e := range s.window.byNumber {
		if s.getListedExpiry(e).Before(latestExpiry) {
			number = max(number, e.Number)
		}
	}
	return number
}

// mergedListing is the epoch of a partner's listing, and whether this server has had the whole window at its merge.
type mergedListing struct {
	epoch      uint64
	isComplete bool
}

// ListPartnersToMerge returns, by stream, the partner whose listing MergePartnerListing needs. That is once in
// each epoch, and again after a repair, whose source may have restarted.
func (n *Node) ListPartnersToMerge(now time.Time) map[string]cluster.NodeID {
	n.beginEvent(now)
	partners := make(map[string]cluster.NodeID)
	for _, s := range n.streams {
		merged := s.window.mergedListing
		if s.isCurrent() && (merged.epoch != s.record.Epoch || (!merged.isComplete && s.repair.countMissing() == 0 && len(s.listMissing()) == 0)) {
			partners[s.name] = s.getPartner().ID
		}
	}
	return partners
}

// MergePartnerListing keeps what this server's listings need without the partner: the durations of the expired
// segments, the time of an end, and the expiry of segments whose retention has started again. It changes no retention.
func (n *Node) MergePartnerListing(now time.Time, name string, listing *ingestpb.DescribeResponse) {
	n.beginEvent(now)
	s := n.findHeldStream(name, listing.GetRoute().GetEpoch())
	if s == nil {
		return
	}
	s.window.mergedListing = mergedListing{epoch: s.record.Epoch, isComplete: len(s.listMissing()) == 0}
	s.lowerReturnDeadline(listing.EndNumber, now.Add(time.Duration(listing.ReturnDelayNanos)))
	for seconds, number := range listing.ExpiredNumbers {
		s.window.expiredNumbers[seconds] = max(s.window.expiredNumbers[seconds], number)
	}
	for number, stored := range s.window.byNumber {
		// Numbers expire in ascending order, so the next listed one bounds a number that the partner lacks.
		index, _ := slices.BinarySearchFunc(listing.Segments, number, func(listed *ingestpb.Segment, number uint64) int {
			return cmp.Compare(listed.Number, number)
		})
		if index < len(listing.RemainingNanos) && stored.hasRestartedRetention() { // An earlier release sends no expiry times.
			stored.partnerExpiresAt = timing.GetEarlier(s.getListedExpiry(stored), now.Add(time.Duration(listing.RemainingNanos[index])))
		}
	}
}

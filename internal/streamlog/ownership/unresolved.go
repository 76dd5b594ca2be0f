package ownership

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// resolution is the tail report of one witness of an unresolved range, or a retried upload that
// matches an assignment of the range.
type resolution struct {
	epoch uint64
	// witness is empty for a retried upload, and for a witness that may have had more.
	witness cluster.NodeID
	// tail is nil unless the witness stores an entry of the range.
	tail *unsavedSegment
	// isExpired closes the range without a report.
	isExpired bool
}

// dateUnresolvedRanges follows each change of the epoch.
func (s *stream) dateUnresolvedRanges() {
	previous := s.unresolvedSince
	s.unresolvedSince = make(map[uint64]time.Time)
	for _, r := range s.record.Ranges {
		if r.Unresolved {
			s.unresolvedSince[r.Epoch] = cmp.Or(previous[r.Epoch], s.node.now)
		}
	}
}

// buildUnresolvedRange returns the numbers from first that the current epoch may have assigned.
// The ceiling of a restored record may be outdated.
func (s *stream) buildUnresolvedRange(first uint64) metadata.EpochRange {
	hasReported := func(holder metadata.Holder) bool {
		report := s.recovery.tailReports[holder.ID]
		return report != nil && report.hasEntries
	}
	return metadata.EpochRange{
		Epoch: s.record.Epoch, First: first, Last: max(s.record.Ceiling, s.node.numberFloor), Unresolved: true, BroadcastID: s.record.BroadcastID,
		Owner: s.record.Owner.ID, Backup: s.record.Backup.ID,
		Witnesses: slices.DeleteFunc([]metadata.Holder{s.record.Owner, s.record.Backup}, hasReported),
	}
}

// mayHaveNewerSegment reports whether an unresolved range of record has numbers above tailNumber.
// The newest saved number is then unknown.
func mayHaveNewerSegment(record metadata.StreamRecord, tailNumber uint64) bool {
	return slices.ContainsFunc(record.Ranges, func(r metadata.EpochRange) bool { return r.Unresolved && r.Last > tailNumber })
}

// findUnresolvedRange returns the first unresolved range of the window that isMatch accepts.
func (s *stream) findUnresolvedRange(isMatch func(metadata.EpochRange) bool) (metadata.EpochRange, bool) {
	for _, r := range s.record.Ranges {
		if r.Unresolved && r.Last > s.window.expiredThrough && isMatch(r) {
			return r, true
		}
	}
	return metadata.EpochRange{}, false
}

// findInterruptedRange returns the unresolved range of the window in which broadcastID has uploaded.
func (s *stream) findInterruptedRange(broadcastID string) (metadata.EpochRange, bool) {
	return s.findUnresolvedRange(func(r metadata.EpochRange) bool { return r.BroadcastID == broadcastID })
}

// queryWitnesses asks for the tails and assignments of the unresolved ranges. A witness may still
// be running, and no seal has stopped it, so the query also makes it read the record.
func (s *stream) queryWitnesses() {
	if s.role != roleOwner || s.resolution != nil || s.node.now.Before(s.nextWitnessQueryAt) {
		return
	}
	s.nextWitnessQueryAt = s.node.now.Add(tailQueryInterval)
	for _, r := range s.record.Ranges {
		if r.Unresolved && r.Last > s.window.expiredThrough {
			// Numbers expire in ascending order, so a retry of a lower one can keep the range beyond its own expiry.
			if s.node.now.Sub(s.unresolvedSince[r.Epoch]) > Retention+2*expiryScanInterval {
				s.resolution = &resolution{epoch: r.Epoch, isExpired: true}
			}
			s.queryObservers(r)
			for _, witness := range r.Witnesses {
				s.sendTailQuery(witness, r.Epoch, 0)
			}
		}
	}
}

// handleWitnessReport accepts an empty disk only as the last witness. Two empty disks prove nothing.
// The same holds for a disk whose newest entry is damaged, but its intact entries are saved.
func (s *stream) handleWitnessReport(from cluster.NodeID, epoch uint64, report *tailReport) {
	r, found := s.findUnresolvedRange(func(r metadata.EpochRange) bool { return r.Epoch == epoch })
	isWitness := slices.ContainsFunc(r.Witnesses, func(witness metadata.Holder) bool { return witness.ID == from })
	if !found || !isWitness || s.role != roleOwner || s.resolution != nil {
		return
	}
	s.adoptWitnessIdleTime(r, report)
	reported := resolution{epoch: epoch}
	if report.hasEntries || len(r.Witnesses) == 1 {
		reported.witness = from
	}
	if report.newest != nil && report.newest.Number >= r.First {
		reported.tail = report.newest
	}
	if reported.witness != "" || reported.tail != nil {
		s.resolution = &reported
	}
}

func isSameUpload(record metadata.SegmentRecord, request *Request) bool {
	return record.BroadcastID == request.BroadcastID && record.Index == request.Index && record.Digest == request.Digest
}

// resolveByUpload reports whether request is the upload to which the epoch of an unresolved range
// has assigned a number. The assignment and the body then equal a witness's tail, and request waits
// until a new epoch has saved them.
func (s *stream) resolveByUpload(request *Request) bool {
	r, found := s.findInterruptedRange(request.BroadcastID)
	assigned := s.node.getAssignment(s.name, r.Epoch)
	if !found || assigned.Number < r.First || !isSameUpload(assigned, request) {
		return false
	}
	if s.resolution == nil {
		s.resolution = &resolution{epoch: r.Epoch, tail: s.newRecoveredSegment(assigned, request.Body)}
	}
	return true
}

// applyTo closes the numbers up to r.tail, so that the holders repair them. After the
// last witness, the other numbers of the range are known to be unused.
func (r *resolution) applyTo(record *metadata.StreamRecord) {
	var ranges []metadata.EpochRange
	for _, current := range record.Ranges {
		if current.Unresolved && current.Epoch == r.epoch {
			if r.isExpired {
				continue
			}
			if r.tail != nil {
				ranges = append(ranges, metadata.EpochRange{Epoch: r.epoch, First: current.First, Last: r.tail.Number})
				current.First = r.tail.Number + 1
			}
			current.Witnesses = slices.DeleteFunc(slices.Clone(current.Witnesses), func(witness metadata.Holder) bool { return witness.ID == r.witness })
			if len(current.Witnesses) == 0 {
				continue
			}
		}
		ranges = append(ranges, current)
	}
	record.Ranges = ranges
	if r.tail != nil && r.tail.Number > record.Tail.Number {
		record.Tail = r.tail.SegmentRecord
	}
}

func (s *stream) sendTailQuery(holder metadata.Holder, epoch, storedNumber uint64) {
	tailQuery := &logpb.TailQuery{Epoch: epoch, HolderBootId: uint64(holder.BootID), Closed: epoch < s.record.Epoch, StoredNumber: storedNumber}
	s.sendMessage(holder.ID, &logpb.Message{Kind: &logpb.Message_TailQuery{TailQuery: tailQuery}}, nil)
}

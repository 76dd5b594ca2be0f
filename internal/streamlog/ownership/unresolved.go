package ownership

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// resolution is the tail report of one unreported holder of an unresolved range, or a retried upload that
// matches an assignment of the range.
type resolution struct {
	epoch uint64
	// formerHolder is empty for a retried upload, and for a holder that may have had more.
	formerHolder cluster.NodeID
	// tail is nil unless the unreported holder stores an entry of the range.
	tail *unsavedEntry
	// isExpired closes the range without a report.
	isExpired bool
}

// dateUnresolvedRanges follows each change of the epoch.
func (rc *recoverer) dateUnresolvedRanges() {
	previous := rc.unresolvedSince
	rc.unresolvedSince = make(map[uint64]time.Time)
	for _, r := range rc.stream.record.Ranges {
		if r.Unresolved {
			rc.unresolvedSince[r.Epoch] = cmp.Or(previous[r.Epoch], rc.stream.node.now)
		}
	}
}

// buildUnresolvedRange returns the positions from the start of unused that the current epoch may have assigned.
// The reserved limit of a restored record may be outdated.
func (rc *recoverer) buildUnresolvedRange(unused metadata.EpochRange) metadata.EpochRange {
	s := rc.stream
	hasReported := func(holder metadata.Holder) bool {
		report := rc.recovery.tailReports[holder.ID]
		return report != nil && report.hasEntries
	}
	return metadata.EpochRange{
		Epoch: s.record.Epoch, First: unused.First, FirstOffset: unused.FirstOffset, Last: max(unused.Last, s.node.minNumber),
		Unresolved: true, BroadcastID: s.record.BroadcastID,
		Owner: s.record.Owner.ID, Backup: s.record.Backup.ID,
		UnreportedHolders: slices.DeleteFunc([]metadata.Holder{s.record.Owner, s.record.Backup}, hasReported),
	}
}

// mayHaveNewerSegment reports whether an unresolved range of record ends above limit, which is
// the position or the number of a saved entry.
func mayHaveNewerSegment(record metadata.StreamRecord, limit uint64) bool {
	return slices.ContainsFunc(record.Ranges, func(r metadata.EpochRange) bool { return r.Unresolved && r.Last > limit })
}

// findUnresolvedRange returns the first unresolved range of the window that isMatch accepts.
func (rc *recoverer) findUnresolvedRange(isMatch func(metadata.EpochRange) bool) (metadata.EpochRange, bool) {
	for _, r := range rc.stream.record.Ranges {
		if r.Unresolved && r.Last > rc.stream.window.expiredThrough && isMatch(r) {
			return r, true
		}
	}
	return metadata.EpochRange{}, false
}

// findInterruptedRange returns the unresolved range of the window in which broadcastID has uploaded.
func (rc *recoverer) findInterruptedRange(broadcastID string) (metadata.EpochRange, bool) {
	return rc.findUnresolvedRange(func(r metadata.EpochRange) bool { return r.BroadcastID == broadcastID })
}

// queryUnreportedHolders asks for the tails and assignments of the unresolved ranges. An unreported holder may still
// be running, and no seal has stopped it, so the query also makes it read the record.
func (rc *recoverer) queryUnreportedHolders() {
	s := rc.stream
	if (s.role != roleOwner && !s.node.draining) || rc.resolution != nil || s.node.now.Before(rc.nextTailQueryAt) {
		return
	}
	rc.nextTailQueryAt = s.node.now.Add(tailQueryInterval)
	if s.role != roleOwner { // Only isUnresolvable uses the answers.
		awaited, _ := rc.findUnresolvedRange(s.isDrainBlockedBy)
		for _, formerHolder := range awaited.UnreportedHolders {
			rc.sendTailQuery(formerHolder, awaited.Epoch, 0)
		}
		return
	}
	for _, r := range s.record.Ranges {
		if r.Unresolved && r.Last > s.window.expiredThrough {
			// Numbers expire in ascending order, so a retry of a lower one can keep the range beyond its own expiry.
			if s.node.now.Sub(rc.unresolvedSince[r.Epoch]) > Retention+2*expiryScanInterval {
				rc.resolution = &resolution{epoch: r.Epoch, isExpired: true}
			}
			rc.queryObservers(r)
			for _, formerHolder := range r.UnreportedHolders {
				rc.sendTailQuery(formerHolder, r.Epoch, 0)
			}
		}
	}
}

// handleFormerHolderReport accepts an empty disk only as the last unreported holder. Two empty disks prove nothing.
// The same holds for a disk whose newest entry is damaged, but its intact entries are saved.
func (rc *recoverer) handleFormerHolderReport(from cluster.NodeID, epoch uint64, report *tailReport) {
	r, found := rc.findUnresolvedRange(func(r metadata.EpochRange) bool { return r.Epoch == epoch })
	isUnreported := slices.ContainsFunc(r.UnreportedHolders, func(formerHolder metadata.Holder) bool { return formerHolder.ID == from })
	if !found || !isUnreported {
		return
	}
	reported := resolution{epoch: epoch}
	if report.hasEntries || len(r.UnreportedHolders) == 1 {
		reported.formerHolder = from
	}
	if report.newest != nil && report.newest.GetPosition() >= r.First {
		reported.tail = report.newest
	}
	isEmpty := reported.formerHolder == "" && reported.tail == nil
	if rc.stream.node.draining {
		if rc.isReportEmpty == nil {
			rc.isReportEmpty = make(map[epochHolder]bool)
		}
		rc.isReportEmpty[epochHolder{epoch, from}] = isEmpty
	}
	if rc.stream.role != roleOwner || rc.resolution != nil {
		return
	}
	rc.stream.activity.adoptReportedIdleTime(r, report)
	if !isEmpty {
		rc.resolution = &reported
	}
}

func isSameUpload(header metadata.EntryHeader, request *Request) bool {
	return request.Part == nil && request.Rendition == "" && header.BroadcastID == request.BroadcastID &&
		header.Index == request.Index && header.Digest == request.Digest
}

// resolveByUpload reports whether request is the upload to which the epoch of an unresolved range
// has assigned a position. The assignment and the body then equal an unreported holder's tail, and request waits
// until a new epoch has saved them.
func (rc *recoverer) resolveByUpload(request *Request) bool {
	r, found := rc.findInterruptedRange(request.BroadcastID)
	assigned := rc.stream.node.getAssignment(rc.stream.name, r.Epoch)
	if !found || assigned.GetPosition() < r.First || !isSameUpload(assigned, request) {
		return false
	}
	if rc.resolution == nil {
		rc.resolution = &resolution{epoch: r.Epoch, tail: rc.newRecoveredEntry(assigned, request.Body)}
	}
	return true
}

// applyTo closes the positions up to r.tail, so that the holders repair them. After the
// last unreported holder, the other positions of the range are known to be unused.
func (r *resolution) applyTo(record *metadata.StreamRecord) {
	var ranges []metadata.EpochRange
	for _, current := range record.Ranges {
		if current.Unresolved && current.Epoch == r.epoch {
			if r.isExpired {
				continue
			}
			if r.tail != nil {
				ranges, current = append(ranges, current.EndAt(r.tail.EntryHeader)), current.StartAfter(r.tail.EntryHeader)
			}
			current.UnreportedHolders = slices.DeleteFunc(slices.Clone(current.UnreportedHolders), func(formerHolder metadata.Holder) bool {
				return formerHolder.ID == r.formerHolder
			})
			if len(current.UnreportedHolders) == 0 {
				continue
			}
		}
		ranges = append(ranges, current)
	}
	record.Ranges = ranges
	if r.tail != nil && r.tail.GetPosition() > record.Tail.GetPosition() {
		record.Tail = r.tail.EntryHeader
	}
}

func (rc *recoverer) sendTailQuery(holder metadata.Holder, epoch, storedPosition uint64) {
	n := rc.stream.node
	tailQuery := &logpb.TailQuery{
		Epoch: epoch, HolderBootId: uint64(holder.BootID), Closed: epoch < rc.stream.record.Epoch, StoredPosition: storedPosition,
		SentNanos: int64(n.now.Sub(n.startedAt)),
	}
	rc.stream.sendMessage(holder.ID, &logpb.Message{Kind: &logpb.Message_TailQuery{TailQuery: tailQuery}}, nil)
}

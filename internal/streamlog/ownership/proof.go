package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// proveByPartner issues a proof if the partner had not sealed the epoch at validAt. Every later
// epoch needs a seal on one of the two holders, or a forced failover.
func (d *failureDetector) proveByPartner(validAt time.Time) {
	if d.stream.isOpen() && d.isTrusted() {
		d.publishProof(validAt)
	}
}

// proveByRecord issues a proof if the epoch was still current at validAt. Nothing is saved in it
// without this server, so viewers stay served while a takeover is slow or impossible.
func (d *failureDetector) proveByRecord(validAt time.Time) {
	s := d.stream
	if s.role == roleOwner && s.appender.pending != nil && s.appender.pending.replicating {
		validAt = timing.GetEarlier(validAt, s.appender.pending.replicatingAt) // The backup may have exposed it since.
	}
	d.publishProof(validAt)
}

// publishProof states that s.tail was the newest entry at validAt.
func (d *failureDetector) publishProof(validAt time.Time) {
	s := d.stream
	d.provedAt = timing.GetLater(d.provedAt, validAt)
	for renditionIndex := range max(s.tail.Renditions.GetCount(), 1) {
		d.publishRenditionProof(renditionIndex, validAt)
	}
}

// publishRenditionProof is publishProof for the rendition with renditionIndex.
func (d *failureDetector) publishRenditionProof(renditionIndex int, validAt time.Time) {
	s := d.stream
	tail := s.tail.GetRenditionTail(renditionIndex)
	newestNumber, isKnown := findNewestWholeNumber(s.record, s.tail, renditionIndex, s.window.byPosition)
	if !isKnown {
		return
	}
	location := s.getLocation()
	proof := segment.Proof{
		RenditionRef: tail.RenditionRef,
		NewestNumber: newestNumber, Ended: !location.Live,
		IsFinal: !location.Live && s.tail.Number <= s.record.Playlist.FinalNumber, ValidAt: validAt,
	}
	// Only the first segment of a broadcast has no PreviousDuration.
	hasWholeSegment := newestNumber > 0 && tail.BroadcastID == s.record.BroadcastID && (tail.Open == nil || tail.Open.PreviousDuration > 0)
	if location.Live && s.record.BroadcastID != "" && !hasWholeSegment {
		proof.IsStarting, proof.IsExpired = true, isAbsent(s.record, Target{Number: newestNumber})
	}
	if s.hasOpenSegment() && (s.tail.Multiplex == nil || s.tail.Multiplex.HasOpenSegment(renditionIndex)) {
		proof.OpenNumber, proof.OpenPartCount = tail.Number, tail.PartCount
	}
	s.node.effects.PublishProof(location, proof)
}

// findNewestWholeNumber returns the number of the newest closed segment in the rendition with renditionIndex of a log that ends with tail.
// If a forced failover precedes an open tail, that segment may be in the range of the forced failover, and so be newer than the tail's
// PreviousNumber.
// The record does not tell which renditions have closed the last numbers of such a range. Its last entry does, if entriesByPosition has it.
func findNewestWholeNumber(
	record metadata.StreamRecord, tail metadata.EntryHeader, renditionIndex int, entriesByPosition map[uint64]*entry,
) (number uint64, isKnown bool) {
	findClosedNumber := func(r metadata.EpochRange) (uint64, bool) {
		last := entriesByPosition[r.Last]
		if last == nil || last.Multiplex == nil {
			return 0, false
		}
		if last.Renditions == tail.Renditions {
			return last.GetRenditionTail(renditionIndex).GetWholeNumber(), true
		}
		// The selectors of one rendition may have had different ones in that broadcast, so these must agree.
		differs := func(other metadata.Section) bool { return other.GetWholeNumber() != last.GetWholeNumber() }
		return last.GetWholeNumber(), !slices.ContainsFunc(last.Multiplex.Tails, differs)
	}
	number = tail.GetRenditionTail(renditionIndex).GetWholeNumber()
	for _, r := range record.Ranges {
		if !r.Unresolved && !r.HasRenditions && r.GetLastWholeNumber() >= r.GetFirstNumber() {
			number = max(number, r.GetLastWholeNumber())
		}
		if closed, isFound := findClosedNumber(r); isFound && !r.Unresolved && r.Last < tail.GetPosition() && isDiscontinued(record, r) {
			number = max(number, closed)
		}
	}
	mayHaveClosedMore := func(r metadata.EpochRange) bool {
		_, isFound := findClosedNumber(r)
		return r.HasRenditions && r.GetLastNumber() > number && r.Last < tail.GetPosition() && isDiscontinued(record, r) && !isFound
	}
	return number, !mayHaveNewerSegment(record, number) && !slices.ContainsFunc(record.Ranges, mayHaveClosedMore)
}

// isDiscontinued reports whether the position after r, a range of record, is known to be unused.
func isDiscontinued(record metadata.StreamRecord, r metadata.EpochRange) bool {
	_, isContinued := record.FindRange(r.Last + 1)
	return !isContinued && r.Last+1 < record.GetFirstPosition()
}

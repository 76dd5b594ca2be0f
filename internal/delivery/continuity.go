package delivery

import (
	"context"
	"errors"
	"slices"

	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
)

// A gap is a number for which a rendition has no content. A poll sends no gap, and marks the segment that follows one.

// findMissingNumber returns the newest number of snapshot if that is a gap, and otherwise 0.
func findMissingNumber(snapshot *replica.Snapshot) uint64 {
	if newest := snapshot.GetNewest(); newest != nil && newest.IsGap {
		return newest.Number
	}
	return 0
}

// addLastContent returns snapshot with the newest segment that has content, if the viewer lacks that and only gaps follow it.
// A replica starts with the newest number, and keeps no segment for long. isKnown is false if no server has answered in time.
func (p *poll) addLastContent(ctx context.Context, snapshot *replica.Snapshot) (extended *replica.Snapshot, isKnown bool) {
	last := snapshot.GetNewest()
	if last == nil || !last.IsGap || last.GetPreviousContentNumber() <= p.after || p.awaitsNewSegment(snapshot) {
		return snapshot, true
	}
	ctx, cancel := context.WithDeadline(ctx, p.getFetchDeadline())
	defer cancel()
	for last.IsGap {
		if last.GetPreviousContentNumber() <= p.after {
			return snapshot, true
		}
		var err error
		if last, err = p.FetchSegment(ctx, last.GetPreviousContentNumber()); err != nil {
			return snapshot, errors.Is(err, segment.ErrExpired)
		}
	}
	index := slices.IndexFunc(snapshot.Segments, func(retained *segment.Segment) bool { return retained.Number >= last.Number })
	if snapshot.Segments[index].Number == last.Number {
		return snapshot, true
	}
	extended = new(*snapshot)
	extended.Segments = slices.Insert(slices.Clone(snapshot.Segments), index, last)
	return extended, true
}

// awaitsNewSegment reports whether no segment of snapshot is recent enough for the viewer's first body. That is so while the
// newest number is a gap, or belongs to an earlier broadcast. A viewer that has had a segment still gets the end of a broadcast.
func (p *poll) awaitsNewSegment(snapshot *replica.Snapshot) bool {
	if p.after > 0 && (snapshot.Ended || snapshot.IsStarting) {
		return false
	}
	return p.isFirst && (snapshot.IsStarting || findMissingNumber(snapshot) != 0)
}

// skipGaps returns snapshot without its gaps, and after raised over those that directly follow it. A marker then covers them.
// With skipsAll, the result has no segment.
func skipGaps(snapshot *replica.Snapshot, after uint64, skipsAll bool) (*replica.Snapshot, uint64) {
	isGap := func(retained *segment.Segment) bool { return retained.IsGap }
	if !skipsAll && !slices.ContainsFunc(snapshot.Segments, isGap) {
		return snapshot, after
	}
	for _, retained := range snapshot.Segments {
		if retained.IsGap && retained.Number == after+1 {
			after++
		}
	}
	filtered := *snapshot
	filtered.Segments = slices.DeleteFunc(slices.Clone(snapshot.Segments), isGap)
	if skipsAll {
		filtered.Segments = nil
	}
	return &filtered, after
}

// isDiscontinuous reports whether next does not continue the viewer's last segment, apart from a skip. The owner marks
// the loss at the end of a short segment only in that rendition. A slot that has not sent the last segment assumes a loss.
func (p *poll) isDiscontinuous(next *segment.Info) bool {
	hasSwitched := p.after > 0 && p.afterRendition != "" && p.afterRendition != next.GetRenditionName()
	return next.IsDiscontinuous() ||
		hasSwitched && (p.progress.shortNumber >= p.after || p.progress.firstNumber == 0 || p.progress.firstNumber > p.after)
}

func (p *poll) recordFirstNumber(sent *segment.Info) {
	if p.progress.firstNumber == 0 && !sent.Renditions.IsZero() {
		p.slot.applyUpdate(func(served *slot) { served.firstNumber = sent.Number })
	}
}

// recordShortSegment notes sent if the owner has closed it before its last part.
func (p *poll) recordShortSegment(sent *segment.Segment) {
	if count := len(sent.Parts); count > 0 && !sent.Parts[count-1].IsLast {
		p.slot.applyUpdate(func(served *slot) { served.shortNumber = max(served.shortNumber, sent.Number) })
	}
}

package delivery

import (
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

// skipGaps returns snapshot without its gaps, and after raised over those that directly follow it. A marker then covers them.
// While the newest number is a gap, no segment is recent enough for a first body.
func skipGaps(snapshot *replica.Snapshot, after uint64, isFirst bool) (*replica.Snapshot, uint64) {
	isGap := func(retained *segment.Segment) bool { return retained.IsGap }
	if !slices.ContainsFunc(snapshot.Segments, isGap) {
		return snapshot, after
	}
	for _, retained := range snapshot.Segments {
		if retained.IsGap && retained.Number == after+1 {
			after++
		}
	}
	filtered := *snapshot
	filtered.Segments = slices.DeleteFunc(slices.Clone(snapshot.Segments), isGap)
	if isFirst && snapshot.GetNewest().IsGap {
		filtered.Segments = nil
	}
	return &filtered, after
}

// isDiscontinuous reports whether next does not continue the viewer's last segment, apart from a skip. The owner marks
// the loss at the end of a short segment only in that rendition. A slot that has not sent the last segment assumes a loss.
func (p *poll) isDiscontinuous(next *segment.Info) bool {
	hasSwitched := p.after > 0 && p.afterRendition != "" && p.afterRendition != next.GetRenditionName()
	return next.Discontinuity || next.FollowsGap ||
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

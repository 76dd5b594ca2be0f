package replica

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const (
	maxRetainedSegments = 64
	maxPendingProofs    = 16
)

// segmentCache is the contents of a replica: its segments, its open segment and its proofs. It sends nothing, and reads no clock.
type segmentCache struct {
	segments []retainedSegment // Ascending by number.
	open     *OpenSegment
	// early has the parts of a later segment that has overtaken the end of open. It follows open once that is whole.
	early *OpenSegment
	// proof is the best proof whose segment has arrived, and pendingProofs wait for theirs. Their times are hub times.
	proof         segment.Proof
	pendingProofs []segment.Proof
}

type retainedSegment struct {
	*segment.Segment
	// These copies of its fields spare each proof and each insertion a read of cold memory.
	Number    uint64
	IsGap     bool
	expiresAt time.Time
}

func (c *segmentCache) getNewestNumber() uint64 {
	if len(c.segments) == 0 {
		return 0
	}
	return c.segments[len(c.segments)-1].Number
}

func (c *segmentCache) findSegment(number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(c.segments, number, func(retained retainedSegment, number uint64) int {
		return cmp.Compare(retained.Number, number)
	})
}

// expireSegments keeps the newest segment, and reports whether it removed any.
func (c *segmentCache) expireSegments(now time.Time) bool {
	previousCount, newestNumber := len(c.segments), c.getNewestNumber()
	c.segments = slices.DeleteFunc(c.segments, func(retained retainedSegment) bool {
		return now.After(retained.expiresAt) && retained.Number != newestNumber
	})
	c.segments = slices.Delete(c.segments, 0, max(len(c.segments)-maxRetainedSegments, 0))
	return len(c.segments) < previousCount
}

// limitToNextExpiry returns the earlier of limit and the instant after which expireSegments removes a segment.
func (c *segmentCache) limitToNextExpiry(limit time.Time) time.Time {
	for _, retained := range c.segments[:max(len(c.segments)-1, 0)] {
		limit = timing.GetEarlier(limit, retained.expiresAt)
	}
	return limit
}

// holdsLastSegment reports whether the newest segment is known to be the last of its broadcast.
func (c *segmentCache) holdsLastSegment() bool {
	return c.proof.Ended && c.proof.NewestNumber == c.getNewestNumber()
}

// discardParts forgets an open segment up to lastNumber.
func (c *segmentCache) discardParts(lastNumber uint64) {
	if c.early.GetNumber() <= lastNumber {
		c.early = nil
	}
	if c.open.GetNumber() <= lastNumber {
		c.open, c.early = c.early, nil
	}
}

// getParts returns the leading parts of the segment number that the cache holds.
func (c *segmentCache) getParts(number uint64) []*segment.Part {
	if number == c.early.GetNumber() {
		return c.early.getParts(number)
	}
	return c.open.getParts(number)
}

func (c *segmentCache) isEmpty() bool { return len(c.segments) == 0 }

// awaitsSegment reports whether a proof names a segment that has not arrived.
func (c *segmentCache) awaitsSegment() bool { return len(c.pendingProofs) > 0 }

// getAnnouncedNumber is getNewestNumber with the segments that are in transit.
func (c *segmentCache) getAnnouncedNumber() uint64 {
	number := c.getNewestNumber()
	for _, pending := range c.pendingProofs {
		number = max(number, pending.NewestNumber)
	}
	return number
}

// insertSegment adds a segment unless the cache has its number.
func (c *segmentCache) insertSegment(added *segment.Segment, now time.Time) (isInserted, isNewest bool) {
	index, found := c.findSegment(added.Number)
	if found {
		return false, false
	}
	isNewest = index == len(c.segments)
	expiresAt := timing.GetLater(added.SavedAt.Add(retentionDuration), now.Add(minRetentionDuration))
	c.segments = slices.Insert(c.segments, index, retainedSegment{added, added.Number, added.IsGap, expiresAt})
	c.countPrecedingGaps()
	c.expireSegments(now)
	if isNewest {
		c.discardParts(added.Number)
	}
	return true, isNewest
}

// countPrecedingGaps raises each PrecedingGapCount by the retained gaps, so that the knowledge of a gap outlasts it.
func (c *segmentCache) countPrecedingGaps() {
	if !slices.ContainsFunc(c.segments, func(retained retainedSegment) bool { return retained.IsGap }) {
		return
	}
	for index := range c.segments {
		later := &c.segments[index]
		previousIndex, found := c.findSegment(later.GetPreviousContentNumber())
		if !found {
			continue
		}
		if previous := c.segments[previousIndex]; previous.IsGap && previous.RenditionRef == later.RenditionRef {
			counted := *later.Segment
			counted.PrecedingGapCount = later.PreviousNumber - previous.GetPreviousContentNumber()
			later.Segment = &counted
		}
	}
}

// insertPart reports whether added extends c.open or c.early, or begins a later segment. It ignores any other part. A segment
// replaces c.open only if it shows that c.open is abandoned.
func (c *segmentCache) insertPart(added *segment.Part) bool {
	number, target := added.Segment.Number, &c.open
	if c.open != nil && added.Segment.PreviousNumber >= c.open.GetNumber() {
		target = &c.early
	}
	held := (*target).getParts(number)
	if number <= c.getNewestNumber() || number < (*target).GetNumber() || added.Index != len(held) {
		return false
	}
	// Earlier snapshots have shorter slices, so the append changes none of them.
	extended := &OpenSegment{Info: added.Segment, Parts: append(held, added), Size: len(added.Body)}
	if len(held) > 0 {
		extended.Size += (*target).Size
	}
	*target = extended
	if c.early.GetNumber() <= c.open.GetNumber() {
		c.early = nil
	}
	return true
}

// getPartPosition returns the parts that the cache holds.
func (c *segmentCache) getPartPosition() partPosition {
	number := c.open.GetNumber()
	return partPosition{number, len(c.open.getParts(number))}
}

// removeThrough forgets the segments, the parts and the pending proofs up to lastNumber.
func (c *segmentCache) removeThrough(lastNumber uint64) {
	c.segments = slices.DeleteFunc(c.segments, func(retained retainedSegment) bool { return retained.Number <= lastNumber })
	c.discardParts(lastNumber)
	c.pendingProofs = slices.DeleteFunc(c.pendingProofs, func(pending segment.Proof) bool { return pending.NewestNumber <= lastNumber })
}

// addPendingProof may drop an earlier proof, which is safe. The first ones stay, because their segments arrive first.
func (c *segmentCache) addPendingProof(proof segment.Proof) {
	c.pendingProofs = append(c.pendingProofs[:min(len(c.pendingProofs), maxPendingProofs-1)], proof)
}

// releasePendingProofs removes the pending proofs up to number, and passes each to apply.
func (c *segmentCache) releasePendingProofs(number uint64, apply func(segment.Proof)) {
	c.pendingProofs = slices.DeleteFunc(c.pendingProofs, func(pending segment.Proof) bool {
		if pending.NewestNumber > number {
			return false
		}
		apply(pending)
		return true
	})
}

// mergeProof combines proof with c.proof, and reports whether that changed. The number never decreases. Whether a broadcast runs is
// a fact of the stream, which can change while the rendition saves nothing, so at one number the later proof decides it.
func (c *segmentCache) mergeProof(proof segment.Proof) bool {
	merged := c.proof
	isLater := proof.ValidAt.After(merged.ValidAt) || proof.ValidAt.Equal(merged.ValidAt) && (proof.Ended || proof.IsStarting)
	// A new broadcast may continue another rendition for this replica's selector, and so have a lower number.
	if proof.NewestNumber > merged.NewestNumber || isLater && (proof.NewestNumber == merged.NewestNumber || proof.IsStarting && merged.Ended) {
		merged.IsFinal = proof.IsFinal || proof.Ended && merged.IsFinal && proof.NewestNumber == merged.NewestNumber
		merged.Ended, merged.IsStarting, merged.IsExpired = proof.Ended, proof.IsStarting, proof.IsExpired
	}
	merged.NewestNumber, merged.Epoch = max(merged.NewestNumber, proof.NewestNumber), max(merged.Epoch, proof.Epoch)
	merged.ValidAt = timing.GetLater(merged.ValidAt, proof.ValidAt)
	isChanged := merged != c.proof
	c.proof = merged
	return isChanged
}

// isStarting reports whether a broadcast runs, and the cache has no segment of it.
func (c *segmentCache) isStarting() bool {
	return c.proof.IsStarting && c.getNewestNumber() <= c.proof.NewestNumber
}

// getNewestValidAt includes the proofs whose segments are still in transit.
func (c *segmentCache) getNewestValidAt() time.Time {
	newest := c.proof.ValidAt
	for _, pending := range c.pendingProofs {
		newest = timing.GetLater(newest, pending.ValidAt)
	}
	return newest
}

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
	// proof is the best proof whose segment has arrived, and pendingProofs wait for theirs. Their times are hub times.
	proof         segment.Proof
	pendingProofs []segment.Proof
}

type retainedSegment struct {
	*segment.Segment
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

// holdsLastSegment reports whether the newest segment is known to be the last of its broadcast.
func (c *segmentCache) holdsLastSegment() bool {
	return c.proof.Ended && c.proof.NewestNumber == c.getNewestNumber()
}

// discardParts forgets an open segment up to lastNumber.
func (c *segmentCache) discardParts(lastNumber uint64) {
	if c.open.GetNumber() <= lastNumber {
		c.open = nil
	}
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
	c.segments = slices.Insert(c.segments, index, retainedSegment{added, expiresAt})
	c.expireSegments(now)
	if isNewest {
		c.discardParts(added.Number)
	}
	return true, isNewest
}

// insertPart reports whether added extends the open segment or begins a later one. It ignores any other part.
func (c *segmentCache) insertPart(added *segment.Part) bool {
	number := added.Segment.Number
	held := c.open.getParts(number)
	if number <= c.getNewestNumber() || number < c.open.GetNumber() || added.Index != len(held) {
		return false
	}
	// Earlier snapshots have shorter slices, so the append changes none of them.
	extended := &OpenSegment{Info: added.Segment, Parts: append(held, added), Size: len(added.Body)}
	if len(held) > 0 {
		extended.Size += c.open.Size
	}
	c.open = extended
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

// mergeProof combines proof with c.proof, and reports whether that changed. The number never
// decreases, and an end lasts until a higher number exists.
func (c *segmentCache) mergeProof(proof segment.Proof) bool {
	merged := c.proof
	merged.ValidAt = timing.GetLater(merged.ValidAt, proof.ValidAt)
	if proof.NewestNumber > merged.NewestNumber {
		merged.NewestNumber = proof.NewestNumber
		merged.Ended = proof.Ended
		merged.IsFinal = proof.IsFinal
	} else if proof.NewestNumber == merged.NewestNumber && proof.Ended {
		merged.Ended, merged.IsFinal = true, merged.IsFinal || proof.IsFinal
	}
	isChanged := merged != c.proof
	c.proof = merged
	return isChanged
}

// getNewestValidAt includes the proofs whose segments are still in transit.
func (c *segmentCache) getNewestValidAt() time.Time {
	newest := c.proof.ValidAt
	for _, pending := range c.pendingProofs {
		newest = timing.GetLater(newest, pending.ValidAt)
	}
	return newest
}

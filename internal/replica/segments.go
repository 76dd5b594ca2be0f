package replica

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// retentionDuration covers the freshness promise, and the third newest segment until a late one
	// displaces it. HLS players start there.
	retentionDuration = timeouts.FreshnessBound + timeouts.SegmentDuration/2
	// minRetentionDuration lets several viewers share an older segment that was fetched.
	minRetentionDuration = 2 * time.Second
	maxRetainedSegments  = 64
	maxPendingProofs     = 16
	// outdatedProofAge is the age from which a reader may be waiting for the next proof.
	outdatedProofAge = 2 * time.Second
)

type retainedSegment struct {
	*segment.Segment
	expiresAt time.Time
}

func (r *Replica) getNewestNumber() uint64 {
	if len(r.segments) == 0 {
		return 0
	}
	return r.segments[len(r.segments)-1].Number
}

func (r *Replica) findSegment(number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(r.segments, number, func(retained retainedSegment, number uint64) int {
		return cmp.Compare(retained.Number, number)
	})
}

// addSegment accepts a segment from any server, because a number has only one content.
func (r *Replica) addSegment(added *segment.Segment, now time.Time) {
	if r.isTakenDown(added.Number) {
		r.completeFetch(added.Number, nil, segment.ErrExpired)
		return
	}
	index, found := r.findSegment(added.Number)
	if found {
		return
	}
	isNewest := index == len(r.segments)
	expiresAt := timing.GetLater(added.SavedAt.Add(retentionDuration), now.Add(minRetentionDuration))
	r.segments = slices.Insert(r.segments, index, retainedSegment{added, expiresAt})
	r.expireSegments(now)
	r.completeFetch(added.Number, added, nil)
	if !isNewest {
		r.publishSnapshot(false)
		return
	}
	r.upstream.progressAt = now
	r.discardParts(added.Number)
	r.forwardSegment(added)

	proofChanged := false
	r.pendingProofs = slices.DeleteFunc(r.pendingProofs, func(pending segment.Proof) bool {
		if pending.NewestNumber > added.Number {
			return false
		}
		proofChanged = r.mergeProof(pending, now) || proofChanged
		return true
	})
	if proofChanged {
		r.sendStatus(now, false, true)
	}
	r.publishSnapshot(true)
}

// wasNewestAtResume reports whether the successor of r.segments[index] was saved after the latest suspension.
// That event has then not made the segment outdated, so no viewer need skip it.
func (r *Replica) wasNewestAtResume(index int) bool {
	return index+1 < len(r.segments) && r.segments[index+1].Number == r.segments[index].Number+1 &&
		r.segments[index+1].SavedAt.After(r.hub.GetResumeTime())
}

// expireSegments keeps the newest segment, and reports whether it removed any.
func (r *Replica) expireSegments(now time.Time) bool {
	previousCount, newestNumber := len(r.segments), r.getNewestNumber()
	r.segments = slices.DeleteFunc(r.segments, func(retained retainedSegment) bool {
		return now.After(retained.expiresAt) && retained.Number != newestNumber
	})
	r.segments = slices.Delete(r.segments, 0, max(len(r.segments)-maxRetainedSegments, 0))
	return len(r.segments) < previousCount
}

// addProof accepts a proof from any server or epoch, because a proof stays true.
func (r *Replica) addProof(proof segment.Proof, now time.Time) {
	// An end without a number follows a takedown, so it does not show that segments are current.
	if r.isTakenDown(proof.NewestNumber) || proof.Ended && proof.NewestNumber == 0 && len(r.segments) > 0 {
		return
	}
	if proof.NewestNumber > r.getNewestNumber() {
		r.addPendingProof(proof, now)
		return
	}
	wasOutdated := now.Sub(r.getProofTime()) > outdatedProofAge
	if !r.mergeProof(proof, now) {
		return
	}
	if wasOutdated || r.hasEnded() != r.GetSnapshot().Ended {
		r.sendStatus(now, false, true)
		r.publishSnapshot(true)
		return
	}
	r.sendStatus(now, false, false)
	if r.hasEnded() {
		r.publishSnapshot(false)
	} else {
		r.publishCurrentAt()
	}
}

func (r *Replica) addPendingProof(proof segment.Proof, now time.Time) {
	if len(r.pendingProofs) == 0 {
		r.upstream.progressAt = now
	}
	// Dropping a proof is safe. The first ones stay, because their segments arrive first.
	r.pendingProofs = append(r.pendingProofs[:min(len(r.pendingProofs), maxPendingProofs-1)], proof)
	if r.GetSnapshot().Ended {
		r.publishSnapshot(true)
	}
}

// mergeProof combines proof with r.proof, and reports whether that changed. The number never
// decreases, and an end lasts until a higher number exists.
func (r *Replica) mergeProof(proof segment.Proof, now time.Time) bool {
	merged := r.proof
	merged.ValidAt = timing.GetLater(merged.ValidAt, proof.ValidAt)
	if proof.NewestNumber > merged.NewestNumber {
		merged.NewestNumber, merged.Ended, merged.IsFinal = proof.NewestNumber, proof.Ended, proof.IsFinal
	} else if proof.NewestNumber == merged.NewestNumber && proof.Ended {
		merged.Ended, merged.IsFinal = true, merged.IsFinal || proof.IsFinal
	}
	if merged == r.proof {
		return false
	}
	r.proof = merged
	if !r.isOrigin {
		r.hub.metrics.proofAgeSeconds.Observe(now.Sub(r.getProofTime()).Seconds())
	}
	return true
}

func (r *Replica) getProofTime() time.Time { return r.hub.clock.convertToLocalTime(r.proof.ValidAt) }

// getNewestProofTime includes the proofs whose segments are still in transit.
func (r *Replica) getNewestProofTime() time.Time {
	newest := r.proof.ValidAt
	for _, pending := range r.pendingProofs {
		newest = timing.GetLater(newest, pending.ValidAt)
	}
	return r.hub.clock.convertToLocalTime(newest)
}

// holdsLastSegment reports whether the newest segment is known to be the last of its broadcast.
func (r *Replica) holdsLastSegment() bool {
	return r.proof.Ended && r.proof.NewestNumber == r.getNewestNumber()
}

// hasEnded is false again from the first sign of a new broadcast.
func (r *Replica) hasEnded() bool {
	return r.holdsLastSegment() && len(r.pendingProofs) == 0 && !r.getProofTime().Before(r.reportedLiveAt)
}

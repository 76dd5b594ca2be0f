package replica

import (
	"time"

	"bitlark.example/bitlark/internal/segment"
)

// addSegment accepts a segment from any server, because a number has only one content.
func (r *Replica) addSegment(added *segment.Segment, now time.Time) {
	if r.isTakenDown(added.Number) {
		r.completeFetch(added.Number, nil, segment.ErrExpired)
		return
	}
	isOvertaking := r.cache.open != nil && added.PreviousNumber >= r.cache.open.GetNumber()
	isInserted, isNewest := r.cache.insertSegment(added, now)
	if !isInserted {
		return
	}
	r.completeFetch(added.Number, added, nil)
	if !isNewest {
		r.publishSnapshot(false)
		return
	}
	r.upstream.progressAt = now
	if isOvertaking && r.isInUse(now) {
		_, _, _ = r.findOrFetchSegment(added.PreviousNumber) // Its readers and subscribers are about to ask for it.
	}
	r.forwardSegment(r.cache.segments[len(r.cache.segments)-1].Segment)
	r.subscribers.forwardParts(r.cache.open)

	proofChanged, wasOutdated := false, r.isProofOutdated(now)
	r.cache.releasePendingProofs(added.Number, func(pending segment.Proof) { proofChanged = r.applyProof(pending, now) || proofChanged })
	if proofChanged && (wasOutdated || !isRoutineSuccessor(r.subscribers.sentProof, r.cache.proof)) {
		r.sendStatus(now, false, true)
	} else if proofChanged {
		r.forwardProof(now)
	}
	r.publishSnapshot(true)
}

// wasNewestAtResume reports whether the successor of r.cache.segments[index] was saved after the latest suspension.
// That event has then not made the segment outdated, so no viewer need skip it.
func (r *Replica) wasNewestAtResume(index int, resumedAt time.Time) bool {
	return index+1 < len(r.cache.segments) && r.cache.segments[index+1].Number == r.cache.segments[index].Number+1 &&
		r.cache.segments[index+1].SavedAt.After(resumedAt)
}

// addProof accepts a proof from any server or epoch, because a proof stays true.
func (r *Replica) addProof(proof segment.Proof, now time.Time) {
	if r.isTakenDown(proof.NewestNumber) {
		if !proof.IsStarting || proof.Epoch <= r.hub.getTakedown(r.stream).GetEpoch() {
			return
		}
		proof.IsExpired = true
	}
	// An end without a number follows a takedown, so it does not show that segments are current.
	if proof.Ended && proof.NewestNumber == 0 && !r.cache.isEmpty() {
		return
	}
	if proof.IsExpired {
		r.cache.releasePendingProofs(proof.NewestNumber, func(segment.Proof) {}) // Their segment cannot arrive.
	} else if proof.NewestNumber > r.cache.getNewestNumber() {
		r.addPendingProof(proof, now)
		return
	}
	wasOutdated := r.isProofOutdated(now)
	if !r.applyProof(proof, now) {
		return
	}
	if wasOutdated || r.hasEnded() != r.GetSnapshot().Ended || r.cache.isStarting() != r.GetSnapshot().IsStarting {
		r.sendStatus(now, false, true)
		r.publishSnapshot(true)
		return
	}
	r.forwardProof(now)
	if r.hasEnded() {
		r.publishSnapshot(false)
	} else {
		r.publishCurrentAt()
	}
}

func (r *Replica) addPendingProof(proof segment.Proof, now time.Time) {
	if !r.cache.awaitsSegment() {
		r.upstream.progressAt = now
	}
	r.cache.addPendingProof(proof)
	if r.GetSnapshot().Ended {
		r.publishSnapshot(true)
	}
}

// applyProof takes a proof whose segment has arrived, and reports whether it improves that of the cache.
func (r *Replica) applyProof(proof segment.Proof, now time.Time) bool {
	isChanged := r.cache.mergeProof(proof)
	if isChanged && !r.isOrigin {
		r.hub.metrics.proofAgeSeconds.Observe(now.Sub(r.getProofTime()).Seconds())
	}
	return isChanged
}

func (r *Replica) getProofTime() time.Time {
	return r.hub.clock.convertToLocalTime(r.cache.proof.ValidAt)
}

func (r *Replica) isProofOutdated(now time.Time) bool {
	return now.Sub(r.getProofTime()) > outdatedProofAge
}

// getNewestProofTime includes the proofs whose segments are still in transit.
func (r *Replica) getNewestProofTime() time.Time {
	return r.hub.clock.convertToLocalTime(r.cache.getNewestValidAt())
}

// hasEnded is false again from the first sign of a new broadcast.
func (r *Replica) hasEnded() bool {
	return r.cache.holdsLastSegment() && !r.cache.awaitsSegment() && !r.getProofTime().Before(r.reportedLiveAt)
}

package replica

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// PublishSegment exposes a segment that is durable on the owner and the backup. It makes this
// server an origin of the stream, unless a newer epoch than that of location is known.
func (h *Hub) PublishSegment(location cluster.StreamLocation, saved *segment.Segment) {
	h.measureRendition(location, saved)
	r, now := h.lockOrigin(location, saved.RenditionRef)
	defer r.releaseLock()
	// After a step of the wall clock, the publisher backdates a save by that step. A proof without the segment bounds its age.
	if provenAt := r.getProofTime(); r.cache.proof.NewestNumber < saved.Number &&
		saved.SavedAt.Before(timing.GetEarlier(provenAt, h.GetStepTime())) {
		saved = &segment.Segment{Info: saved.Info, SavedAt: provenAt, Body: saved.Body, Parts: saved.Parts}
	}
	r.addSegment(saved, now)
	if saved.RenditionIndex == 0 {
		h.warmer.sample.Store(saved)
	}
}

// PublishProof exposes a freshness proof of the owner and backup pair, with the same effect on
// the role as PublishSegment. If the named segment was not published, it is read from the Window.
func (h *Hub) PublishProof(location cluster.StreamLocation, proof segment.Proof) {
	r, now := h.lockOrigin(location, proof.RenditionRef)
	defer r.releaseLock()
	proof.ValidAt, proof.Epoch = h.clock.convertToHubTime(proof.ValidAt), location.Epoch
	r.addProof(proof, now)
	r.recordAnswer(h.clock.convertToLocalTime(proof.ValidAt), proof.NewestNumber)
}

// WithdrawOrigin states that this server is no longer the owner or the backup of stream. A
// replica that is still in use continues from another source.
func (h *Hub) WithdrawOrigin(stream string) {
	h.updateStreamReplicas(stream, func(r *Replica) { r.leaveOrigin(time.Now()) })
}

// HoldReplica starts a replica if there is none, and keeps it for at least duration. A replica
// that has a source keeps it.
func (h *Hub) HoldReplica(location cluster.StreamLocation, sources []cluster.NodeID, duration time.Duration) {
	r, now := h.lockReplica(location.GetReplicaKey()), time.Now()
	defer r.releaseLock()
	r.heldUntil = timing.GetLater(r.heldUntil, now.Add(duration))
	r.applyDirectoryAnswer(location, sources, now)
}

// SetSources replaces the sources of the replica of key, in order of preference, and moves it
// to the first one that has not failed recently. It moves to another region only after a probe.
func (h *Hub) SetSources(key cluster.ReplicaKey, sources []cluster.NodeID) {
	h.updateReplica(key, func(r *Replica) {
		r.upstream.listedSources, r.upstream.proposed = slices.Clone(sources), ""
		switch {
		case len(sources) == 0:
		case r.upstream.source != "" && h.estimateRoundTrip(sources[0]) > 0:
			r.proposeSource(sources[0], time.Now())
		default:
			r.selectSource(time.Now())
		}
	})
}

// SetReason records why the replica with key was started, unless that is known.
func (h *Hub) SetReason(key cluster.ReplicaKey, reason placement.ReplicaReason) {
	h.updateReplica(key, func(r *Replica) { r.reason = cmp.Or(r.reason, reason) })
}

func (r *Replica) getReason() placement.ReplicaReason {
	switch {
	case r.isOrigin && r.location.Owner == r.hub.options.Self:
		return placement.ReasonOwner
	case r.isOrigin:
		return placement.ReasonBackup
	}
	return cmp.Or(r.reason, placement.ReasonArrival)
}

// SetDraining marks the replica with key as draining, or removes the mark. Marking ends its
// hold and, except on an origin, sends its subscribers to other sources.
func (h *Hub) SetDraining(key cluster.ReplicaKey, draining bool) {
	h.updateReplica(key, func(r *Replica) {
		r.draining.Store(draining)
		if draining {
			r.heldUntil, r.lingersUntil = time.Time{}, time.Time{}
			r.rejectUnservedSubscribers()
		}
	})
}

// GetCopyBps returns the sum of the declared bitrates of all subscriptions by other servers.
func (h *Hub) GetCopyBps() int64 { return h.copyBps.Load() }

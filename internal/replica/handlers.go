package replica

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
)

// controlHandler and segmentHandler implement peer.Handler for the two protocols.
type (
	controlHandler struct{ *Hub }
	segmentHandler struct{ *Hub }
)

// checkDecoding reports whether err, the result of decoding a header, is nil.
func (h *Hub) checkDecoding(from cluster.NodeID, err error) bool {
	if err != nil {
		h.options.Logger.Warn("replica message cannot be decoded", "peer", from, "error", err)
	}
	return err == nil
}

func (h controlHandler) HandleMessage(from cluster.NodeID, header, _ []byte) {
	batch, now := &replicapb.Batch{}, time.Now()
	if !h.checkDecoding(from, batch.UnmarshalVT(header)) {
		return
	}
	h.recordPeerMessage(from)
	h.getLink(from).recordBatch(batch, now)
	for _, routine := range batch.RoutineStatuses {
		h.handleStatusMessage(from, cluster.ReplicaKey(routine.Stream), routine, batch, now)
	}
	for _, control := range batch.Controls {
		h.handleControl(from, control, batch, now)
	}
}

// applyAccess applies the takedown and the lease of a status. The caller holds no replica's lock.
func (h *Hub) applyAccess(key cluster.ReplicaKey, encoded *replicapb.Status, batch *replicapb.Batch, now time.Time) {
	stream, _ := cluster.SplitReplicaKey(key)
	if takedown := encoded.GetTakedown(); takedown != nil {
		h.ApplyTakedown(stream, takedown.Epoch, takedown.LastNumber)
	}
	if encoded.GetHasLease() && batch.ReceiverClockId == h.clock.id {
		h.addLease(stream, encoded, now)
	}
}

func (h *Hub) handleStatusMessage(
	from cluster.NodeID, key cluster.ReplicaKey, encoded *replicapb.Status, batch *replicapb.Batch, now time.Time,
) {
	h.applyAccess(key, encoded, batch, now)
	// Without a replica the answer is an unsubscribe, which the lock orders before a new subscription.
	r := h.lockReplica(key)
	defer r.releaseLock()
	r.handleStatus(from, h.decodeStatus(from, key, encoded, batch, now), now)
}

func (h controlHandler) handleControl(from cluster.NodeID, control *replicapb.Control, batch *replicapb.Batch, now time.Time) {
	key := cluster.ReplicaKey(control.Stream)
	switch kind := control.Kind.(type) {
	case *replicapb.Control_SubscribeAfter:
		r := h.lockReplica(key)
		defer r.releaseLock()
		if relay := control.Relay; relay.GetRoute() != nil {
			r.startRelay(decodeLocation(key, relay.Route), cluster.NodeID(relay.Origin), cluster.NodeID(relay.FailedSource), now)
		}
		r.handleSubscribe(from, kind.SubscribeAfter, partPosition{control.OpenNumber, int(control.OpenPartCount)}, now)
	case *replicapb.Control_Unsubscribe:
		h.updateReplica(key, func(r *Replica) { r.subscribers.removeSubscriber(from) })
	case *replicapb.Control_Reject:
		h.updateReplica(key, func(r *Replica) { r.failSource(from, reasonRejected, now) })
	case *replicapb.Control_Status:
		h.handleStatusMessage(from, key, kind.Status, batch, now)
	case *replicapb.Control_Probe:
		h.handleProbe(from, key, control.Relay != nil)
	case *replicapb.Control_NewestQuery:
		h.updateReplica(key, func(r *Replica) { r.handleQuery(from, kind.NewestQuery, now) })
	case *replicapb.Control_NewestAnswer:
		if answer := kind.NewestAnswer; batch.ReceiverClockId == h.clock.id {
			h.updateReplica(key, func(r *Replica) { r.handleAnswer(from, answer) })
		}
	case *replicapb.Control_Prefetch:
		h.updateReplica(key, func(r *Replica) { r.handlePrefetch(from) })
	case *replicapb.Control_ProbeReply:
		h.applyAccess(key, kind.ProbeReply, batch, now)
		received := h.decodeStatus(from, key, kind.ProbeReply, batch, now)
		h.updateReplica(key, func(r *Replica) { r.handleProbeReply(from, received, now) })
	case *replicapb.Control_FetchNumber:
		if !h.updateReplica(key, func(r *Replica) { r.handleFetch(from, kind.FetchNumber) }) {
			h.answerFetch(from, key, kind.FetchNumber, nil)
		}
	case *replicapb.Control_FetchParts:
		held := partPosition{control.OpenNumber, int(control.OpenPartCount)}
		requester := &subscriber{link: h.getLink(from), parts: held}
		h.updateReplica(key, func(r *Replica) { requester.sendNewParts(key, r.cache.open) })
	case *replicapb.Control_FetchFailedNumber:
		h.updateReplica(key, func(r *Replica) { r.handleFetchFailure(from, kind.FetchFailedNumber) })
	}
}

// HandleDisconnect ends the subscriptions in both directions, as the peer does.
func (h controlHandler) HandleDisconnect(peer cluster.NodeID) {
	if h.lifetime.Err() != nil {
		return
	}
	h.clock.suspensions.ConfirmStep() // A long pause ends every session, and with it the evidence of decodeStatus.
	if ended, found := h.links.LoadAndDelete(peer); found {
		h.queueDelay.removeSample(ended.(*link))
	}
	now := time.Now()
	h.visitReplicas(func(r *Replica) {
		r.subscribers.removeSubscriber(peer)
		for number := range r.fetches {
			r.handleFetchFailure(peer, number)
		}
		r.failSource(peer, reasonDisconnected, now)
	})
}

func (h segmentHandler) HandleMessage(from cluster.NodeID, encoded, body []byte) {
	header := &replicapb.Segment{}
	if !h.checkDecoding(from, header.UnmarshalVT(encoded)) || header.ReceiverClockId != h.clock.id {
		return
	}
	h.metrics.receivedBytes.Add(float64(len(body)))
	now := time.Now()
	h.sources.recordBytes(from, now)
	if header.Part != nil {
		h.handlePart(from, header, body, now)
		return
	}
	if header.OmittedPartCount > 0 {
		var isComplete bool
		body, isComplete = h.joinOmittedParts(header, body)
		if !isComplete {
			return
		}
	}
	received, isIntact := h.decodeSegment(header, body, now)
	h.acceptPayload(from, header, isIntact, now, func(r *Replica) {
		r.recordTransit(from, received, now)
		r.addSegment(received, now)
		if from == r.upstream.source && !r.cache.awaitsSegment() {
			h.sources.recordOnTimeSegment(from, received.SavedAt, now)
		}
	})
}

// acceptPayload calls add with the lock of a started replica, or replaces a source whose payload has a wrong digest.
func (h *Hub) acceptPayload(from cluster.NodeID, header *replicapb.Segment, isIntact bool, now time.Time, add func(r *Replica)) {
	if !isIntact {
		h.options.Logger.Warn("replica segment has a wrong digest", "stream", header.Stream, "number", header.Number, "peer", from)
	}
	h.updateReplica(cluster.ReplicaKey(header.Stream), func(r *Replica) {
		if !isIntact {
			r.cache.open = nil // Its parts may be the cause.
			r.publishSnapshot(false)
			r.failSource(from, reasonCorrupt, now)
		} else if r.isStarted() {
			add(r)
		}
	})
}

// HandleDisconnect ends the control session too, because segments may have been lost.
func (h segmentHandler) HandleDisconnect(peer cluster.NodeID) {
	if value, found := h.links.Load(peer); found && value.(*link).usesSegments.Load() {
		h.controlMessenger.DisconnectPeer(peer)
	}
}

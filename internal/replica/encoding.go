package replica

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/segment/segmentpb"
)

// status is a decoded replicapb.Status.
type status struct {
	hasProof  bool
	proof     segment.Proof
	hasRoute  bool
	location  cluster.StreamLocation
	ancestors []cluster.NodeID
	measured  segment.Renditions

	isSenderSaturated bool
	// isProofEarly is true if the proof was dated after its arrival, so this machine's clock has stopped.
	isProofEarly bool
}

func (r *Replica) encodeStatus(to *link, withRoute bool) *replicapb.Status {
	anchor := to.getAnchor()
	encoded := &replicapb.Status{Takedown: r.hub.getTakedown(r.stream)}
	r.hub.encodeLease(encoded, r.stream, anchor)
	if proof := &r.cache.proof; anchor.clockID != 0 && !proof.ValidAt.IsZero() {
		encoded.HasProof, encoded.ValidAt = true, anchor.convertTime(r.getProofTime())
		encoded.NewestNumber, encoded.Epoch = proof.NewestNumber, proof.Epoch
		encoded.Ended, encoded.IsFinal = proof.Ended, proof.IsFinal
		encoded.IsStarting, encoded.IsExpired = proof.IsStarting, proof.IsExpired
	}
	if withRoute {
		encoded.Route = encodeLocation(r.location)
		encoded.Route.MeasuredRenditions = r.measured.String()
		for _, ancestor := range r.upstream.ancestors {
			encoded.Route.Ancestors = append(encoded.Route.Ancestors, string(ancestor))
		}
	}
	return encoded
}

// encodeRelay returns nil unless to is asked as a gateway. The caller has not changed the source yet.
func (r *Replica) encodeRelay(to candidate) *replicapb.Relay {
	if to.relayedOrigin == "" {
		return nil
	}
	relay := &replicapb.Relay{Route: encodeLocation(r.location), Origin: string(to.relayedOrigin)}
	if _, hasFailed := r.upstream.failedAt[r.upstream.source]; hasFailed {
		relay.FailedSource = string(r.upstream.source)
	}
	return relay
}

func encodeLocation(location cluster.StreamLocation) *replicapb.Route {
	return &replicapb.Route{
		Epoch:      location.Epoch,
		Owner:      string(location.Owner),
		Backup:     string(location.Backup),
		BitrateBps: location.BitrateBps,
		Live:       location.Live,
		Renditions: location.Renditions.String(),
	}
}

func decodeLocation(key cluster.ReplicaKey, route *replicapb.Route) cluster.StreamLocation {
	return cluster.StreamLocation{
		Stream:     string(key),
		Epoch:      route.Epoch,
		Owner:      cluster.NodeID(route.Owner),
		Backup:     cluster.NodeID(route.Backup),
		BitrateBps: route.BitrateBps,
		Live:       route.Live,
		Renditions: decodeRenditions(route.Renditions),
	}
}

// decodeStatus omits a proof that was computed for an earlier process of this server.
func (h *Hub) decodeStatus(
	from cluster.NodeID, key cluster.ReplicaKey, encoded *replicapb.Status, batch *replicapb.Batch, now time.Time,
) status {
	decoded := status{isSenderSaturated: batch.Saturated}
	if encoded.GetHasProof() && batch.ReceiverClockId == h.clock.id {
		decoded.hasProof, decoded.isProofEarly = true, encoded.ValidAt > h.clock.getReading(now)
		if decoded.isProofEarly {
			h.clock.suspensions.ConfirmStep()
			h.getLink(from).replacePeerAnchor(now)
		}
		decoded.proof = segment.Proof{
			NewestNumber: encoded.NewestNumber,
			Ended:        encoded.Ended,
			IsFinal:      encoded.IsFinal,
			IsStarting:   encoded.IsStarting,
			IsExpired:    encoded.IsExpired,
			Epoch:        encoded.Epoch,
			ValidAt:      h.clock.decodeReading(encoded.ValidAt, now),
		}
	}
	if route := encoded.GetRoute(); route != nil {
		decoded.hasRoute = true
		decoded.location, decoded.measured = decodeLocation(key, route), decodeRenditions(route.MeasuredRenditions)
		for _, ancestor := range route.Ancestors {
			decoded.ancestors = append(decoded.ancestors, cluster.NodeID(ancestor))
		}
	}
	return decoded
}

func encodeSegment(key cluster.ReplicaKey, sent *segment.Segment, anchor clockAnchor) *replicapb.Segment {
	var parts []*replicapb.Part
	for _, part := range sent.Parts {
		parts = append(parts, encodePart(part))
	}
	return &replicapb.Segment{
		Parts:               parts,
		Stream:              string(key),
		Number:              sent.Number,
		PreviousNumber:      sent.PreviousNumber,
		Discontinuity:       sent.Discontinuity,
		DiscontinuityCount:  sent.DiscontinuityCount,
		DurationNanoseconds: int64(sent.Duration),
		ContentType:         []byte(sent.ContentType),
		Digest:              sent.Digest[:],
		Checksum:            uint32(sent.Checksum),
		Timeline:            segmentpb.EncodeTimeline(sent.Timeline),
		Renditions:          sent.Renditions.String(),
		RenditionIndex:      uint32(sent.RenditionIndex),
		IsGap:               sent.IsGap,
		FollowsGap:          sent.FollowsGap,
		PrecedingGapCount:   sent.PrecedingGapCount,
		ReceiverClockId:     anchor.clockID,
		SavedAt:             anchor.convertTime(sent.SavedAt),
	}
}

// decodeSegment returns false if body does not match header.
func (h *Hub) decodeSegment(header *replicapb.Segment, body []byte, now time.Time) (*segment.Segment, bool) {
	decoded := &segment.Segment{Info: decodeInfo(header), SavedAt: h.decodeSaveTime(header, now), Body: body}
	decoded.Size, decoded.Checksum, decoded.PartCount = len(body), segment.Checksum(header.Checksum), len(header.Parts)
	decoded.PrecedingGapCount = header.PrecedingGapCount
	copy(decoded.Digest[:], header.Digest)
	for _, part := range header.Parts {
		decoded.Parts = append(decoded.Parts, decodePart(part))
	}
	return decoded, decoded.IsGap && len(body) == 0 || segment.IsIntact(body, decoded.Digest, decoded.Checksum)
}

// decodeInfo omits the fields that follow from the payload.
func decodeInfo(header *replicapb.Segment) segment.Info {
	return segment.Info{
		Number:             header.Number,
		PreviousNumber:     header.PreviousNumber,
		Discontinuity:      header.Discontinuity,
		DiscontinuityCount: header.DiscontinuityCount,
		Duration:           time.Duration(header.DurationNanoseconds),
		ContentType:        string(header.ContentType),
		Timeline:           segmentpb.DecodeTimeline(header.Timeline),
		RenditionRef: segment.RenditionRef{
			Renditions: decodeRenditions(header.Renditions), RenditionIndex: int(header.RenditionIndex % segment.MaxRenditionCount),
		},
		IsGap:      header.IsGap,
		FollowsGap: header.FollowsGap,
	}
}

func (h *Hub) decodeSaveTime(header *replicapb.Segment, now time.Time) time.Time {
	return h.clock.convertToLocalTime(h.clock.decodeReading(header.SavedAt, now))
}

// decodeRenditions takes a list that a server has encoded, and therefore validated.
func decodeRenditions(encoded string) segment.Renditions {
	decoded, _ := segment.ParseRenditions(encoded)
	return decoded
}

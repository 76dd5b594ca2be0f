package replica

import (
	"bytes"
	"crypto/sha256"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
)

// status is a decoded replicapb.Status.
type status struct {
	hasProof  bool
	proof     segment.Proof
	hasRoute  bool
	location  cluster.StreamLocation
	ancestors []cluster.NodeID
}

func (r *Replica) encodeStatus(to *link, withRoute bool) *replicapb.Status {
	encoded := &replicapb.Status{}
	if anchor := to.getAnchor(); anchor.clockID != 0 && !r.proof.ValidAt.IsZero() {
		encoded.Proof = &replicapb.Proof{
			NewestNumber: r.proof.NewestNumber,
			Ended:        r.proof.Ended,
			ValidAt:      anchor.convertTime(r.getProofTime()),
		}
	}
	if withRoute {
		encoded.Route = &replicapb.Route{
			Epoch:      r.location.Epoch,
			Owner:      string(r.location.Owner),
			Backup:     string(r.location.Backup),
			BitrateBps: r.location.BitrateBps,
			Live:       r.location.Live,
		}
		for _, ancestor := range r.upstream.ancestors {
			encoded.Route.Ancestors = append(encoded.Route.Ancestors, string(ancestor))
		}
	}
	return encoded
}

// decodeStatus omits a proof that was computed for an earlier process of this server.
func (h *Hub) decodeStatus(stream string, encoded *replicapb.Status, clockID uint64, now time.Time) status {
	var decoded status
	if proof := encoded.GetProof(); proof != nil && clockID == h.clock.id {
		decoded.hasProof = true
		decoded.proof = segment.Proof{
			NewestNumber: proof.NewestNumber,
			Ended:        proof.Ended,
			ValidAt:      h.clock.getTime(proof.ValidAt, now),
		}
	}
	if route := encoded.GetRoute(); route != nil {
		decoded.hasRoute = true
		decoded.location = cluster.StreamLocation{
			Stream:     stream,
			Epoch:      route.Epoch,
			Owner:      cluster.NodeID(route.Owner),
			Backup:     cluster.NodeID(route.Backup),
			BitrateBps: route.BitrateBps,
			Live:       route.Live,
		}
		for _, ancestor := range route.Ancestors {
			decoded.ancestors = append(decoded.ancestors, cluster.NodeID(ancestor))
		}
	}
	return decoded
}

func encodeSegment(stream string, sent *segment.Segment, anchor clockAnchor) *replicapb.Segment {
	return &replicapb.Segment{
		Stream:              stream,
		Number:              sent.Number,
		PreviousNumber:      sent.PreviousNumber,
		Discontinuity:       sent.Discontinuity,
		DiscontinuityCount:  sent.DiscontinuityCount,
		DurationNanoseconds: int64(sent.Duration),
		ContentType:         []byte(sent.ContentType),
		Digest:              sent.Digest[:],
		ReceiverClockId:     anchor.clockID,
		SavedAt:             anchor.convertTime(sent.SavedAt),
	}
}

// decodeSegment returns false if body does not have the digest in header.
func (h *Hub) decodeSegment(header *replicapb.Segment, body []byte, now time.Time) (*segment.Segment, bool) {
	digest := sha256.Sum256(body)
	return &segment.Segment{
		Info: segment.Info{
			Number:             header.Number,
			PreviousNumber:     header.PreviousNumber,
			Discontinuity:      header.Discontinuity,
			DiscontinuityCount: header.DiscontinuityCount,
			Duration:           time.Duration(header.DurationNanoseconds),
			ContentType:        string(header.ContentType),
			Size:               len(body),
			Digest:             digest,
		},
		SavedAt: h.clock.getTime(header.SavedAt, now),
		Body:    body,
	}, bytes.Equal(digest[:], header.Digest)
}

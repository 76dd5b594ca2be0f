package replica

import (
	"bytes"
	"crypto/sha256"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
)

// A replica holds the leading parts of at most one segment above its newest, and forwards each as it arrives. The
// whole segment follows without the parts that the subscriber has, so no byte crosses a link twice. A segment's last part
// travels only in that message. Parts are an optimization: proofs, fetches and timeouts concern whole segments, so
// a replica that misses a part still gets its segment. An abandoned segment stays open until a higher number replaces it.
// After a takeover, parts can overtake the end of the previous segment. They are exposed once that is whole.

// OpenSegment is an immutable prefix of a segment that is not whole on this server.
type OpenSegment struct {
	// Info is segment.Part.Segment.
	Info segment.Info
	// Parts has at least one element, and no gap.
	Parts []*segment.Part
	// Size is the sum of the sizes of Parts.
	Size int
}

// GetNumber returns 0 for nil.
func (o *OpenSegment) GetNumber() uint64 {
	if o == nil {
		return 0
	}
	return o.Info.Number
}

// getParts returns nil unless o is the segment number.
func (o *OpenSegment) getParts(number uint64) []*segment.Part {
	if o == nil || o.Info.Number != number {
		return nil
	}
	return o.Parts
}

// FindBytes returns the rest of the part that contains offset, which is below Size, and when that part was saved.
func (o *OpenSegment) FindBytes(offset int) (body []byte, savedAt time.Time) {
	index, start := len(o.Parts), o.Size
	for start > offset {
		index--
		start -= len(o.Parts[index].Body)
	}
	return o.Parts[index].Body[offset-start:], o.Parts[index].SavedAt
}

// partPosition states that a server holds, or was sent, the first count parts of the segment number.
type partPosition struct {
	number uint64
	count  int
}

// PublishPart exposes a part that is durable on the owner and the backup, with the same effect on the role as
// PublishSegment. The segment's PublishSegment must follow its last part.
func (h *Hub) PublishPart(location cluster.StreamLocation, saved *segment.Part) {
	r, _ := h.lockOrigin(location, saved.Segment.RenditionRef)
	defer r.releaseLock()
	if !saved.IsLast {
		r.addPart(saved)
		if saved.Index > len(r.cache.getParts(saved.Segment.Number)) {
			r.fetchMissedParts()
		}
	}
}

// addPart accepts a part from any server, because a part has only one content.
func (r *Replica) addPart(added *segment.Part) {
	switch {
	case r.isTakenDown(added.Segment.Number) || !r.cache.insertPart(added):
	case r.cache.open.GetNumber() == added.Segment.Number:
		r.subscribers.forwardParts(r.cache.open)
		r.publishSnapshot(false)
	case r.isInUse(time.Now()): // A holder that has missed the first parts of a segment never publishes it whole.
		_, _, _ = r.findOrFetchSegment(added.Segment.PreviousNumber)
	}
}

// sendRemainder sends the segment sent without its first omittedCount parts. isExpired is that of sendPayload.
func (l *link) sendRemainder(key cluster.ReplicaKey, sent *segment.Segment, omittedCount int, isExpired func() bool) {
	header, body := encodeSegment(key, l.hub.clock.backdateSegment(sent), l.getAnchor()), sent.Body
	for _, part := range sent.Parts[:min(omittedCount, len(sent.Parts))] {
		header.OmittedPartCount, body = header.OmittedPartCount+1, body[part.Size:]
	}
	l.isWarm.Store(true)
	l.sendPayload(header, body, isExpired)
}

// announceParts closes changed, which is the PartsChanged of previous. The waiters get a grant for the bytes that next adds.
func (r *Replica) announceParts(changed chan struct{}, previous, next *Snapshot) {
	var added *segment.Segment
	if newest, before := next.GetNewest(), previous.GetNewest(); newest != nil && (before == nil || newest.Number > before.Number) {
		added = newest
		if previous.Open.GetNumber() == newest.Number {
			added = &segment.Segment{SavedAt: newest.SavedAt, Body: newest.Body[min(previous.Open.Size, len(newest.Body)):]}
		}
	} else if next.Open != nil && next.Open != previous.Open {
		part := next.Open.Parts[len(next.Open.Parts)-1]
		added = &segment.Segment{SavedAt: part.SavedAt, Body: part.Body}
	}
	r.announceChange(changed, nil, added)
}

// handlePart takes the lock itself.
func (h *Hub) handlePart(from cluster.NodeID, header *replicapb.Segment, body []byte, now time.Time) {
	received := &segment.Part{
		PartInfo: decodePart(header.Part), Segment: decodeInfo(header), SavedAt: h.decodeSaveTime(header, now), Body: body,
	}
	isIntact := received.Digest == sha256.Sum256(body)
	h.acceptPayload(from, header, isIntact, now, func(r *Replica) { r.addPart(received) })
}

// joinOmittedParts returns the body of which header omits a prefix. If this server lacks that prefix, it fetches the segment
// and returns false. It takes the lock itself.
func (h *Hub) joinOmittedParts(header *replicapb.Segment, remainder []byte) (body []byte, isComplete bool) {
	var held []*segment.Part
	h.updateReplica(cluster.ReplicaKey(header.Stream), func(r *Replica) {
		held = r.cache.getParts(header.Number)
		if len(held) < int(header.OmittedPartCount) && r.isStarted() {
			_, _, _ = r.findOrFetchSegment(header.Number) // After a failure, the segment's proof replaces the source.
		}
	})
	if len(held) < int(header.OmittedPartCount) {
		return nil, false
	}
	var pieces [][]byte
	for _, part := range held[:header.OmittedPartCount] {
		pieces = append(pieces, part.Body)
	}
	return bytes.Join(append(pieces, remainder), nil), true
}

func encodePart(part segment.PartInfo) *replicapb.Part {
	return &replicapb.Part{
		Index: uint32(part.Index), DurationNanoseconds: int64(part.Duration), Size: uint32(part.Size),
		Digest: part.Digest[:], IsIndependent: part.IsIndependent, IsLast: part.IsLast,
	}
}

func decodePart(part *replicapb.Part) segment.PartInfo {
	decoded := segment.PartInfo{
		Index: int(part.Index), Duration: time.Duration(part.DurationNanoseconds), Size: int(part.Size),
		IsIndependent: part.IsIndependent, IsLast: part.IsLast,
	}
	copy(decoded.Digest[:], part.Digest)
	return decoded
}

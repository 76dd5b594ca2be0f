package ownership

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// Handover is what other servers must store of one stream before this server may leave.
type Handover struct {
	Stream string
	// Route names those servers. It is nil while the stream depends on this server whatever they store.
	Route *logpb.Route
	// Positions are the saved entries that this server stores.
	Positions []uint64
	// IsInUnresolvedRange is true if one of Positions is in an unresolved range, of which a holder counts nothing as missing.
	IsInUnresolvedRange bool
	// IsUnrecorded is true if Positions are from ListUnrecorded. Those go to the servers of RankRetainers, and Route is nil.
	IsUnrecorded bool
}

// IsStoredBy reports whether holder, which may be nil, describes a holder of h.Route or a later epoch that has each of
// h.Positions, unless it has expired there. A segment that no server has must not block a drain. Nor must a seal, because among
// many streams some holders are always changing their epoch.
func (h Handover) IsStoredBy(holder *logpb.DescribeResponse) bool {
	if (!holder.GetIsHolder() && !holder.GetCurrent()) || holder.Route.GetEpoch() < h.Route.Epoch {
		return false
	}
	stored := positionRanges(holder.StoredRanges)
	isComplete := holder.MissingCount == 0 && (!h.IsInUnresolvedRange || !holder.HasUnresolvedRange)
	return isComplete || !slices.ContainsFunc(h.Positions, func(position uint64) bool {
		return !stored.containsPosition(position)
	})
}

// ListHandovers returns the streams that a drain must wait for. isRemoved reports whether a takedown has removed a segment.
func (n *Node) ListHandovers(now time.Time, isRemoved func(stream string, position uint64) bool) []Handover {
	n.beginEvent(now)
	var handovers []Handover
	for _, s := range n.streams {
		hasSegments := false
		for key := range s.window.entries { // A restart finds removed entries in the log.
			hasSegments = !isRemoved(s.name, key.position)
			if hasSegments {
				break
			}
		}
		switch {
		case s.dependsOnThisServer(hasSegments):
			handovers = append(handovers, Handover{Stream: s.name})
		case hasSegments && !s.isUnassigned():
			handover := Handover{Stream: s.name, Route: logpb.EncodeRoute(s.record), Positions: slices.Collect(maps.Keys(s.window.byPosition))}
			handover.IsInUnresolvedRange = slices.ContainsFunc(handover.Positions, func(position uint64) bool {
				closed, _ := s.record.FindRange(position)
				return closed.Unresolved
			})
			handovers = append(handovers, handover)
		}
	}
	for name, headers := range n.ListUnrecorded(isRemoved) {
		handover := Handover{Stream: name, IsUnrecorded: true}
		for _, header := range headers {
			handover.Positions = append(handover.Positions, header.GetPosition())
		}
		handovers = append(handovers, handover)
	}
	return handovers
}

// dependsOnThisServer reports whether this server is a holder, has agreed to become one, or may store
// segments that the holders do not know to be saved. hasSegments is true if it has an entry that no takedown has removed.
func (s *stream) dependsOnThisServer(hasSegments bool) bool {
	if s.role != roleNone || s.access.swap != nil || s.node.now.Before(s.participant.awaitEpochUntil) {
		return true
	}
	if !hasSegments {
		return false
	}
	_, isUnreported := s.recoverer.findUnresolvedRange(s.isDrainBlockedBy)
	return !s.access.known || isUnreported || !s.isUnassigned() && s.isNamedIn(s.record)
}

// isDrainBlockedBy reports whether the resolution of r may need the report or an entry of this server.
func (s *stream) isDrainBlockedBy(r metadata.EpochRange) bool {
	if s.isUnresolvable(r) {
		return false
	}
	for key, stored := range s.window.entries {
		if key.epoch == r.Epoch && key.position >= r.First && !stored.saved { // The holders fetch a saved one after its offer.
			return true
		}
	}
	return slices.ContainsFunc(r.UnreportedHolders, func(formerHolder metadata.Holder) bool { return formerHolder.ID == s.node.self.ID })
}

// isUnresolvable reports whether no report of this server can ever change r. Its entries of r, if any, are then all of an earlier
// generation and not known to be saved. The other holder, which alone could know that, has been removed or has answered without entries.
func (s *stream) isUnresolvable(r metadata.EpochRange) bool {
	self := s.node.self.ID
	for _, holder := range r.UnreportedHolders {
		_, isRegistered := s.node.membership.GetRoster().GetMember(holder.ID)
		if isRegistered && holder.ID != self && !s.recoverer.isReportEmpty[epochHolder{r.Epoch, holder.ID}] {
			return false
		}
	}
	isOwnReportEmpty := s.recoverer.isReportEmpty[epochHolder{r.Epoch, self}]
	for key, stored := range s.window.entries {
		if key.epoch == r.Epoch && key.position >= r.First {
			if stored.saved || key.position > s.node.minNumber {
				return false
			}
			isOwnReportEmpty = true
		}
	}
	return isOwnReportEmpty && len(r.UnreportedHolders) > 1
}

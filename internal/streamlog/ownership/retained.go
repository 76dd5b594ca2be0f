package ownership

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

// maxRetainerCandidates lets two of the first candidates refuse or fail.
const maxRetainerCandidates = 4

// ListUnrecorded returns the intact segments of earlier generations that no holder would fetch from this server, by
// stream and newest first. isRemoved reports whether a takedown has removed a segment.
func (n *Node) ListUnrecorded(isRemoved func(stream string, position uint64) bool) map[string][]metadata.EntryHeader {
	unrecorded := make(map[string][]metadata.EntryHeader)
	for key, retained := range n.retainedEntries {
		s := n.streamsByName[key.stream]
		// One server must have all entries of a segment, so the last one decides for the others too.
		isRecorded := s != nil && s.repair.isRepairSource(retained.getKey()) &&
			!slices.ContainsFunc(retained.ListSections(), func(section metadata.Section) bool {
				last := n.retainedSegments[streamNumber{key.stream, section.Number}]
				if retained.Multiplex != nil {
					last = n.listRetainedEntries(key.stream, section.Number, section.GetRenditionName()).getNewest()
				}
				return last == nil || last.Open != nil || !s.repair.isRepairSource(last.getKey())
			})
		if !isRecorded && retained.readFailure != readFailureDamage && !isRemoved(key.stream, key.position) {
			unrecorded[key.stream] = append(unrecorded[key.stream], retained.EntryHeader)
		}
	}
	for _, headers := range unrecorded {
		slices.SortFunc(headers, func(a, b metadata.EntryHeader) int { return cmp.Compare(b.GetPosition(), a.GetPosition()) })
	}
	return unrecorded
}

// isRepairSource reports whether the record leads the holders to this server's copy of key, or is still unknown.
func (r *repair) isRepairSource(key entryKey) bool {
	s := r.stream
	self := s.node.self.ID
	switch closed, isInRange := s.record.FindRange(key.position); {
	case s.isUnassigned() || s.window.entries[key] == nil:
		return false
	case closed.Unresolved:
		return slices.ContainsFunc(closed.UnreportedHolders, func(formerHolder metadata.Holder) bool { return formerHolder.ID == self })
	default:
		return !s.access.known || s.isNamedIn(s.record) || (isInRange && slices.Contains(s.record.FormerHolders, self))
	}
}

// RankRetainers returns the servers that may store the unrecorded segments of stream. The first two that accept do.
// All servers compute the same order, so the copies do not spread further.
func (n *Node) RankRetainers(stream string) []cluster.NodeID {
	roster := n.membership.GetRoster()
	members := cluster.RankMembers(stream, roster.ListMembers(cluster.RoleServer, cluster.AllRegions))
	var domains []string
	var preferred, others []cluster.NodeID
	for _, member := range members {
		switch {
		case !member.Live || member.Draining || len(preferred) == maxRetainerCandidates:
		case slices.Contains(domains, member.GetFailureDomain()):
			others = append(others, member.ID)
		default:
			preferred, domains = append(preferred, member.ID), append(domains, member.GetFailureDomain())
		}
	}
	ranking := append(preferred, others...)
	return ranking[:min(len(ranking), maxRetainerCandidates)]
}

// CanRetain reports whether RetainSegment has an effect. Every server starts after the restore, so after one
// Retention no segment of an earlier generation is in the window.
func (n *Node) CanRetain() bool { return n.retainedEntries != nil && n.canHold() }

// ListRetained returns the streams with segments of earlier generations, and the positions of the intact ones.
func (n *Node) ListRetained() map[string][]uint64 {
	positions := make(map[string][]uint64)
	for key, retained := range n.retainedEntries {
		intact := positions[key.stream]
		if retained.isIntact() {
			intact = append(intact, key.position)
		}
		positions[key.stream] = intact
	}
	return positions
}

// RetainSegment starts to store a segment from ListUnrecorded of another server. The Node keeps body.
func (n *Node) RetainSegment(now time.Time, name string, header metadata.EntryHeader, body []byte) {
	n.beginEvent(now)
	key := streamPosition{name, header.GetPosition()}
	if !n.CanRetain() || !n.retainedEntries[key].needsBody() {
		return
	}
	s, copied := n.openStream(name), newEntry(now, header, true)
	copied.savedAt = now.Add(-Retention)
	s.window.storeEntry(copied, body)
	s.window.markSaved(now, copied.getKey())
	n.retainEntry(name, s.window.entries[copied.getKey()])
	n.endEvent(s)
}

type streamNumber struct {
	stream string
	number uint64
}

func (n *Node) retainEntry(stream string, e *entry) {
	n.retainedEntries[streamPosition{stream, e.GetPosition()}] = e
	if key := (streamNumber{stream, e.Number}); e.isNewerThan(n.retainedSegments[key]) {
		n.retainedSegments[key] = e
	}
	if e.Multiplex != nil {
		n.retainedSections[stream] = cmp.Or(n.retainedSections[stream], &sectionIndex{})
		n.retainedSections[stream].addEntry(e)
	}
}

// listRetainedEntries returns the durable entries or sections of a segment of an earlier generation.
func (n *Node) listRetainedEntries(stream string, number uint64, selector string) segmentEntries {
	newest := n.retainedSegments[streamNumber{stream, number}]
	if sections := n.retainedSections[stream]; sections != nil && (newest == nil || newest.Multiplex != nil) {
		return slices.DeleteFunc(sections.listSections(number, selector), func(e *entry) bool {
			return n.retainedEntries[streamPosition{stream, e.GetPosition()}] == nil
		})
	}
	return collectEntries(newest, func(position uint64) *entry {
		return n.retainedEntries[streamPosition{stream, position}]
	})
}

package ownership

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/metadata"
)

const (
	// An owner has one observer in each of observerRegionCount regions: its own and the nearest.
	observerRegionCount = 4
	// A query covers more regions and servers, because others may have returned since the assignment.
	queriedRegionCount      = 6
	queriedServersPerRegion = 3
	// maxAssignments bounds Node.assignments. While it is full, further epochs are not recorded.
	maxAssignments = 65_536
	// assignmentLifetime covers a jump that is late by a whole window, and its unresolved range.
	assignmentLifetime = 2 * Retention
)

type assignmentKey struct {
	stream string
	epoch  uint64
}

// assignment is the newest number of one epoch that an observer knows, with the upload that it
// was assigned to. That upload may be unsaved, but the number can have no other content, and all
// lower numbers of the epoch are saved.
type assignment struct {
	metadata.SegmentRecord
	expiresAt time.Time
}

// observerCache holds the result of listObservers for roster and the holders of one epoch.
type observerCache struct {
	roster *cluster.Roster
	ids    []cluster.NodeID
}

// listObservers returns serversPerRegion running servers in each of the regionCount regions nearest
// to ownerID. A change of the roster keeps the relative order of the other servers.
func listObservers(roster *cluster.Roster, ownerID, backupID cluster.NodeID, regionCount, serversPerRegion int) []cluster.NodeID {
	owner, _ := roster.GetMember(ownerID)
	backup, _ := roster.GetMember(backupID)
	owner.ID = ownerID // A removed owner still determines the order.
	var ids []cluster.NodeID
	for _, region := range append([]string{owner.Region}, roster.ListNearestRegions(owner.Region)...) {
		ranking := rankBystanders(roster, region, owner, backup)
		for _, member := range ranking[:min(len(ranking), serversPerRegion)] {
			ids = append(ids, member.ID)
		}
		if regionCount -= min(len(ranking), 1); regionCount == 0 {
			break
		}
	}
	return ids
}

// rankBystanders returns the running servers of region other than the holders. Those that are draining
// or on a holder's host come last.
func rankBystanders(roster *cluster.Roster, region string, owner, backup cluster.Member) []cluster.Member {
	holderHosts := []string{getHost(owner), getHost(backup)}
	var preferred, others []cluster.Member
	for _, member := range cluster.RankMembers(string(owner.ID), roster.ListMembers(cluster.RoleServer, region)) {
		switch {
		case !member.Live || member.ID == owner.ID || member.ID == backup.ID:
		case member.Draining || slices.Contains(holderHosts, getHost(member)):
			others = append(others, member)
		default:
			preferred = append(preferred, member)
		}
	}
	return append(preferred, others...)
}

// announceAssignment sends record to the observers. No save waits for them.
func (s *stream) announceAssignment(record metadata.SegmentRecord) {
	if roster := s.node.membership.GetRoster(); roster != s.observers.roster {
		s.observers = observerCache{roster, listObservers(roster, s.record.Owner.ID, s.record.Backup.ID, observerRegionCount, 1)}
	}
	for _, id := range s.observers.ids {
		s.node.sendAssignment(id, s.name, record)
	}
}

func (n *Node) sendAssignment(to cluster.NodeID, stream string, record metadata.SegmentRecord) {
	assigned := &ingestpb.Assignment{Segment: ingestpb.EncodeSegment(record)}
	n.sendMessage(to, &ingestpb.Message{Stream: stream, Kind: &ingestpb.Message_Assignment{Assignment: assigned}}, nil)
}

// handleAssignment records the announcement of an owner, or an observer's answer to a query.
func (n *Node) handleAssignment(stream string, record metadata.SegmentRecord) {
	key := assignmentKey{stream, record.Epoch}
	if known, found := n.assignments[key]; record.Number > known.Number && (found || len(n.assignments) < maxAssignments) {
		n.assignments[key] = assignment{record, n.now.Add(assignmentLifetime)}
	}
}

// queryObservers asks for the newest assignment of the epoch of the unresolved range r.
func (s *stream) queryObservers(r metadata.EpochRange) {
	for _, id := range listObservers(s.node.membership.GetRoster(), r.Owner, r.Backup, queriedRegionCount, queriedServersPerRegion) {
		s.sendMessage(id, &ingestpb.Message{Kind: &ingestpb.Message_AssignmentQuery{AssignmentQuery: &ingestpb.AssignmentQuery{Epoch: r.Epoch}}}, nil)
	}
}

func (n *Node) handleAssignmentQuery(from cluster.NodeID, stream string, query *ingestpb.AssignmentQuery) {
	if known, found := n.assignments[assignmentKey{stream, query.Epoch}]; found {
		n.sendAssignment(from, stream, known.SegmentRecord)
	}
}

// getAssignment returns the newest known assignment of epoch, or the zero record.
func (s *stream) getAssignment(epoch uint64) metadata.SegmentRecord {
	return s.node.assignments[assignmentKey{s.name, epoch}].SegmentRecord
}

func (n *Node) expireAssignments() {
	if n.now.Sub(n.assignmentsScannedAt) < expiryScanInterval {
		return
	}
	n.assignmentsScannedAt = n.now
	n.expireBallots()
	maps.DeleteFunc(n.assignments, func(_ assignmentKey, known assignment) bool { return n.now.After(known.expiresAt) })
}

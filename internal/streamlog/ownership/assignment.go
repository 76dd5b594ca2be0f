package ownership

import (
	"math"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

const (
	// An owner has one observer in each of observerRegionCount regions: its own and the nearest.
	observerRegionCount = 4
	// A query covers more regions and servers, because others may have returned since the assignment.
	queriedRegionCount      = 6
	queriedServersPerRegion = 3
	// An observer keeps the newest maxObservedEpochs of each of maxObservedStreams, so no stream displaces another.
	maxObservedStreams = 65_536
	maxObservedEpochs  = 8
	// assignmentLifetime covers a forced failover that is late by a whole window, and its unresolved range.
	assignmentLifetime = 2 * Retention
)

// assignment is the newest position of one epoch that an observer knows, with the upload that it
// was assigned to. That upload may be unsaved, but the position can have no other content, and all
// lower positions of the epoch are saved.
type assignment struct {
	metadata.EntryHeader
	expiresAt time.Time
}

// observerCache holds the results of selectObservers for all rosters of one epoch, up to roster. An observer
// stays one, because the query after a forced failover may use any of those rosters.
type observerCache struct {
	roster *cluster.Roster
	ids    []cluster.NodeID
}

// selectObservers returns one server in the owner's region and in each of the nearest.
func selectObservers(roster *cluster.Roster, ownerID, backupID cluster.NodeID) []cluster.NodeID {
	return listObservers(roster, ownerID, backupID, observerRegionCount, 1)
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
		regionCount -= min(len(ranking), 1)
		if regionCount == 0 {
			break
		}
	}
	return ids
}

// rankBystanders returns the running servers of region other than the holders. Those that are draining
// or in a holder's failure domain come last.
func rankBystanders(roster *cluster.Roster, region string, owner, backup cluster.Member) []cluster.Member {
	holderDomains := []string{owner.GetFailureDomain(), backup.GetFailureDomain()}
	var preferred, others []cluster.Member
	for _, member := range cluster.RankMembers(string(owner.ID), roster.ListMembers(cluster.RoleServer, region)) {
		switch {
		case !member.Live || member.ID == owner.ID || member.ID == backup.ID:
		case member.Draining || slices.Contains(holderDomains, member.GetFailureDomain()):
			others = append(others, member)
		default:
			preferred = append(preferred, member)
		}
	}
	return append(preferred, others...)
}

// announceAssignment sends header to the observers. No save waits for them.
func (a *appender) announceAssignment(header metadata.EntryHeader) {
	s := a.stream
	if roster := s.node.membership.GetRoster(); roster != a.observers.roster {
		ids := append(a.observers.ids, s.node.observers.getResult(roster, s.record.Owner.ID, s.record.Backup.ID, selectObservers)...)
		slices.Sort(ids)
		a.observers = observerCache{roster, slices.Compact(ids)}
	}
	for _, id := range a.observers.ids {
		s.node.sendAssignment(id, s.name, header)
	}
}

func (n *Node) sendAssignment(to cluster.NodeID, stream string, header metadata.EntryHeader) {
	assigned := &logpb.Assignment{Segment: logpb.EncodeSegment(header)}
	n.sendMessage(to, &logpb.Message{Stream: stream, Kind: &logpb.Message_Assignment{Assignment: assigned}}, nil)
}

// handleAssignment records the announcement of an owner, or an observer's answer to a query.
func (n *Node) handleAssignment(stream string, header metadata.EntryHeader) {
	known := n.assignments[stream]
	if header.GetPosition() <= n.getAssignment(stream, header.Epoch).GetPosition() ||
		(known == nil && len(n.assignments) >= maxObservedStreams) {
		return
	}
	known = slices.DeleteFunc(known, func(other assignment) bool { return other.Epoch == header.Epoch })
	known = append(known, assignment{header, n.now.Add(assignmentLifetime)})
	n.assignments[stream] = slices.Delete(known, 0, max(len(known)-maxObservedEpochs, 0))
}

// queryObservers asks for the newest assignment of the epoch of the unresolved range r.
func (rc *recoverer) queryObservers(r metadata.EpochRange) {
	roster, regionCount := rc.stream.node.membership.GetRoster(), queriedRegionCount
	if roster.GetRegion(r.Owner) == "" { // The regions near a removed owner are unknown.
		regionCount = math.MaxInt
	}
	for _, id := range listObservers(roster, r.Owner, r.Backup, regionCount, queriedServersPerRegion) {
		rc.stream.sendMessage(id, &logpb.Message{
			Kind: &logpb.Message_AssignmentQuery{AssignmentQuery: &logpb.AssignmentQuery{Epoch: r.Epoch}},
		}, nil)
	}
}

func (n *Node) handleAssignmentQuery(from cluster.NodeID, stream string, query *logpb.AssignmentQuery) {
	if known := n.getAssignment(stream, query.Epoch); known.GetPosition() > 0 {
		n.sendAssignment(from, stream, known)
	}
}

// getAssignment returns the newest known assignment of epoch, or the zero record.
func (n *Node) getAssignment(stream string, epoch uint64) metadata.EntryHeader {
	for _, known := range n.assignments[stream] {
		if known.Epoch == epoch {
			return known.EntryHeader
		}
	}
	return metadata.EntryHeader{}
}

func (n *Node) expireAssignments() {
	if n.now.Sub(n.assignmentsScannedAt) < expiryScanInterval {
		return
	}
	n.assignmentsScannedAt = n.now
	n.expireBallots()
	for stream, known := range n.assignments {
		n.assignments[stream] = slices.DeleteFunc(known, func(a assignment) bool { return n.now.After(a.expiresAt) })
		if len(n.assignments[stream]) == 0 {
			delete(n.assignments, stream)
		}
	}
}

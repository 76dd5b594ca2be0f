package ownership

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// A slow server reports its cluster.Slowness in each Pong and Prepared. It refuses nothing, and is the last choice as a new
// holder. While its slowness lasts, its partners replace it, because a stall between a seal and the swap would stop the stream.
// See journal/slow-servers.md.

// slowReplacementInterval is the least time between two such replacements by one server.
const slowReplacementInterval = rebalanceTimeout + time.Second

// slowServers has the state of this server, and the recent reports of others.
type slowServers struct {
	detector          cluster.SlownessDetector
	reports           map[cluster.NodeID]slownessReport
	nextReplacementAt time.Time
}

type slownessReport struct {
	slowness  cluster.Slowness
	expiresAt time.Time
}

// GetSlowness returns what ObserveQueueDelay has found.
func (n *Node) GetSlowness(now time.Time) cluster.Slowness {
	return n.slowServers.detector.GetSlowness(now)
}

func (n *Node) isSlow() bool { return n.GetSlowness(n.now) != cluster.SlownessNone }

// recordSlowness stores the report of server id. One that is not slow expires sooner, because it would hide a general overload.
func (n *Node) recordSlowness(id cluster.NodeID, slowness cluster.Slowness) {
	lifetime := idleStateLifetime
	if slowness != cluster.SlownessNone {
		lifetime = cluster.SlownessLifetime
	}
	if id != n.self.ID {
		n.slowServers.reports[id] = slownessReport{slowness, n.now.Add(lifetime)}
	}
}

// listSlowPeers returns the slow ones among the servers with a recent report, in no order.
func (n *Node) listSlowPeers() (slowIDs []cluster.NodeID) {
	reports := n.slowServers.reports
	maps.DeleteFunc(reports, func(_ cluster.NodeID, report slownessReport) bool { return !n.now.Before(report.expiresAt) })
	for id, report := range reports {
		if report.slowness != cluster.SlownessNone {
			slowIDs = append(slowIDs, id)
		}
	}
	return slowIDs
}

// listSlowServers adds this server to listSlowPeers if it is slow. It returns nil if they are too many, because the others
// could not take their load.
func (n *Node) listSlowServers() []cluster.NodeID {
	slowIDs := n.listSlowPeers()
	if n.isSlow() {
		slowIDs = append(slowIDs, n.self.ID)
	}
	if !cluster.AreSlowServersFew(len(slowIDs), len(n.slowServers.reports)+1) {
		return nil
	}
	return slowIDs
}

// planSlowReplacement selects one running broadcast whose partner's slowness lasts. Each replacement copies a window, so none
// starts while this server lacks CPU time, or takes part in a repair with a prompt partner.
func (n *Node) planSlowReplacement() {
	state := &n.slowServers
	if n.now.Before(state.nextReplacementAt) {
		return
	}
	state.nextReplacementAt = n.now.Add(pingInterval)
	// This server does not count as slow, because a slow one's last peer is a slow partner. The candidates' answers add reports.
	if slowCount := len(n.listSlowPeers()); slowCount == 0 || !cluster.AreSlowServersFew(slowCount, len(state.reports)+1) ||
		n.lacksCPU() || !n.canHold() || n.hasReadFault() || !n.hasLease() {
		return
	}
	var streams []*stream
	for _, s := range n.streams {
		if s.role == roleNone {
			continue
		}
		switch slowness := state.reports[s.getPartner().ID].slowness; {
		case slowness == cluster.SlownessNone && (s.repair.countFetchable() > 0 || !s.repair.loss.partnerLacksSince.IsZero()):
			return
		case slowness == cluster.SlownessLasting && s.isOpen() && s.isUploading() && s.repair.countMissing() == 0:
			streams = append(streams, s)
		}
	}
	if len(streams) > 0 { // A draw, so that a stream without a successor blocks no other.
		streams[n.random.IntN(len(streams))].coordinator.slowReplacementEndsAt = n.now.Add(rebalanceTimeout)
		state.nextReplacementAt = n.now.Add(slowReplacementInterval)
	}
}

// isReplacingSlowPartner reports whether planSlowReplacement has selected the stream, and the attempt runs or has sealed the epoch.
func (co *coordinator) isReplacingSlowPartner() bool {
	s := co.stream
	return s.node.now.Before(co.slowReplacementEndsAt) || s.sealReason == ReasonRebalance && !co.slowReplacementEndsAt.IsZero()
}

// isNoBetterThanSlowPartner reports whether server id may be slow or silent too, or would put both copies into one region.
func (s *stream) isNoBetterThanSlowPartner(roster *cluster.Roster, id cluster.NodeID) bool {
	n, partnerID := s.node, s.getPartner().ID
	member, _ := roster.GetMember(id)
	return id == partnerID || !member.Live || n.slowServers.reports[id].slowness != cluster.SlownessNone || n.isSuspected(id) ||
		shareRegion(roster, id, n.self.ID) && !shareRegion(roster, partnerID, n.self.ID)
}

// demoteServers moves the members of demotedIDs to the end of ranking, and otherwise keeps its order.
func demoteServers(ranking, demotedIDs []cluster.NodeID) {
	keptCount := 0
	for index, id := range ranking {
		if !slices.Contains(demotedIDs, id) {
			copy(ranking[keptCount+1:], ranking[keptCount:index])
			ranking[keptCount] = id
			keptCount++
		}
	}
}

// listSubstituteOwners returns the servers that precede this one as the owner of a stream without holders, if it is slow. They are
// in its region, because a directory node would send the uploads for an owner in another region through this server.
func (s *stream) listSubstituteOwners(roster *cluster.Roster) []cluster.NodeID {
	n := s.node
	if !s.isUnassigned() || !n.isSlow() {
		return nil
	}
	slowIDs := n.listSlowServers()
	if !slices.Contains(slowIDs, n.self.ID) {
		return nil
	}
	ids := slices.DeleteFunc(rotateByStream(n.backups.getCandidates(roster, n.self.ID).local, s.name), func(id cluster.NodeID) bool {
		return slices.Contains(slowIDs, id) || n.isSuspected(id)
	})
	return ids[:min(len(ids), fallbackCount)] // Each silent one costs prepareHedgeDelay.
}

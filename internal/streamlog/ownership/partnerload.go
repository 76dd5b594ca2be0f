package ownership

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// The replacement of a holder prefers the candidates with which the next owner shares the fewest streams. Each owner balances
// only its own partners, so no server needs the load of all. See journal/bug-rolling-restart-concentrates-streams.md.

// repairLoadWeight is the number of shared streams for which a recent choice counts. Its window is still being copied, so an
// empty server must not get all streams of one failure.
const repairLoadWeight = 4

// partnerLoads has the inputs of that choice.
type partnerLoads struct {
	// sharedCounts is the result of countSharedStreams at countedAt.
	sharedCounts map[string]uint32
	countedAt    time.Time
	// choiceCounts has the backups that this server has chosen, by owner and backup, since a pause of idleStateLifetime.
	choiceCounts map[[2]cluster.NodeID]int
	chosenAt     time.Time
}

// countSharedStreams returns the number of streams that this server holds with each partner. The map is read-only.
func (n *Node) countSharedStreams() map[string]uint32 {
	l := &n.partnerLoads
	if n.now.Sub(l.countedAt) >= TickInterval {
		l.sharedCounts, l.countedAt = make(map[string]uint32), n.now
		for _, s := range n.streams {
			if s.role != roleNone {
				l.sharedCounts[string(s.getPartner().ID)]++
			}
		}
	}
	return l.sharedCounts
}

// computeLoads adds the recent choices for ownerID to its sharedCounts.
func (l *partnerLoads) computeLoads(now time.Time, ownerID cluster.NodeID, sharedCounts map[string]uint32) map[cluster.NodeID]int {
	if now.Sub(l.chosenAt) > idleStateLifetime {
		l.choiceCounts = make(map[[2]cluster.NodeID]int)
	}
	loads := make(map[cluster.NodeID]int)
	for id, count := range sharedCounts {
		loads[cluster.NodeID(id)] = int(count)
	}
	for pair, count := range l.choiceCounts {
		if pair[0] == ownerID {
			loads[pair[1]] += repairLoadWeight * count
		}
	}
	return loads
}

// recordChoice follows computeLoads.
func (l *partnerLoads) recordChoice(now time.Time, ownerID, backupID cluster.NodeID) {
	l.choiceCounts[[2]cluster.NodeID{ownerID, backupID}]++
	l.chosenAt = now
}

// sortByLoad orders the partners and the local servers in a result of rankBackups. If several streams leave replacedID,
// its region is last among equals, because all of its partners have the same candidates there.
func (c backupCandidates) sortByLoad(
	roster *cluster.Roster, ranking []cluster.NodeID, loads map[cluster.NodeID]int, replacedID cluster.NodeID,
) {
	getScore := func(id cluster.NodeID) int {
		if loads[replacedID] > 1 && shareRegion(roster, id, replacedID) {
			return 2*loads[id] + 1
		}
		return 2 * loads[id]
	}
	for _, group := range [][]cluster.NodeID{ranking[:len(c.partners)], ranking[len(c.partners)+len(c.distant):][:len(c.local)]} {
		slices.SortStableFunc(group, func(a, b cluster.NodeID) int { return cmp.Compare(getScore(a), getScore(b)) })
	}
}

package ownership

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// A server that repeatedly stalls or lacks CPU time still answers pings, so no failover replaces it. It reports that state in
// each Pong and Prepared, and is the last choice as a new holder. It refuses nothing and keeps its roles.
// See journal/bug-slow-server-gets-new-broadcasts.md.
const (
	// A server is slow from when its lost time exceeds maxLostTime, until slowStateLifetime after the last such loss.
	maxLostTime       = 2 * time.Second
	slowStateLifetime = 30 * time.Second
	// maxLostTimePerStall makes at least three stalls necessary, however long they are.
	maxLostTimePerStall = maxLostTime / 2
	// lostTimeDecayRatio is the elapsed time that lowers the lost time by one unit of time.
	lostTimeDecayRatio = 10
	// The ranking changes only while one server, or at most one of minServersPerSlowServer, is slow.
	minServersPerSlowServer = 3
)

// slowServers has the state of this server, and the recent reports of others.
type slowServers struct {
	// lostTime is the decaying sum of the time in which this process did not run, or had a queue of over TickInterval.
	lostTime   time.Duration
	observedAt time.Time
	slowUntil  time.Time
	reports    map[cluster.NodeID]slownessReport
}

type slownessReport struct {
	isSlow    bool
	expiresAt time.Time
}

// observeTick updates lostTime. queueDelay is the argument of Node.ObserveQueueDelay.
func (s *slowServers) observeTick(now time.Time, queueDelay time.Duration) {
	elapsed := now.Sub(s.observedAt)
	s.observedAt, s.lostTime = now, max(s.lostTime-elapsed/lostTimeDecayRatio, 0)
	if elapsed <= stallThreshold && queueDelay <= TickInterval {
		return
	}
	if s.lostTime += min(elapsed, maxLostTimePerStall); s.lostTime > maxLostTime {
		s.lostTime, s.slowUntil = min(s.lostTime, maxLostTime+maxLostTimePerStall), now.Add(slowStateLifetime)
	}
}

func (n *Node) isSlow() bool { return n.now.Before(n.slowServers.slowUntil) }

// recordSlowness stores the report of server id. One that is not slow expires sooner, because it would hide a general overload.
func (n *Node) recordSlowness(id cluster.NodeID, isSlow bool) {
	lifetime := idleStateLifetime
	if isSlow {
		lifetime = slowStateLifetime
	}
	if id != n.self.ID {
		n.slowServers.reports[id] = slownessReport{isSlow, n.now.Add(lifetime)}
	}
}

// listSlowServers returns the slow ones among this server and those with a recent report, in no order. It returns nil if they
// are too many, because the others could not take their load.
func (n *Node) listSlowServers() (slowIDs []cluster.NodeID) {
	reports := n.slowServers.reports
	maps.DeleteFunc(reports, func(_ cluster.NodeID, report slownessReport) bool { return !n.now.Before(report.expiresAt) })
	for id, report := range reports {
		if report.isSlow {
			slowIDs = append(slowIDs, id)
		}
	}
	if n.isSlow() {
		slowIDs = append(slowIDs, n.self.ID)
	}
	if len(reports) == 0 || len(slowIDs) > max((len(reports)+1)/minServersPerSlowServer, 1) {
		return nil
	}
	return slowIDs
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

package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// takeoverDelay is from an origin's failure to the next epoch.
	takeoverDelay = 1300 * time.Millisecond
	// leaseTimeout is how long the roster shows a failed node as live.
	leaseTimeout = 5 * time.Second
)

// addEvents schedules the events that the viewers' schedules do not include. The methods of this
// file run at a barrier.
func (s *simulation) addEvents() {
	if s.scenario.ListRenditions(&s.scenario.Streams[0]) != nil {
		s.unmodeledEvents = append(s.unmodeledEvents, "lower_renditions")
	}
	for _, e := range s.scenario.Events {
		s.hasFaults = s.hasFaults || e.IsFault()
		switch e.Type {
		case workload.EventRaid:
			if e.Notice > 0 {
				s.addAction(e.At-e.Notice, func() { s.announceRaid(e) })
			}
		case workload.EventCPULimit:
			s.unmodeledEvents = append(s.unmodeledEvents, fmt.Sprintf("%s at %v", e.Type, e.At))
		case workload.EventLookups:
			s.regions[e.LookupRegion].startLookups(e)
		case workload.EventBroadcasterRestart:
			s.addAction(e.At, func() { s.streams[e.Stream].savesResumeAt = s.now + e.Gap })
		case workload.EventLinkDelay:
			s.addAction(e.At, func() { s.setRoundTrip(e.Regions, e.RoundTrip) })
			s.addAction(e.At+e.For, func() { s.setRoundTrip(e.Regions, s.scenario.ComputeRoundTrip(e.Regions[0], e.Regions[1])) })
		case workload.EventKill:
			s.addAction(e.At, func() { s.stopNodes(e, nodeKilled, e.RestartAfter) })
		case workload.EventPause:
			s.addAction(e.At, func() { s.stopNodes(e, nodePaused, e.For) })
		case workload.EventPartition:
			s.addAction(e.At, func() { s.stopNodes(e, nodeIsolated, e.For) })
		}
	}
}

// announceRaid gives the raid's target stream to every server of its audience.
func (s *simulation) announceRaid(e workload.Event) {
	for _, r := range s.regions {
		for _, candidate := range r.servers {
			if audience := candidate.replicas[e.FromStream]; audience != nil && len(audience.slots) > 0 {
				candidate.acquireReplica(s.now, s.streams[e.Stream]).holdUntil(e.At + timeouts.SlotLease)
			}
		}
	}
}

func (s *simulation) setRoundTrip(ends [2]int, roundTrip time.Duration) {
	s.roundTrips[ends[0]][ends[1]], s.roundTrips[ends[1]][ends[0]] = roundTrip, roundTrip
}

// selectNodes returns the running nodes of target. Metadata members and hosts do not exist here.
func (s *simulation) selectNodes(target workload.Target) (servers []*server, directories []*directory) {
	for _, r := range s.regions {
		if target.Host == workload.None && (target.Region == workload.None || target.Region == r.index) {
			servers, directories = append(servers, r.servers...), append(directories, r.directories...)
		}
	}
	streamIndex := max(target.Of, target.Holding)
	servers = slices.DeleteFunc(servers, func(candidate *server) bool {
		held := candidate.replicas[streamIndex]
		if candidate.state != nodeRunning || (streamIndex != workload.None && held == nil) {
			return true
		}
		switch target.Role {
		case workload.RoleIngestOwner:
			return !held.isOwner
		case workload.RoleIngestBackup:
			return !held.isOrigin || held.isOwner
		case workload.RoleReplicaSource:
			return held.isOrigin || len(held.subscribers) == 0
		}
		return target.Role != "" && target.Role != workload.RoleServer && target.Role != workload.RoleFullServer
	})
	directories = slices.DeleteFunc(directories, func(candidate *directory) bool {
		return candidate.state != nodeRunning || (target.Role != "" && target.Role != workload.RoleDirectory)
	})
	s.random.Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
	if target.Role == workload.RoleFullServer {
		slices.SortStableFunc(servers, func(a, b *server) int { return b.budget.GetLoad().ViewerCount - a.budget.GetLoad().ViewerCount })
	}
	count := cmp.Or(target.Count, 1)
	if target.Count == 0 && target.Role != workload.RoleFullServer && target.Role != workload.RoleReplicaSource {
		return servers, directories
	}
	if len(servers) > 0 {
		directories = nil
	}
	return servers[:min(count, len(servers))], directories[:min(count, len(directories))]
}

// stopNodes applies a fault that lasts for duration, or until the end if duration is 0. A node
// returns with the state of a new process.
func (s *simulation) stopNodes(e workload.Event, state nodeState, duration time.Duration) {
	servers, directories := s.selectNodes(e.Target)
	if len(servers)+len(directories) == 0 {
		s.unmodeledEvents = append(s.unmodeledEvents, fmt.Sprintf("%s of role %q at %v", e.Type, e.Target.Role, e.At))
		return
	}
	for _, stopped := range servers {
		stopped.state = state
	}
	for _, stopped := range directories {
		stopped.state = state
	}
	for _, stopped := range servers {
		stopped.dropState()
	}
	s.addAction(s.now+placement.SessionTimeout, s.expireSessions)
	s.addAction(s.now+takeoverDelay, s.replaceFailedOrigins)
	s.addAction(s.now+leaseTimeout, s.updateRoster)
	if duration == 0 {
		return
	}
	s.addAction(s.now+duration, func() {
		for _, restarted := range servers {
			restarted.state = nodeRunning
		}
		for _, restarted := range directories {
			restarted.state = nodeRunning
			restarted.startPolicy()
			for _, reporter := range restarted.region.servers {
				reporter.needsCompleteReport = true
			}
		}
		s.updateRoster()
	})
}

// dropState displaces the viewers and the subscribers of a server that has just failed.
func (s *server) dropState() {
	r := s.region
	for _, held := range s.listReplicas() {
		standbysByGroup, audience := held.listStandbyGroups()
		held.removeFromServer(r.now)
		for _, child := range held.subscribers {
			s.rejectSubscriber(r.now, child.replica, false)
		}
		for _, lost := range slices.Clone(held.slots) {
			lost.releaseSlot(r.now)
			lost.displaceViewer(r.now, s.state, standbysByGroup[audience.GetGroup(lost.viewer.id)])
		}
	}
	s.resetState()
	for _, d := range r.directories {
		if d.state == nodeRunning && s.state == nodeKilled {
			d.policy.RemoveServer(convertTime(r.now), s.member.ID)
		}
	}
}

// displaceViewer tells the viewer of a released slot that its server has failed in the manner of state.
func (s *slot) displaceViewer(at time.Duration, state nodeState, standbys []*node) {
	r, v, polledAt := s.replica.server.region, s.viewer, s.replica.receivedAt
	first := s.first
	if first == nil {
		r.scheduleCall(v.region, at, func(at time.Duration) {
			if v.isServedBy(s) {
				v.loseServer(at, polledAt, state, standbys)
			}
		})
		return
	}
	at += s.roundTrip / 2
	first.reportEvent(r, at, func(at time.Duration) { first.join.policy.RecordProgress(at, first.attempt) })
	if state != nodePaused {
		first.reportFailure(r, at)
	}
}

// expireSessions ends the report sessions of which one end has been silent.
func (s *simulation) expireSessions() {
	for _, r := range s.regions {
		for _, d := range r.directories {
			for _, reporter := range r.servers {
				if d.state != nodeRunning || reporter.state != nodeRunning {
					d.policy.RemoveServer(convertTime(s.now), reporter.member.ID)
				}
			}
		}
	}
}

// replaceFailedOrigins starts a new epoch for each live stream that has lost its owner or backup.
func (s *simulation) replaceFailedOrigins() {
	for _, target := range s.streams {
		if !target.location.Live {
			continue
		}
		survivors := slices.DeleteFunc([]*server{target.owner, target.backup}, func(origin *server) bool {
			held := origin.replicas[target.index]
			return held == nil || !held.isOrigin
		})
		if len(survivors) == 1 {
			s.assignOrigins(target, survivors[0])
		} else if len(survivors) == 0 {
			s.assignOrigins(target, s.chooseServer(target.owner.region, nil))
		}
	}
}

func (s *simulation) updateRoster() {
	var members []cluster.Member
	for _, r := range s.regions {
		members = append(members, r.listMembers()...)
	}
	s.roster = cluster.NewRoster(members)
	s.updatePolicies(func(now time.Time, policy placement.Policy) { policy.SetRoster(now, s.roster) })
}

package simulator

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

// StandbyPreparation is what exists at a viewer's first far standby before a failure. journal/shared-standbys.md
// compares the values.
type StandbyPreparation string

// Standby preparations. The product prepares nothing.
const (
	PrepareNothing StandbyPreparation = "none"
	// PrepareReplicas keeps a replica at the standby of each group. It spares a resume the first copy, and is
	// off because of its copy traffic. Consider it if resumes matter more than that.
	PrepareReplicas StandbyPreparation = "replicas"
	// PrepareConnections keeps a TLS connection from each viewer. It spares a resume two round trips, and is
	// off because it doubles every server's connections. Consider it if handshakes limit resumes.
	PrepareConnections StandbyPreparation = "connections"
)

// preparationInterval is the time between two renewals of the prepared replicas.
const preparationInterval = timeouts.SlotLease / 2

// listStandbys returns the standbys of one group of audience, whose replica is on s.
func (s *server) listStandbys(audience *placement.StandbyAudience, group uint64) (standbys []*node) {
	simulation := s.region.simulation
	for _, member := range audience.SelectStandbys(simulation.roster, s.region.name, group, 1, placement.FarStandbyCount) {
		standbys = append(standbys, &simulation.serversByID[member.ID].node)
	}
	return standbys
}

// listUngroupedStandbys returns the standbys of a viewer that is changing its slot. Any region may call it.
func (s *slot) listUngroupedStandbys() []*node {
	return s.replica.server.listStandbys(&placement.StandbyAudience{Location: s.replica.stream.location, Server: s.replica.server.member.ID}, s.viewer.id)
}

// listStandbyGroups returns the standbys of the replica's viewers, by the group that audience gives each.
func (r *replica) listStandbyGroups() (standbysByGroup [][]*node, audience *placement.StandbyAudience) {
	s := r.server
	audience = &placement.StandbyAudience{
		Location: r.stream.location, Server: s.member.ID, Shares: s.standbyShares,
		GroupCount: placement.CountStandbyGroups(len(r.slots), r.stream.location.BitrateBps, s.member.CapacityBps),
	}
	for group := range min(audience.GroupCount, len(r.slots)) {
		standbysByGroup = append(standbysByGroup, s.listStandbys(audience, uint64(group)))
	}
	return standbysByGroup, audience
}

// findFarStandby returns the first of standbys outside lost, or nil.
func findFarStandby(standbys []*node, lost *region) *node {
	if index := slices.IndexFunc(standbys, func(standby *node) bool { return standby.region != lost }); index >= 0 {
		return standbys[index]
	}
	return nil
}

// prepareReplicas implements PrepareReplicas.
func (r *region) prepareReplicas(at time.Duration) {
	for _, s := range r.servers {
		for _, held := range s.listReplicas() {
			standbysByGroup, _ := held.listStandbyGroups()
			for _, standbys := range standbysByGroup {
				if far := findFarStandby(standbys, r); far != nil {
					standby := r.simulation.serversByID[far.member.ID]
					r.scheduleCall(far.region, at+r.drawDuration(preparationInterval), func(at time.Duration) {
						if standby.state == nodeRunning && held.stream.location.Live {
							standby.acquireReplica(at, held.stream).holdUntil(at + 2*preparationInterval)
						}
					})
				}
			}
		}
	}
}

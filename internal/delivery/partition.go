package delivery

import (
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

// partition is the part of the cluster that is isolated together with this server, as far as this server can tell.
// journal/raids-in-a-partition.md has the measurements.
type partition uint8

const (
	partitionNone partition = iota
	partitionServer
	partitionRegion
)

// detectPartition trusts a silence only if other servers are silent too, since the directory nodes may have failed.
// CPU saturation causes every sign of a partition.
func (s *Service) detectPartition() partition {
	switch contact, hub := s.options.Router.GetContact(), s.options.Hub; {
	case s.options.IsSaturated():
	case contact == placement.ContactNoReports, contact == placement.ContactNoHeartbeats && hub.HasLostAllPeers():
		return partitionServer
	case contact == placement.ContactNoSummaries && hub.HasLostOtherRegions():
		return partitionRegion
	}
	return partitionNone
}

func (s *Service) isPartitioned() bool { return s.detectPartition() != partitionNone }

// updatePartition wakes the waiting requests at the start of a partition, which shortens their waits.
func (s *Service) updatePartition() {
	detected := s.detectPartition()
	if detected != partitionNone && !s.wasPartitioned {
		s.options.Logger.Warn("the server is cut off, and sends viewers without a recent proof to their standbys",
			"with_region", detected == partitionRegion)
		s.options.Hub.WakeRequests()
	}
	s.wasPartitioned = detected != partitionNone
}

// selectStandby returns the server at which the viewer would resume if this one failed, or if isRemote is true,
// its region. It needs no lookup. The result is the zero Member if no such server is live.
func (s *Session) selectStandby(isRemote bool) cluster.Member {
	options := &s.service.options
	audience := s.service.DescribeAudience(s.resolveKey(), options.Self.ID)
	audience.Shares = options.Router.GetStandbyShares()
	if s.kind == placement.ViewerNew {
		audience.GroupCount = 0 // The groups are sized for the admitted viewers, and a raid may be much larger.
	}
	nearCount, farCount := 1, 0
	if isRemote {
		nearCount, farCount = 0, 1
	}
	for _, standby := range audience.SelectStandbys(options.Roster.GetRoster(), options.Self.Region,
		audience.GetGroup(s.claims.ViewerID), nearCount, farCount) {
		return standby
	}
	return cluster.Member{}
}

// leavePartition returns a *Redirect to a standby outside the partition of this server, or nil.
func (s *Session) leavePartition(reason cause) *Redirect {
	detected := s.service.detectPartition()
	// In a partitioned region, the directory nodes still know a server with capacity.
	isAffected := reason == causeStale || reason == causeFull && !s.hasSlot && detected == partitionServer
	if detected != partitionNone && isAffected && s.Hops < api.MaxHops {
		// After another stale server, the partition is probably larger than this one.
		standby := s.selectStandby(detected == partitionRegion || s.followsStale())
		if leadsBack := s.followsStale() && standby.ID == s.claims.Server; standby.ID != "" && !leadsBack {
			return s.newRedirect(standby, api.RedirectReasonStale)
		}
	}
	return nil
}

package ownership

import "bitlark.example/bitlark/internal/cluster"

// ownerPrecedence is how much longer than its backup an owner can need to find a new partner in its
// own region.
const ownerPrecedence = pingInterval + (partnerCount-1)*prepareHedgeDelay

// isYieldingToOwner reports whether this backup must postpone a takeover with newBackup. If no server
// of another region answers, the link between the regions may have failed while both reach the metadata
// store. The owner is near the broadcaster, so its swap must come first. See journal/two-regions.md.
func (co *coordinator) isYieldingToOwner(reason Reason, newBackup *candidate) bool {
	s := co.stream
	n, t := s.node, co.transition
	if reason != ReasonFailover || s.role != roleBackup || s.detector.partnerRestarted || n.openPeer(s.record.Owner.ID).disconnected ||
		!isRunning(t.roster, s.record.Owner) || shareRegion(t.roster, n.self.ID, s.record.Owner.ID) ||
		!shareRegion(t.roster, n.self.ID, newBackup.holder.ID) {
		return false
	}
	if owner, _ := t.roster.GetMember(s.record.Owner.ID); len(t.roster.ListMembers(cluster.RoleServer, owner.Region)) < 2 {
		return false // The owner cannot continue without another region.
	}
	if t.yieldsUntil.IsZero() {
		t.yieldsUntil = n.now.Add(ownerPrecedence)
	}
	return n.now.Before(t.yieldsUntil)
}

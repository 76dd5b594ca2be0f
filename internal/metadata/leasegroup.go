package metadata

import "slices"

// LeaseGroup has the processes that stand in for etcd as the source of a stream's access.Lease. A holder renews its
// lease with the answers of a majority, which includes its own.
type LeaseGroup struct {
	// Members are the owner, the backup, and then the voters.
	Members []Holder `json:"members"`
	// LastNumber, in a former group, is the highest number that its holders may have saved.
	LastNumber uint64 `json:"last_number,omitempty"`
}

// ListHolders returns the owner and the backup.
func (g LeaseGroup) ListHolders() []Holder { return g.Members[:2] }

// CountMajority returns the number of members whose answers renew a lease.
func (g LeaseGroup) CountMajority() int { return len(g.Members)/2 + 1 }

// GetLeaseGroup returns the group that the holders of r ask.
func (r StreamRecord) GetLeaseGroup() LeaseGroup { return r.buildLeaseGroup(r.Voters) }

// buildLeaseGroup omits a single voter in the failure domain of a holder. That domain would be a majority, and
// after its restart nothing could prove that its earlier processes have stopped.
func (r StreamRecord) buildLeaseGroup(voters []Holder) LeaseGroup {
	if len(voters) == 1 && r.ColocatedVoters[voters[0].ID] != "" {
		voters = nil
	}
	return LeaseGroup{Members: append([]Holder{r.Owner, r.Backup}, voters...)}
}

// ListLeaseGroups returns every group that a holder of r or of an earlier record may ask.
func (r StreamRecord) ListLeaseGroups() []LeaseGroup {
	groups := slices.Clone(r.FormerLeaseGroups)
	if r.Retired || r.Owner.ID == "" {
		return groups
	}
	if r.PreviousForcedFailoverQuorum > 0 {
		groups = append(groups, r.buildLeaseGroup(r.PreviousVoters))
	}
	return append(groups, r.GetLeaseGroup())
}

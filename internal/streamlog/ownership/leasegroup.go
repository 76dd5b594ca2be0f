package ownership

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// LeaseAuthority is the right of a holder to renew the lease of a stream without the metadata store.
type LeaseAuthority struct {
	Record metadata.StreamRecord
	// ListedUntil is a time until which every successor of Record lists its lease group. A later
	// takedown may not inform that group, so no lease is issued for a later time.
	ListedUntil time.Time
}

// ListLeaseAuthorities returns one for each stream that this server holds, also in a sealed epoch.
func (n *Node) ListLeaseAuthorities() (authorities []LeaseAuthority) {
	for _, s := range n.streams {
		if s.role == roleNone {
			continue
		}
		listedUntil := s.detector.getCurrentAt()
		if tail := s.window.byPosition[s.tail.GetPosition()]; tail != nil {
			listedUntil = timing.GetLater(listedUntil, tail.savedAt.Add(segment.WindowDuration))
		}
		authorities = append(authorities, LeaseAuthority{Record: s.record, ListedUntil: listedUntil})
	}
	return authorities
}

// listFormerLeaseGroups keeps each group until the last position of its holders has expired. A replaced holder may be
// partitioned together with its voters, and not know of its successor.
func listFormerLeaseGroups(previous, next metadata.StreamRecord) (groups []metadata.LeaseGroup) {
	for _, group := range slices.Backward(previous.ListLeaseGroups()) {
		group.LastNumber = cmp.Or(group.LastNumber, next.GetFirstPosition()-1)
		hasSameMembers := func(other metadata.LeaseGroup) bool { return slices.Equal(other.Members, group.Members) }
		if group.LastNumber > next.ExpiredThrough && !hasSameMembers(next.GetLeaseGroup()) && !slices.ContainsFunc(groups, hasSameMembers) {
			groups = slices.Insert(groups, 0, group)
		}
	}
	return groups
}

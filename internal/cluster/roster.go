package cluster

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
)

// RosterSource provides the newest known membership. GetRoster does not block or return nil. It
// returns the same pointer until the membership changes.
type RosterSource interface {
	GetRoster() *Roster
}

// Roster is an immutable snapshot of the membership. It includes members that are not Live.
// Callers must not modify the slices that it returns.
type Roster struct {
	membersByID    map[NodeID]*Member // Elements of membersByGroup.
	membersByGroup map[memberGroup][]Member
	coordinates    map[string]Coordinates
	regions        []string
	nearestRegions sync.Map // Region to the result of sortRegions.
	// listDeclaredLinks caches parseDeclaredLinks.
	listDeclaredLinks func() map[[2]string]Link
}

type memberGroup struct {
	role   Role
	region string
}

func listGroups(member *Member) [2]memberGroup {
	return [2]memberGroup{{member.Role, member.Region}, {member.Role, AllRegions}}
}

// NewRoster indexes members.
func NewRoster(members []Member) *Roster {
	roster := &Roster{
		membersByID:    make(map[NodeID]*Member, len(members)),
		membersByGroup: make(map[memberGroup][]Member),
		coordinates:    make(map[string]Coordinates),
	}
	// Every node rebuilds its roster after each change, so each group is allocated once and no Member is moved.
	sorted, groupSizes := make([]*Member, len(members)), make(map[memberGroup]int)
	for index := range members {
		sorted[index] = &members[index]
		for _, group := range listGroups(sorted[index]) {
			groupSizes[group]++
		}
	}
	slices.SortFunc(sorted, func(a, b *Member) int { return cmp.Compare(a.ID, b.ID) })
	for group, size := range groupSizes {
		roster.membersByGroup[group] = make([]Member, 0, size)
	}
	for _, member := range sorted {
		var grouped []Member
		for _, group := range listGroups(member) {
			grouped = roster.membersByGroup[group]
			grouped = append(grouped, *member)
			roster.membersByGroup[group] = grouped
		}
		roster.membersByID[member.ID] = &grouped[len(grouped)-1]
		if roster.coordinates[member.Region] == (Coordinates{}) {
			roster.coordinates[member.Region] = member.Coordinates
		}
	}
	roster.regions = slices.Sorted(maps.Keys(roster.coordinates))
	roster.listDeclaredLinks = sync.OnceValue(roster.parseDeclaredLinks)
	return roster
}

// AllRegions selects every region in ListMembers.
const AllRegions = "*"

// GetRoster returns r, so a fixed Roster is a RosterSource.
func (r *Roster) GetRoster() *Roster { return r }

// GetMember returns the member with id.
func (r *Roster) GetMember(id NodeID) (Member, bool) {
	if member, found := r.membersByID[id]; found {
		return *member, true
	}
	return Member{}, false
}

// GetRegion returns the region of the member with id, or "".
func (r *Roster) GetRegion(id NodeID) string {
	if member, found := r.membersByID[id]; found {
		return member.Region
	}
	return ""
}

// ListMembers returns the members with role in region, ascending by ID.
func (r *Roster) ListMembers(role Role, region string) []Member {
	return r.membersByGroup[memberGroup{role, region}]
}

// ListRegions returns the region names in ascending order.
func (r *Roster) ListRegions() []string { return r.regions }

// GetCoordinates returns the position of region, and false if region has no member.
func (r *Roster) GetCoordinates(region string) (Coordinates, bool) {
	coordinates, found := r.coordinates[region]
	return coordinates, found
}

// ListNearestRegions returns all regions except region, ascending by distance and then by name.
func (r *Roster) ListNearestRegions(region string) []string {
	nearest, found := r.nearestRegions.Load(region)
	if !found {
		nearest = r.sortRegions(region)
		if _, isKnown := r.coordinates[region]; isKnown { // A client can name any region.
			r.nearestRegions.Store(strings.Clone(region), nearest)
		}
	}
	return slices.Clone(nearest.([]string))
}

func (r *Roster) sortRegions(region string) []string {
	origin := r.coordinates[region]
	others := slices.DeleteFunc(slices.Clone(r.regions), func(name string) bool { return name == region })
	slices.SortStableFunc(others, func(a, b string) int {
		return cmp.Compare(ComputeDistance(origin, r.coordinates[a]), ComputeDistance(origin, r.coordinates[b]))
	})
	return others
}

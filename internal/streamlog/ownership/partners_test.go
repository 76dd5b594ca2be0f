package ownership

import (
	"fmt"
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
)

// listServers returns servers in regions on the equator, 10 degrees apart, each on its own host.
func listServers(regionCount, serversPerRegion int) []cluster.Member {
	var members []cluster.Member
	for region := range regionCount {
		for index := range serversPerRegion {
			id := fmt.Sprintf("r%d-s%02d", region, index)
			members = append(members, cluster.Member{
				ID: cluster.NodeID(id), Role: cluster.RoleServer, Region: id[:2], PeerAddress: id + ":1", Live: true,
				Coordinates: cluster.Coordinates{Longitude: float64(10 * (region + 1))},
			})
		}
	}
	return members
}

func TestBackupsSpreadOverSixPartnersInTheNearestRegions(t *testing.T) {
	roster := cluster.NewRoster(listServers(6, 20))
	ownersByBackup := make(map[cluster.NodeID]map[cluster.NodeID]bool)
	for _, owner := range roster.ListMembers(cluster.RoleServer, "r0") {
		for stream := range 200 {
			backup := listBackupCandidates(roster, owner.ID).rankBackups(fmt.Sprint(stream))[0]
			if ownersByBackup[backup] == nil {
				ownersByBackup[backup] = make(map[cluster.NodeID]bool)
			}
			ownersByBackup[backup][owner.ID] = true
		}
	}
	for _, member := range roster.ListMembers(cluster.RoleServer, cluster.AllRegions) {
		expected := 0
		if slices.Contains([]string{"r1", "r2", "r3"}, member.Region) {
			expected = 2
		}
		if actual := len(ownersByBackup[member.ID]); actual != expected {
			t.Errorf("%s backs up %d owners of r0, expected %d", member.ID, actual, expected)
		}
	}
}

func TestBackupIsOnAnotherHostIfThereIsOne(t *testing.T) {
	members := listServers(2, 2)
	for index := range members {
		members[index].PeerAddress = fmt.Sprintf("shared:%d", index)
	}
	if actual := listBackupCandidates(cluster.NewRoster(members), "r0-s00").rankBackups("chess"); len(actual) != 3 || actual[2] != "r0-s01" {
		t.Errorf("ranking on one host = %v, expected the other region and then r0-s01", actual)
	}
	members[1].PeerAddress, members[1].Live = "other:1", false
	if actual := listBackupCandidates(cluster.NewRoster(members), "r0-s00").rankBackups("chess"); !slices.Equal(actual, []cluster.NodeID{"r0-s01"}) {
		t.Errorf("ranking on two hosts = %v, expected only r0-s01", actual)
	}
}

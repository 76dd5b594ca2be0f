package ownership

import (
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
)

func TestHoldersAndObserversSpanFourRegionsAndFailureDomains(t *testing.T) {
	shareDomain := func(members []cluster.Member, regions ...string) []cluster.Member {
		for index := range members {
			if slices.Contains(regions, members[index].Region) {
				members[index].FailureDomain = "shared"
			}
		}
		return members
	}
	for name, test := range map[string]struct {
		members  []cluster.Member
		backupID cluster.NodeID
		expected []string
	}{
		"near backup":             {listServers(8, 3), "r1-s00", []string{"r2", "r3"}},
		"distant backup":          {listServers(8, 3), "r7-s00", []string{"r1", "r2"}},
		"backup beside the owner": {listServers(8, 3), "r0-s01", []string{"r1", "r2", "r3"}},
		"removed backup":          {listServers(8, 3), "removed", []string{"r1", "r2", "r3"}},
		"three regions":           {listServers(3, 3), "r1-s00", []string{"r0", "r1", "r2"}},
		"cluster of one domain":   {shareDomain(listServers(4, 3), "r0", "r1", "r2", "r3"), "r1-s00", []string{"r2", "r3"}},
		"observers in one domain": {shareDomain(listServers(8, 3), "r2", "r3"), "r1-s00", []string{"r0", "r1", "r2", "r3"}},
		"domain of the backup":    {shareDomain(listServers(8, 3), "r1", "r3"), "r1-s00", []string{"r0", "r1", "r2", "r3"}},
	} {
		roster := cluster.NewRoster(test.members)
		queried := listObservers(roster, "r0-s00", test.backupID, queriedRegionCount, queriedServersPerRegion)
		var actual []string
		for _, id := range selectObservers(roster, "r0-s00", test.backupID) {
			if actual = append(actual, roster.GetRegion(id)); !slices.Contains(queried, id) {
				t.Errorf("%s: a query goes to %v, expected it to include observer %s", name, queried, id)
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: regions of the observers = %v, expected %v", name, actual, test.expected)
		}
	}
}

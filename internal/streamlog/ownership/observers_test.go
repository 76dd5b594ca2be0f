package ownership

import (
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
)

// Both holders can fail without their regions, and the observers of those regions must then have the assignment.
func TestObserversIncludeTheRegionsOfTheHolders(t *testing.T) {
	roster := cluster.NewRoster(listServers(8, 3))
	queried := listObservers(roster, "r0-s00", "r1-s00", queriedRegionCount, queriedServersPerRegion)
	var actual []string
	for _, id := range selectObservers(roster, "r0-s00", "r1-s00") {
		if actual = append(actual, roster.GetRegion(id)); !slices.Contains(queried, id) {
			t.Errorf("a query goes to %v, expected it to include observer %s", queried, id)
		}
	}
	if expected := []string{"r0", "r1", "r2", "r3"}; !slices.Equal(actual, expected) {
		t.Errorf("regions of the observers = %v, expected %v", actual, expected)
	}
}

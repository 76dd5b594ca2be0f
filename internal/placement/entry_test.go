package placement

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

func TestRegionWithOnlySlowServersStaysInItsEntryList(t *testing.T) {
	for _, isUnresponsive := range []bool{true, false} {
		f := newFixture(t, 1, DefaultSettings())
		f.addSummary("near", 1000)
		f.joinViewers(20, 1)
		f.advanceTime(time.Minute)
		f.servers[0].silent, f.servers[0].stale = isUnresponsive, true
		f.advanceTime(3 * time.Second)
		policy := f.policies[0].(*regionPolicy)
		if entries := policy.ListEntryServers(f.now, policy.self.Region); len(entries) != 1 {
			t.Errorf("entry servers with isSilent %t = %v, expected the region's server", isUnresponsive, entries)
		}
	}
}

func TestIsolatedRegionListsNoEntryServer(t *testing.T) {
	f := newIsolatedFixture(t, 10, 3000)
	policy := f.policies[0].(*regionPolicy)
	if entries := policy.ListEntryServers(f.now, policy.self.Region); len(entries) != 0 {
		t.Errorf("entry servers = %v, expected none", entries)
	}
}

func TestEntryListNamesTheFullServersOfAnotherRegion(t *testing.T) {
	f := newFixture(t, 3, DefaultSettings())
	sender := f.policies[0].(*regionPolicy)
	roster := sender.topology.Load().roster
	self, _ := roster.GetMember("near-directory")
	receiver := NewPolicy(self, DefaultSettings())
	receiver.SetRoster(f.now, roster)
	receiver.ApplyReport(f.now, &ServerReport{Server: "near-server", Load: ServerLoad{AcceptsConnections: true}})
	for _, freeBps := range []int64{0, testBitrateBps} {
		// The third server is at its connection limit.
		for index, load := range []ServerLoad{{AcceptsConnections: true, DisplacedFreeBps: freeBps}, {AcceptsConnections: true}, {}} {
			sender.ApplyReport(f.now, &ServerReport{Server: f.servers[index].id, Load: load})
		}
		receiver.ApplySummary(f.now, sender.SummarizeRegion(f.now, f.random))
		for _, region := range []string{"near", "home"} {
			var actual []cluster.NodeID
			for _, entry := range BuildEntryList(f.now, receiver, roster, region) {
				actual = append(actual, entry.ID)
			}
			slices.Sort(actual)
			if expected := []cluster.NodeID{"near-server", f.servers[0].id, f.servers[1].id}; !slices.Equal(actual, expected) {
				t.Errorf("entry list of %s with %d bit/s free = %v, expected %v", region, freeBps, actual, expected)
			}
		}
	}
}

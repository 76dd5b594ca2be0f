package placement

import (
	"testing"
	"time"
)

func TestRegionWithOnlySlowServersStaysInItsEntryList(t *testing.T) {
	for _, isSilent := range []bool{true, false} {
		f := newFixture(t, 1, DefaultSettings())
		f.addSummary("near", 1000)
		f.joinViewers(20, 1)
		f.advanceTime(time.Minute)
		f.servers[0].silent, f.servers[0].stale = isSilent, true
		f.advanceTime(3 * time.Second)
		policy := f.policies[0].(*regionPolicy)
		if entries := policy.ListEntryServers(f.now, policy.self.Region); len(entries) != 1 {
			t.Errorf("entry servers with isSilent %t = %v, expected the region's server", isSilent, entries)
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

package ownership_test

import (
	"slices"
	"testing"
	"time"
)

// A forced failover needs a quorum of the previous voters too, until the backup knows the next.
func TestVotersChangeWhileTheBackupLacksTheMetadataStore(t *testing.T) {
	sim := newSimulation(1, 1, 8)
	early, late := sim.servers[:4], sim.servers[4:]
	sim.startBroadcastWithout(late)
	holders := sim.listHolders()
	holders[1].metadataCutUntil = sim.now.Add(time.Hour)
	if sim.runFor(25 * time.Second); len(sim.record.Voters) != 6 || !slices.Equal(sim.listHolders(), holders) {
		t.Fatalf("record = %+v, expected six voters and the same holders", sim.record)
	}
	for _, s := range early {
		s.crashProcess(time.Hour)
	}
	sim.expectNewBroadcast(late)
	sim.requireNoViolation(t)
}

func TestVotersChangeOnceTheMetadataStoreIsNoLongerFull(t *testing.T) {
	sim := newSimulation(1, 1, 5)
	sim.startBroadcastWithout(nil)
	lost := sim.record.Voters[0]
	sim.broadcasters[0].side, sim.record.Store.IsReadOnly = sim.listHolders(), true
	sim.findServer(lost.ID).crashProcess(time.Hour)
	if sim.expectSaves(time.Minute); sim.refusedSwapCount > 1 {
		t.Errorf("%d swaps went to the full store, expected only the one that finds it full", sim.refusedSwapCount)
	}
	sim.record.Store.IsReadOnly = false
	if sim.expectSaves(10 * time.Second); slices.Contains(sim.record.Voters, lost) || sim.record.PreviousForcedFailoverQuorum > 0 {
		t.Errorf("record = %+v, expected other voters", sim.record)
	}
	sim.requireNoViolation(t)
}

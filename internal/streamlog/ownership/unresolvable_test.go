package ownership_test

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// The owner has a pending segment that only its backup could know to be saved.
func TestDrainAfterARestoreWaitsForTheBackupUnlessItIsRemoved(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.hasLostData = true
	owner, backup := sim.listHolders()[0], sim.listHolders()[1]
	sim.metadataDownUntil = sim.now.Add(5 * time.Second)
	backup.killProcess(time.Hour)
	owner.submitRequest(newRequest("a", 1))
	sim.runFor(4 * time.Second)
	sim.restoreRecord(sim.record)
	sim.runFor(30 * time.Second)
	owner.node.StartDrain()
	owner.draining = true
	sim.runFor(20 * time.Second)
	isDrainBlocked := func() bool {
		return owner.node.ListHandovers(sim.now, func(string, uint64) bool { return false })[0].Route == nil
	}
	if !isDrainBlocked() {
		t.Fatalf("the drain ignores a backup that may return, with record %+v", sim.record)
	}
	sim.roster = cluster.NewRoster(slices.DeleteFunc(slices.Clone(sim.roster.ListMembers(cluster.RoleServer, cluster.AllRegions)),
		func(member cluster.Member) bool { return member.ID == backup.member.ID }))
	if sim.runFor(time.Second); isDrainBlocked() {
		t.Errorf("the drain waits for a removed backup, with record %+v", sim.record)
	}
	sim.requireNoViolation(t)
}

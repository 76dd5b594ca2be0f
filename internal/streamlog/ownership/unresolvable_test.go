package ownership_test

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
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

// Each case loses the backup's disk while the owner has a pending segment, which the backup may have delivered.
func TestDrainAfterARestoreIgnoresARangeThatNoReportCanChange(t *testing.T) {
	for name, drainedIndex := range map[string]int{"owner": 0, "backup with an empty disk": 1} {
		t.Run(name, func(t *testing.T) {
			sim := startIdleBroadcast(t)
			holders := sim.listHolders()
			owner, backup, drained, other := holders[0], holders[1], holders[drainedIndex], holders[1-drainedIndex]
			sim.metadataDownUntil = sim.now.Add(5 * time.Second)
			backup.killProcess(time.Hour)
			backup.disk, backup.heldStreams = disk{}, nil
			owner.submitRequest(newRequest("a", 1))
			sim.runFor(4 * time.Second)
			sim.restoreRecord(sim.record)
			sim.runFor(time.Second)
			backup.startProcess()
			sim.runFor(30 * time.Second)
			if !slices.ContainsFunc(sim.record.Ranges, func(r metadata.EpochRange) bool { return len(r.UnreportedHolders) == 2 }) {
				t.Fatalf("record = %+v, expected a range with two unreported holders", sim.record)
			}
			isDrainBlocked := func() bool {
				return slices.ContainsFunc(drained.node.ListHandovers(sim.now, func(string, uint64) bool { return false }),
					func(handover ownership.Handover) bool { return handover.Route == nil && !handover.IsUnrecorded })
			}
			sim.cutLinks([]*server{drained}, []*server{other}, sim.now.Add(30*time.Second))
			drained.startDrain()
			if sim.runFor(29 * time.Second); !isDrainBlocked() {
				t.Fatalf("the drain ignores a holder that has not answered, with record %+v", sim.record)
			}
			if sim.runFor(5 * time.Second); isDrainBlocked() {
				t.Errorf("the drain waits although both holders have answered without entries, with record %+v", sim.record)
			}
			sim.requireNoViolation(t)
		})
	}
}

package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func TestBackupOfASealedOwnerExpiresItsWindow(t *testing.T) {
	for seed := range uint64(5) {
		sim := newSimulation(seed, 1, 2)
		sim.runFor(time.Second)
		owner, backup := sim.servers[0], sim.servers[1]
		for index := range uint64(3) {
			sim.waitForOutcome(owner.submitRequest(newRequest("a", index)))
		}
		backup.diskFailsUntil = sim.now.Add(time.Hour) // No epoch can follow, because it needs the next segment on both disks.
		sim.waitForOutcome(owner.submitRequest(newRequest("a", 3)))
		if sim.runFor(time.Second); len(backup.disk) != 3 {
			t.Fatalf("seed %d: the backup stores %d segments, expected 3", seed, len(backup.disk))
		}
		if sim.runFor(ownership.Retention); len(backup.disk) > 0 {
			t.Errorf("seed %d: the backup stores %d segments after the retention, expected 0", seed, len(backup.disk))
		}
	}
}

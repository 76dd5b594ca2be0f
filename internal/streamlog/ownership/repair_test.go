package ownership_test

import (
	"testing"
	"time"
)

func TestRepairStaysWithABusySource(t *testing.T) {
	runScenarios(t, func(sim *simulation, owner, backup *server) {
		owner.pausedUntil, backup.linkBusyUntil = sim.now.Add(12*time.Second), sim.now.Add(10*time.Second)
		sim.runFor(11500 * time.Millisecond)
		if missingCount := sim.findServer(sim.record.Backup.ID).node.GetSummary().UnrepairedCount; missingCount > 0 {
			sim.reportViolation("%d segments are missing 1.5 s after the source's link became free, expected 0", missingCount)
		}
	})
}

package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// Segments of a busy source are never fetched, so the required rate shows the time that is left.
func TestRepairKeepsItsDeadlineWhenTheNewBackupFails(t *testing.T) {
	runScenarios(t, func(sim *simulation, owner, backup *server) {
		sim.runFor(time.Minute)
		owner.linkBusyUntil, backup.pausedUntil = sim.now.Add(50*time.Second), sim.now.Add(time.Minute)
		sim.runFor(15 * time.Second)
		firstBps := owner.node.GetRequiredRepairBps(sim.now)
		sim.runFor(20 * time.Second)
		sim.findServer(sim.record.Backup.ID).pausedUntil = sim.now.Add(25 * time.Second)
		sim.runFor(12 * time.Second)
		if laterBps := owner.node.GetRequiredRepairBps(sim.now); firstBps == 0 || laterBps < 4*firstBps {
			sim.reportViolation("required rates = %d bit/s with 40 s left and %d bit/s with 8 s left, expected them to rise from above 0 to over 4 times that", firstBps, laterBps)
		}
		sim.runFor(15 * time.Second)
	})
}

func TestHandoverRequiresNoRepairWhileTheDrainingHolderRuns(t *testing.T) {
	runScenarios(t, func(sim *simulation, owner, backup *server) {
		owner.linkBusyUntil, backup.linkBusyUntil = sim.now.Add(40*time.Second), sim.now.Add(40*time.Second)
		backup.scheduleCall(0, func(node *ownership.Node) { node.StartDrain(); backup.draining = true })
		sim.runFor(15 * time.Second)
		if actual := owner.node.GetRequiredRepairBps(sim.now) + backup.node.GetRequiredRepairBps(sim.now); actual > 0 || sim.record.Backup.ID == backup.member.ID {
			sim.reportViolation("required rate = %d bit/s with record %+v, expected 0 and another backup", actual, sim.record)
		}
		backup.pausedUntil = sim.now.Add(25 * time.Second)
		sim.runFor(15 * time.Second)
		if owner.node.GetRequiredRepairBps(sim.now) == 0 {
			sim.reportViolation("required rate = 0 after the loss of the former backup, expected more")
		}
		sim.runFor(10 * time.Second)
	})
}

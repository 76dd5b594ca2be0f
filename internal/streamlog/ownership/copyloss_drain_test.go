package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// The source is busy, so both new holders lack its whole window, and the required rate shows the time that is left.
func TestRepairKeepsItsDeadlineWhenTheOnlyCopyDrains(t *testing.T) {
	var rateRatios []float64
	runScenarios(t, func(sim *simulation, owner, backup *server) {
		sim.runFor(time.Minute)
		owner.linkBusyUntil, backup.pausedUntil = sim.now.Add(50*time.Second), sim.now.Add(time.Minute)
		sim.runFor(15 * time.Second)
		firstBps := owner.node.GetRequiredRepairBps(sim.now)
		owner.scheduleCall(0, func(node *ownership.Node) { node.StartDrain(); owner.draining = true })
		sim.runFor(32 * time.Second)
		if id := owner.member.ID; firstBps == 0 || sim.record.Owner.ID == id || sim.record.Backup.ID == id {
			sim.reportViolation("required rate = %d bit/s before the drain and record = %+v, expected above 0 and a handover", firstBps, sim.record)
		}
		rateRatios = append(rateRatios, float64(owner.node.GetRequiredRepairBps(sim.now))/float64(firstBps))
		sim.runFor(15 * time.Second)
	})
	for seed, ratio := range rateRatios {
		if ratio < 8 {
			t.Errorf("seed %d: required rate of two holders with 8 s left = %.1f times that of one with 40 s left, expected at least 8", seed, ratio)
		}
	}
}

package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func (sim *simulation) sumSaveDelayGrowth(owner *server, duration time.Duration) (sum time.Duration) {
	for range duration / ownership.TickInterval {
		sim.runFor(ownership.TickInterval)
		sum += owner.node.TakeSaveDelayGrowth()
	}
	return sum
}

func TestPromptSavesAndSilentBackupPauseNoGrants(t *testing.T) {
	runScenarios(t, func(sim *simulation, owner, backup *server) {
		growth := sim.sumSaveDelayGrowth(owner, 10*time.Second)
		backup.receiveCutUntil = sim.now.Add(5 * time.Second)
		if growth += sim.sumSaveDelayGrowth(owner, 10*time.Second); growth != 0 {
			sim.reportViolation("save delay grew by %v, expected 0", growth)
		}
	})
}

func TestRepeatedSaveDelayIsReportedOnceAndThenByItsDecay(t *testing.T) {
	const diskDelay, cycle, cycleCount = 2 * time.Second, 2500 * time.Millisecond, 12
	runScenarios(t, func(sim *simulation, owner, backup *server) {
		var growth time.Duration
		for range cycleCount {
			backup.diskHangsUntil = sim.now.Add(diskDelay)
			growth += sim.sumSaveDelayGrowth(owner, cycle)
		}
		if limit := diskDelay + cycleCount*cycle/10; growth < diskDelay/2 || growth > limit {
			sim.reportViolation("save delay grew by %v, expected %v to %v", growth, diskDelay/2, limit)
		}
	})
}

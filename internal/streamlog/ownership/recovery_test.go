package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func TestRestartSendsNoSegmentThatBothHoldersStore(t *testing.T) {
	runScenarios(t, func(sim *simulation, owner, backup *server) {
		acknowledgedAt := sim.acknowledgedAt
		sim.runUntil(5*time.Second, func() bool { return sim.acknowledgedAt.After(acknowledgedAt) })
		sim.hasLostData = true // Keeps both disks intact.
		owner.crashProcess(time.Second)
		backup.crashProcess(time.Second)
		sentBodyCount := sim.sentBodyCount
		if !sim.runUntil(5*time.Second, func() bool { return sim.reasonCounts[ownership.ReasonRestart] > 0 }) {
			sim.reportViolation("record = %+v, expected a restart epoch", sim.record)
		}
		if actual := sim.sentBodyCount - sentBodyCount; actual > 0 {
			sim.reportViolation("%d segment bodies were sent before the restart epoch, expected 0", actual)
		}
	})
}

package ownership_test

import (
	"testing"
	"time"
)

func TestInterimCopyRequiresItsRateFromTheSource(t *testing.T) {
	const segmentCount = 100
	sim := startIdleBroadcast(t)
	for index := range uint64(segmentCount - 1) {
		sim.runFor(2 * time.Second)
		sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", index+1)))
	}
	holders := sim.listHolders()
	sim.isFenced, sim.maxDelay = true, 400*time.Millisecond
	holders[0].killProcess(time.Hour)
	source := holders[1].node
	if !sim.runUntil(time.Minute, func() bool { return source.GetRequiredRepairBps(sim.now) > 0 }) {
		t.Error("required rate = 0 during the copy, expected a positive one")
	}
	sim.runFor(time.Minute)
	if copyCount, requiredBps := len(sim.listServersWithNumber(1)), source.GetRequiredRepairBps(sim.now); copyCount != 2 || requiredBps != 0 {
		t.Errorf("%d copies and a required rate of %d bit/s afterwards, expected 2 and 0", copyCount, requiredBps)
	}
	sim.requireNoViolation(t)
}

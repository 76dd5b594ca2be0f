package ownership_test

import (
	"flag"
	"slices"
	"testing"
	"time"
)

var overlappingLossCount = flag.Int("overlapping-losses", 100, "number of schedules of overlapping losses")

// Each schedule crashes servers that store the window, while fences begin and end. A slow source keeps repairs unfinished.
func TestRemainingSegmentsHaveTwoCopiesAMinuteAfterOverlappingLosses(t *testing.T) {
	const segmentCount = 6
	for seed := range uint64(*overlappingLossCount) {
		sim := startIdleBroadcastOn(t, newSimulation(seed, 1, 9))
		for index := range uint64(segmentCount - 1) {
			sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", index+1)))
		}
		for range 1 + sim.random.IntN(4) {
			sim.isFenced = sim.drawChance(0.5)
			sim.runFor(sim.drawDuration(5 * time.Second))
			running := slices.DeleteFunc(append(sim.listHolders(), sim.listServersWithNumber(1)...), func(s *server) bool { return s.node == nil })
			if len(running) == 0 {
				break
			}
			if sim.drawChance(0.5) {
				running[sim.random.IntN(len(running))].linkBusyUntil = sim.now.Add(sim.drawDuration(15 * time.Second))
			}
			downtime := time.Hour
			if sim.drawChance(0.3) {
				downtime = sim.drawDuration(5 * time.Second)
			}
			running[sim.random.IntN(len(running))].killProcess(downtime)
			sim.runFor(sim.drawDuration(25 * time.Second))
		}
		sim.isFenced = sim.drawChance(0.5)
		sim.runFor(time.Minute)
		for number := uint64(1); number <= segmentCount; number++ {
			if len(sim.listServersWithNumber(number)) == 1 {
				t.Errorf("seed %d: number %d has 1 copy, expected 2 (fenced: %t, unrepaired: %d)", seed, number, sim.isFenced, sim.sumUnrepairedCounts())
				break
			}
		}
		sim.requireNoViolation(t)
	}
}

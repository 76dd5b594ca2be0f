package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// Each tick of every simulation also checks that skipping a steady stream omits nothing.
func TestTicksSkipMostVisitsOfARunningBroadcast(t *testing.T) {
	sim := startIdleBroadcastOn(t, newSimulation(1, 3, 6))
	const segmentCount, ticksPerSegment = 40, int(ownership.DefaultDuration / ownership.TickInterval)
	holders, steadyCount := sim.listHolders(), 0
	for index := range uint64(segmentCount) {
		holders[0].submitRequest(newRequest("a", index+1))
		for range ticksPerSegment {
			sim.runFor(100 * time.Millisecond)
			steadyCount += holders[0].node.CountSteadyStreams() + holders[1].node.CountSteadyStreams()
		}
	}
	sim.requireNoViolation(t)
	if sampleCount := 2 * segmentCount * ticksPerSegment; steadyCount < sampleCount*7/10 {
		t.Errorf("the stream was steady in %d of %d samples, expected at least 70%%", steadyCount, sampleCount)
	}
}

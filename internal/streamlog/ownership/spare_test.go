package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

func (sim *simulation) sumRequiredRepairBps() (requiredBps int64) {
	for _, s := range sim.servers {
		if s.node != nil {
			requiredBps += s.node.GetRequiredRepairBps(sim.now)
		}
	}
	return requiredBps
}

// All links are busy, so the new holder lacks the window throughout.
func TestRepairHasNoDeadlineWhileAReplacedHolderHasTheWindow(t *testing.T) {
	for name, test := range map[string]struct {
		isOwner     bool
		injectFault func(sim *simulation, former *server)
		hasDeadline bool
	}{
		"paused backup": {false, func(*simulation, *server) {}, false},
		"paused owner":  {true, func(*simulation, *server) {}, false},
		"restart":       {false, func(_ *simulation, former *server) { former.disk = disk{}; former.killProcess(0) }, true},
		"partition": {false, func(sim *simulation, former *server) {
			sim.cutLinks([]*server{former}, sim.servers, sim.now.Add(20*time.Second))
		}, true},
		"damaged entry": {false, func(sim *simulation, former *server) {
			former.node.HandleDamage(sim.now, segmentlog.Key{Stream: streamName, Epoch: 1, Number: 1})
		}, true},
		"stalled disk": {false, func(sim *simulation, former *server) {
			former.node.CountStalledReads(1)
			former.scheduleCall(20*time.Second, func(node *ownership.Node) { node.CountStalledReads(-1) })
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarios(t, func(sim *simulation, owner, former *server) {
				if test.isOwner {
					former = owner
				}
				for _, s := range sim.servers {
					s.linkBusyUntil = sim.now.Add(30 * time.Second)
				}
				former.pausedUntil = sim.now.Add(4 * time.Second)
				sim.runFor(10 * time.Second)
				test.injectFault(sim, former)
				sim.runFor(15 * time.Second)
				if actual := sim.sumRequiredRepairBps(); (actual > 0) != test.hasDeadline || sim.reasonCounts[ownership.ReasonFailover] == 0 {
					sim.reportViolation("required rate = %d bit/s, expected a failover, and a deadline: %t", actual, test.hasDeadline)
				}
				sim.runFor(5 * time.Second)
			})
		})
	}
}

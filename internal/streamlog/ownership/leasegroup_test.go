package ownership_test

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func TestRecordListsTheLeaseGroupOfAReplacedHolderUntilItsWindowEnds(t *testing.T) {
	sim := newSimulation(1, 1, 16)
	sim.startBroadcaster(0, false)
	sim.runFor(5 * time.Second)
	first := sim.record.GetLeaseGroup()
	for _, step := range []struct {
		delay    time.Duration
		isListed bool
	}{{0, true}, {4 * time.Minute, true}, {ownership.Retention, false}} {
		sim.runFor(step.delay)
		sim.findServer(sim.record.Owner.ID).crashProcess(time.Hour)
		sim.runFor(15 * time.Second)
		isListed := slices.ContainsFunc(sim.record.FormerLeaseGroups, func(group metadata.LeaseGroup) bool { return slices.Equal(group.Members, first.Members) })
		if isListed != step.isListed {
			t.Errorf("after a further %v, the first group is listed = %t, expected %t", step.delay, isListed, step.isListed)
		}
	}
}

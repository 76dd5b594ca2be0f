package ownership_test

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func TestWindowIsRepairedFromHoldersOfManyEpochsAgo(t *testing.T) {
	sim := newSimulation(1, 1, 16)
	sim.hasLostData = true // Keeps every disk intact.
	sim.startBroadcaster(0, false)
	sim.runFor(5 * time.Second)
	sim.stopped = true
	sim.runFor(time.Second)
	owner := sim.findServer(sim.record.Owner.ID)
	sim.waitForOutcome(owner.submitRequest(ownership.Request{BroadcastID: sim.record.BroadcastID, Kind: ownership.KindEnd}))
	sim.runFor(time.Second)
	returnAt := sim.now.Add(3 * time.Minute)
	survivor := sim.listOtherServers(owner, sim.findServer(sim.record.Backup.ID))[0]
	owner.crashProcess(returnAt.Sub(sim.now))
	sim.findServer(sim.record.Backup.ID).crashProcess(returnAt.Sub(sim.now))
	survivor.node.InspectStream(sim.now, streamName)
	sim.runFor(20 * time.Second)
	for range 10 {
		sim.findServer(sim.record.Backup.ID).crashProcess(time.Hour)
		sim.runFor(15 * time.Second)
	}
	if sim.runFor(returnAt.Sub(sim.now) + 90*time.Second); sim.findUnrepaired() != nil || sim.violation != nil {
		t.Fatalf("segment %+v is not on both holders:\n%s", sim.findUnrepaired(), strings.Join(sim.trace, "\n"))
	}
	if sim.runFor(2 * ownership.Retention); len(sim.record.FormerHolders) > 0 {
		t.Errorf("former holders after the window = %v, expected none", sim.record.FormerHolders)
	}
}

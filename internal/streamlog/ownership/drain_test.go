package ownership_test

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func (s *server) startDrain() {
	s.node.StartDrain()
	s.draining = true
}

func (s *server) isDrained() bool {
	return len(s.node.ListHandovers(s.sim.now, func(string, uint64) bool { return false })) == 0
}

func TestDrainedServerSavesNothingAfterALateSwap(t *testing.T) {
	sim := newSimulation(1, 1, 3)
	sim.hasLostData = true // Keeps every disk intact.
	sim.runFor(time.Second)
	owner := sim.servers[0]
	sim.waitForOutcome(owner.submitRequest(newRequest("a", 0)))
	backup, drained := sim.listHolders()[1], sim.listOtherServers(sim.listHolders()...)[0]
	sim.nextSwapPause = 15 * time.Second
	backup.crashProcess(40 * time.Second)
	sim.runUntil(10*time.Second, func() bool { return sim.nextSwapPause == 0 })
	drained.startDrain()
	if sim.runFor(14 * time.Second); !drained.isDrained() {
		t.Fatal("the drain has not ended after 14 s")
	}
	if sim.runFor(5 * time.Second); sim.record.Backup.ID != drained.member.ID {
		t.Fatalf("record = %+v, expected the drained server as the backup", sim.record)
	}
	if outcome := sim.waitForOutcome(owner.submitRequest(newRequest("a", 1))); outcome.Problem == nil {
		t.Errorf("upload = number %d with its second copy on a drained server, expected 503", outcome.Number)
	}
	sim.runFor(25 * time.Second)
	if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1))); outcome.Number != 2 || slices.Contains(sim.listHolders(), drained) {
		t.Errorf("upload = %+v after the return of a server, expected number 2 on two servers in service", outcome)
	}
	sim.requireNoViolation(t)
}

// Viewers fill the link of one of the two servers that have the window.
func TestRepairOfADrainUsesTheSourceThatIsNotBusy(t *testing.T) {
	for name, isDrainedBusy := range map[string]bool{"remaining holder": false, "drained server": true} {
		t.Run(name, func(t *testing.T) {
			runScenarios(t, func(sim *simulation, drained, busy *server) {
				sim.runFor(time.Minute)
				if drained.startDrain(); isDrainedBusy {
					busy = drained
				}
				busy.linkBusyUntil = sim.now.Add(time.Minute)
				isHandedOver := func() bool { return !slices.Contains(sim.listHolders(), drained) && sim.findUnrepaired() == nil }
				if !sim.runUntil(15*time.Second, isHandedOver) {
					sim.reportViolation("record = %+v after 15 s, expected two other holders with the whole window", sim.record)
				}
			})
		})
	}
}

func TestTakenDownSegmentsBlockNoDrainWhileTheRecordIsUnknown(t *testing.T) {
	sim := startIdleBroadcast(t)
	holder, retired := sim.listHolders()[0], ownership.BuildTakedownRecord(sim.record)
	sim.restoreRecord(retired)
	sim.metadataDownUntil = sim.now.Add(time.Hour)
	sim.runFor(10 * time.Second)
	if holder.startDrain(); holder.isDrained() {
		t.Fatal("the drain has ended without a takedown, expected that it waits for the record")
	}
	isRemoved := func(_ string, number uint64) bool { return number <= retired.ExpiredThrough }
	if handovers := holder.node.ListHandovers(sim.now, isRemoved); len(handovers) != 0 {
		t.Errorf("handovers = %+v, expected none after a takedown", handovers)
	}
}

package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

func TestRetryGetsNo409IfEveryObserverWasCutOffFromItsSave(t *testing.T) {
	sim := newSimulation(1, 3, 6)
	sim.hasLostData = true // Keeps every disk intact.
	sim.runFor(time.Second)
	owner := sim.servers[0]
	sim.waitForOutcome(owner.submitRequest(newRequest("a", 0)))
	sim.runFor(time.Second)
	holders := []*server{owner, sim.findServer(sim.record.Backup.ID)}
	others := sim.listOtherServers(holders...)
	sim.cutLinks(holders, others, sim.now.Add(time.Hour))
	if outcome := sim.waitForOutcome(owner.submitRequest(newRequest("a", 1))); outcome.Number != 2 {
		t.Fatalf("upload in the partition = %+v, expected number 2", outcome)
	}
	for _, holder := range holders {
		holder.crashProcess(time.Hour)
	}
	others[0].node.InspectStream(sim.now, streamName)
	if sim.runFor(20 * time.Second); sim.record.Owner.ID != others[0].member.ID {
		t.Fatalf("record = %+v, expected a forced failover", sim.record)
	}
	for range 280 {
		if outcome := sim.waitForOutcome(others[0].submitRequest(newRequest("a", 1))); outcome.Problem == nil || outcome.Problem.Type != api.ProblemBroadcastInterrupted {
			t.Fatalf("retry of a saved upload = %+v, expected 503 broadcast-interrupted", outcome)
		}
		sim.runFor(time.Second)
	}
	owner.startProcess()
	sim.cutLinks(holders, others, time.Time{})
	sim.runFor(5 * time.Second)
	if outcome := sim.waitForOutcome(others[0].submitRequest(newRequest("a", 1))); outcome.Number != 2 {
		t.Errorf("retry after the return of the owner = %+v, expected number 2", outcome)
	}
}

func TestRestartedOwnerServesItsLastAcknowledgedSegmentAlone(t *testing.T) {
	sim := newSimulation(1, 1, 2)
	sim.hasLostData = true // Keeps the owner's disk intact.
	sim.runFor(time.Second)
	owner := sim.servers[0]
	number := sim.waitForOutcome(owner.submitRequest(newRequest("a", 0))).Number
	sim.metadataDownUntil = sim.now.Add(time.Hour)
	sim.servers[1].crashProcess(time.Hour)
	owner.crashProcess(0)
	sim.runFor(time.Second)
	if actual := owner.lookUpSegment(number).Status; number != 1 || actual != logpb.ReadStatus_READ_STATUS_STORED {
		t.Errorf("status of number %d = %v, expected number 1 to be stored", number, actual)
	}
}

func TestRetryWithoutAnyAssignmentGetsNo409AfterAForcedFailover(t *testing.T) {
	sim := startIdleBroadcastOn(t, newSimulation(1, 1, 5)) // The vote of one restarted voter does not count.
	others := sim.listOtherServers(sim.listHolders()...)
	for _, holder := range sim.listHolders() {
		holder.crashProcess(time.Hour)
	}
	for _, observer := range others {
		observer.startProcess()
	}
	others[0].node.InspectStream(sim.now, streamName)
	if sim.runFor(20 * time.Second); sim.record.Owner.ID != others[0].member.ID {
		t.Fatalf("record = %+v, expected a forced failover", sim.record)
	}
	for range 30 {
		if problem := sim.waitForOutcome(others[0].submitRequest(newRequest("a", 0))).Problem; problem != nil && problem.Type != api.ProblemBroadcastInterrupted {
			sim.checkRejection(others[0], "a/0")
		}
		sim.runFor(time.Second)
	}
	sim.requireNoViolation(t)
}

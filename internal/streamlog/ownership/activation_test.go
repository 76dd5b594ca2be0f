package ownership_test

import (
	"encoding/json"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// A server that resumes from a pause reads a repeated Prepare, and then the Activate of an epoch that a forced failover has closed.
func TestLateActivationStartsNoSaveAfterAForcedFailover(t *testing.T) {
	sim := startIdleBroadcast(t)
	coordinator, resumed := sim.listHolders()[0], sim.listOtherServers(sim.listHolders()...)[0]
	closed := sim.record
	closed.Epoch, closed.Owner, closed.FirstNumber = closed.Epoch+1, resumed.getProcess(), 2
	encoded, err := json.Marshal(closed)
	if err != nil {
		t.Fatal(err)
	}
	sendPrepare := func() {
		prepare := &logpb.Message_Prepare{Prepare: &logpb.Prepare{Epoch: sim.record.Epoch}}
		resumed.node.HandleMessage(sim.now, coordinator.member.ID, &logpb.Message{Stream: streamName, Kind: prepare}, nil)
	}
	sendPrepare()
	prepared := resumed.lastPrepared
	sim.forcedOwners[closed.Epoch], resumed.pausedUntil = closed.Owner, sim.now.Add(15*time.Second)
	sim.runFor(15*time.Second - time.Millisecond)
	resumed.renewLease()
	resumed.node.HandleMessage(sim.now, coordinator.member.ID, &logpb.Message{Stream: streamName}, nil)
	sim.now = sim.now.Add(time.Microsecond)
	sendPrepare()
	activate := &logpb.Activate{StateId: prepared.StateId, PreparedNanos: prepared.SentNanos, Revision: closed.Revision + 1, RecordJson: encoded}
	resumed.node.HandleMessage(sim.now, coordinator.member.ID, &logpb.Message{Stream: streamName, Kind: &logpb.Message_Activate{Activate: activate}}, nil)
	if actual := resumed.node.GetRecord(streamName).Epoch; actual != closed.Epoch {
		t.Fatalf("epoch = %d, expected the activated epoch %d", actual, closed.Epoch)
	}
	request := newRequest("a", 1)
	request.Stream, request.BitrateBps, request.Deadline, request.Respond = streamName, 1e6, sim.now.Add(time.Second), func(ownership.Outcome) {}
	resumed.node.SubmitRequest(sim.now, request)
	sim.requireNoViolation(t)
}

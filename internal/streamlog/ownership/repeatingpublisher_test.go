package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// The lost holders may have saved the upload, so neither an acknowledgement nor 409 is safe.
func TestUploadThatLostHoldersMayHaveSavedGets503AndANewBroadcastStartsAtOnce(t *testing.T) {
	sim := startIdleBroadcast(t)
	survivor, lostAt := sim.listOtherServers(sim.listHolders()...)[0], sim.now
	for _, holder := range sim.listHolders() {
		holder.crashProcess(time.Hour)
	}
	survivor.node.InspectStream(sim.now, streamName)
	if !sim.runUntil(20*time.Second, func() bool { return survivor.node.GetRecord(streamName).Owner.ID == survivor.member.ID }) || sim.reasonCounts[ownership.ReasonForcedFailover] != 1 {
		t.Fatalf("record = %+v, expected a forced failover", sim.record)
	}
	for ; sim.now.Sub(lostAt) < 28*time.Second; sim.runFor(time.Second) {
		if problem := sim.waitForOutcome(survivor.submitRequest(newRequest("a", 1))).Problem; problem == nil || problem.Type != api.ProblemBroadcastInterrupted {
			t.Fatalf("upload %v after the loss = %v, expected 503 broadcast-interrupted", sim.now.Sub(lostAt), problem)
		}
	}
	startedAt := sim.now
	if problem := sim.waitForOutcome(survivor.submitRequest(newRequest("b", 0))).Problem; problem != nil || sim.now.Sub(startedAt) > 2*time.Second {
		t.Errorf("first upload of a new broadcast = %v after %v, expected a save within 2 s", problem, sim.now.Sub(startedAt))
	}
}

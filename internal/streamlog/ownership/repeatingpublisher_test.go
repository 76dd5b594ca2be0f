package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// The publisher ignores the type of the 503, and starts a new broadcast only after a 409.
func TestPublisherThatRepeatsEvery503IsLiveSoonAfterTheLossOfBothHolders(t *testing.T) {
	sim := startIdleBroadcast(t)
	survivor, lostAt := sim.listOtherServers(sim.listHolders()...)[0], sim.now
	for _, holder := range sim.listHolders() {
		holder.crashProcess(time.Hour)
	}
	survivor.node.InspectStream(sim.now, streamName)
	if !sim.runUntil(20*time.Second, func() bool { return survivor.node.GetRecord(streamName).Owner.ID == survivor.member.ID }) || sim.reasonCounts[ownership.ReasonForcedFailover] != 1 {
		t.Fatalf("record = %+v, expected a forced failover", sim.record)
	}
	var problem *api.Problem
	for ; sim.now.Sub(lostAt) < 28*time.Second; sim.runFor(time.Second) {
		if problem = sim.waitForOutcome(survivor.submitRequest(newRequest("a", 1))).Problem; problem == nil {
			t.Fatal("the interrupted broadcast has saved a new upload, expected a refusal")
		}
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if problem.Type != api.ProblemBroadcastEnded {
			t.Errorf("upload %v after the loss = %v, expected 409 broadcast-ended", sim.now.Sub(lostAt), problem)
		}
	})
}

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
	var lastProblem *api.Problem
	for ; sim.now.Sub(lostAt) < 28*time.Second; sim.runFor(time.Second) {
		lastProblem = sim.waitForOutcome(survivor.submitRequest(newRequest("a", 1))).Problem
		if lastProblem == nil || lastProblem.Type != api.ProblemBroadcastInterrupted && lastProblem.Type != api.ProblemBroadcastEnded {
			t.Fatalf("upload %v after the loss = %v, expected 503 broadcast-interrupted or 409 broadcast-ended", sim.now.Sub(lostAt), lastProblem)
		}
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if lastProblem.Type != api.ProblemBroadcastEnded {
			t.Errorf("upload %v after the loss = %v, expected 409 broadcast-ended", sim.now.Sub(lostAt), lastProblem)
		}
	})
	startedAt := sim.now
	if problem := sim.waitForOutcome(survivor.submitRequest(newRequest("b", 0))).Problem; problem != nil || sim.now.Sub(startedAt) > 2*time.Second {
		t.Errorf("first upload of a new broadcast = %v after %v, expected a save within 2 s", problem, sim.now.Sub(startedAt))
	}
}

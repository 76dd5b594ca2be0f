package placement

import (
	"testing"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

func TestQueryForRoomCountsAllOtherServersAndChargesNone(t *testing.T) {
	f := newFixture(t, 3, DefaultSettings())
	for _, server := range f.servers {
		server.slotCount = 2
	}
	f.addSummary("near", 3)
	f.advanceTime(PlanInterval)
	for range 100 {
		for viewerCount, expected := range map[int64]bool{1: true, 7: true, 8: false} {
			decision := f.lookUp(RouteRequest{ExcludedServer: f.servers[0].id, QueriedBps: viewerCount * testBitrateBps})
			if actual := decision.Target != ""; actual != expected || len(decision.Commands) > 0 {
				t.Fatalf("decision for %d viewers = %+v, expected no command, and a target: %t", viewerCount, decision, expected)
			}
		}
	}
	if target := f.lookUp(RouteRequest{}).Target; f.findServer(target) == nil {
		t.Errorf("target of a join after the queries = %q, expected a server of the region", target)
	}
}

func TestStartsAtTwoServersShareNoRoom(t *testing.T) {
	f := newFixture(t, 3, DefaultSettings())
	f.servers[0].slotCount, f.servers[1].slotCount, f.servers[2].slotCount = 0, 0, 2
	f.advanceTime(PlanInterval)
	hasRoom := func(server int) bool {
		return f.lookUp(RouteRequest{ExcludedServer: f.servers[server].id, QueriedBps: 2 * testBitrateBps}).Target != ""
	}
	if !hasRoom(0) {
		t.Fatal("the first query finds no room, expected 2 free slots")
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if hasRoom(1) {
			t.Error("the second query finds room, expected none, because the first start needs both slots")
		}
	})
}

package placement

import (
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
)

func (f *fixture) listGateways() []cluster.NodeID {
	return ListGateways(f.policies[0].(*regionPolicy).topology.Load().roster, "near-server", "home")
}

func TestFirstReplicaIsOnTheFirstGatewayWithCapacity(t *testing.T) {
	for index := range gatewayCount {
		f := newFixture(t, 20, DefaultSettings())
		gateways := f.listGateways()
		for _, id := range gateways[:index] {
			f.findServer(id).slotCount = 0
		}
		f.advanceTime(PlanInterval)
		f.checkTarget(RouteRequest{}, gateways[index])
	}
}

func TestFirstReplicaOnAnotherServerCopiesThroughAGateway(t *testing.T) {
	f := newFixture(t, 20, DefaultSettings())
	gateways := f.listGateways()
	index := slices.IndexFunc(f.servers, func(server *fakeServer) bool { return !slices.Contains(gateways, server.id) })
	actual := f.policies[0].ChooseSources(f.now, f.random, testStream, f.servers[index].id)
	if expected := []cluster.NodeID{gateways[0], "near-server", "far-server"}; !slices.Equal(actual, expected) {
		t.Fatalf("sources = %v, expected %v", actual, expected)
	}
	actual = f.policies[1].ChooseSources(f.now, f.random, testStream, gateways[1])
	if expected := []cluster.NodeID{"near-server", "far-server"}; !slices.Equal(actual, expected) {
		t.Fatalf("sources of a gateway = %v, expected %v", actual, expected)
	}
}

func TestScoreBoundSkipsNoBetterServer(t *testing.T) {
	skippedCount := 0
	for hash := range uint64(100_000) {
		weight, bestScore := float64(1+hash%7), computeWeightedScore(2, hash, 3)
		if !mayExceedScore(1, hash, weight, bestScore) {
			if skippedCount++; computeWeightedScore(1, hash, weight) > bestScore {
				t.Fatalf("the score of server %d exceeds %v, expected the bound to admit it", hash, bestScore)
			}
		}
	}
	if skippedCount < 10_000 {
		t.Errorf("the bound skips %d servers, expected at least a tenth", skippedCount)
	}
}

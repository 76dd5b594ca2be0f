package placement

import (
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const smallCapacityBps = 400e6

func TestFirstJoinsOfRaidSpreadAccordingToCapacity(t *testing.T) {
	for _, test := range []struct {
		capacityBps                              int64
		minReplicas, maxReplicas, maxViewerCount int
	}{
		{smallCapacityBps, 8, 8, 4},
		{testCapacityBps, 1, 2, 20},
	} {
		t.Run(fmt.Sprint(test.capacityBps), func(t *testing.T) {
			f := newFixtureWithCapacity(t, 8, test.capacityBps, DefaultSettings())
			f.policies = f.policies[:1]
			for range 20 {
				f.joinViewer(RouteRequest{})
				f.now = f.now.Add(5 * time.Millisecond)
			}
			f.checkReplicaCount(test.minReplicas, test.maxReplicas)
			for server, replica := range f.listReplicas() {
				if replica.ViewerCount > test.maxViewerCount {
					t.Errorf("%s has %d of 20 viewers, expected at most %d", server, replica.ViewerCount, test.maxViewerCount)
				}
			}
		})
	}
}

// newTwoReplicaFixture returns small servers, of which the first two hold testStream, and one
// directory node. The first server has the maximum backlog.
func newTwoReplicaFixture(t *testing.T, serverCount int) *fixture {
	f := newFixtureWithCapacity(t, serverCount, smallCapacityBps, DefaultSettings())
	f.policies = f.policies[:1]
	f.servers[0].replica = &ReplicaReport{Stream: testStream, Source: "near-server", ViewerCount: 1}
	f.servers[1].replica = &ReplicaReport{Stream: testStream, Source: f.servers[0].id, ViewerCount: 1}
	f.advanceTime(PlanInterval)
	policy := f.policies[0].(*regionPolicy)
	policy.servers[f.servers[0].id].backlog.addLinkTime(policy.convertTime(f.now), time.Hour)
	return f
}

func TestBacklogDivertsJoinsWithoutRefusingAny(t *testing.T) {
	f := newTwoReplicaFixture(t, 2)
	f.checkTarget(RouteRequest{}, f.servers[1].id)
	f.checkTarget(RouteRequest{}, f.servers[1].id)
	f.checkTarget(RouteRequest{ExcludedServer: f.servers[1].id}, f.servers[0].id)
}

func TestSourceAvoidsBacklogUntilItHasDrained(t *testing.T) {
	f := newTwoReplicaFixture(t, 3)
	checkSource := func(expected cluster.NodeID) {
		t.Helper()
		if sources := f.policies[0].ChooseSources(f.now, f.random, testStream, f.servers[2].id); sources[0] != expected {
			t.Errorf("sources = %q, expected %q first", sources, expected)
		}
	}
	checkSource(f.servers[1].id)
	f.advanceTime(backlogDrainDivisor * maxBacklog)
	checkSource(f.servers[0].id)
}

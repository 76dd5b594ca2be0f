package replica

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

// runRelayTest starts "a" in the region "north" and "b" in "east", both from the owner, and "c" from "b".
func runRelayTest(t *testing.T, test func(t *testing.T, c *testCluster, replicas ...*Replica)) {
	regions := map[cluster.NodeID]string{"owner": "west", "backup": "west", "a": "north", "d": "north", "b": "east", "c": "east"}
	runRegionalClusterTest(t, regions, func(t *testing.T, c *testCluster) {
		c.startReplica("a", "owner")
		replicas := []*Replica{c.startReplica("b", "owner"), c.startReplica("c", "b")}
		time.Sleep(2 * segmentDuration)
		test(t, c, replicas...)
	})
}

func TestRegionOutlastsTheFailureOfItsRelay(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster){
		"killed": func(c *testCluster) { c.killServer("a") },
		"paused": func(c *testCluster) { c.network.isolateServer("a") },
		"cut from the origins": func(c *testCluster) {
			c.network.setBlockRule(func(from, to cluster.NodeID, _ bool) bool { return to == "a" && from != "b" })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runRelayTest(t, func(t *testing.T, c *testCluster, replicas ...*Replica) {
				c.hubs["b"].SetSources(testStream, []cluster.NodeID{"a", "owner", "backup"})
				c.observeReplicas(3*segmentDuration, time.Second, replicas...)
				c.assertSource("b", "a")
				injectFault(c)
				c.observeReplicas(5*segmentDuration, 3*time.Second, replicas...)
				c.assertSource("b", "owner")
				c.assertSource("c", "b")
			})
		})
	}
}

func TestReplicaKeepsItsSourceUnlessTheProposedOneIsCurrent(t *testing.T) {
	runRelayTest(t, func(t *testing.T, c *testCluster, replicas ...*Replica) {
		c.network.setBlockRule(func(from, to cluster.NodeID, _ bool) bool { return to == "a" && from != "b" })
		time.Sleep(reportedCurrentAge + proofInterval)
		for _, proposed := range []cluster.NodeID{"a", "d"} { // "a" is outdated, and "d" has no replica.
			c.hubs["b"].SetSources(testStream, []cluster.NodeID{proposed, "backup"})
			c.observeReplicas(segmentDuration, time.Second, replicas...)
			c.assertSource("b", "owner")
		}
	})
}

func TestOnlyAnImportReportsADelayedPath(t *testing.T) {
	runRelayTest(t, func(t *testing.T, c *testCluster, _ ...*Replica) {
		for _, extraDelay := range []time.Duration{0, 500 * time.Millisecond, 0} {
			c.network.setExtraDelay(extraDelay)
			time.Sleep(2 * segmentDuration)
			assertEqual(t, "IsLate of the import", c.getReport("b").IsLate, extraDelay > 0)
			assertEqual(t, "IsLate inside the region", c.getReport("c").IsLate, false)
		}
	})
}

func TestReplicaReportsItsFirstReason(t *testing.T) {
	runGatewayTest(t, func(t *testing.T, c *testCluster, gateways, others []cluster.NodeID) {
		startedAt := time.Now()
		c.startReplica(others[0], gateways[0], "owner")
		c.startReplica(others[1], others[0])
		c.hubs[others[0]].SetReason(testStream, placement.ReasonFirstViewer)
		time.Sleep(segmentDuration)
		c.hubs[others[0]].SetReason(testStream, placement.ReasonSurge)
		for id, expected := range map[cluster.NodeID]placement.ReplicaReason{
			"owner": placement.ReasonOwner, "backup": placement.ReasonBackup, gateways[0]: placement.ReasonGateway,
			others[0]: placement.ReasonFirstViewer, others[1]: placement.ReasonArrival,
		} {
			assertEqual(t, "reason of "+string(id), c.getReport(id).Reason, expected)
		}
		assertEqual(t, "start time", c.getReport(others[0]).StartedAtMillis, startedAt.UnixMilli())
	})
}

package replica

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

func TestCopiesStayWithinTheCapacityOfTheirSource(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		const capacityBps = 1_000_000_000
		c.updateState(func() { c.location.BitrateBps = capacityBps / 3 })
		time.Sleep(2 * proofInterval)
		var replicas []*Replica
		for _, id := range []cluster.NodeID{"a", "b", "c", "d", "e", "f"} {
			replicas = append(replicas, c.startReplica(id, "owner"))
		}
		time.Sleep(2 * segmentDuration)
		c.startReplica("g", "owner")
		c.observeReplicas(3*segmentDuration, 2*proofInterval, replicas...)
		for _, id := range []cluster.NodeID{"owner", "backup"} {
			if actual := c.hubs[id].GetCopyBps(); actual > capacityBps {
				t.Errorf("server %s copies %d bit/s, expected at most %d", id, actual, capacityBps)
			}
		}
	})
}

package replica

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

func TestTicksVisitAHealthyReplicaOncePerSegment(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startTree()
		// Six replicas expire five segments each. A sample can precede the tick, so it can count an expiry twice.
		const expectedCount = 6 * 5
		countVisits := func() (visitCount int) {
			for range 5 * segmentDuration / tickInterval {
				time.Sleep(tickInterval)
				for _, id := range []cluster.NodeID{"owner", "backup", "a", "b", "c", "d"} {
					due, _ := c.hubs[id].checkDeadlines.listExpired(time.Now().Add(tickInterval))
					visitCount += len(due)
				}
			}
			return visitCount
		}
		assertEqual(t, "visits in a healthy tree", countVisits() <= 2*expectedCount, true)

		c.network.isolateServer("a")
		assertEqual(t, "a partitioned replica is visited", countVisits() > 4*expectedCount, true)
		c.network.setBlockRule(nil)
		time.Sleep(2 * failureRetention)
		assertEqual(t, "visits after the partition", countVisits() <= 2*expectedCount, true)
		c.hubs["b"].updateReplica(testStream, func(r *Replica) {
			assertEqual(t, "timeouts that b remembers", r.upstream.timeoutCount+len(r.upstream.failedAt), 0)
		})
	})
}

func TestRemovedReplicaLeavesTheDeadlineTable(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		r := c.startReplica("a", "owner")
		time.Sleep(2 * time.Second)
		r.ReleaseReference()
		time.Sleep(lingerDuration + time.Second)
		r.GetProvenSnapshot(time.Now())
		assertEqual(t, "deadlines", c.hubs["a"].checkDeadlines.countKeys(), 0)
	})
}

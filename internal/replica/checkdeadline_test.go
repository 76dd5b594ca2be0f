package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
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
		due, otherCount := c.hubs["a"].checkDeadlines.listExpired(time.Now())
		assertEqual(t, "deadlines", len(due)+otherCount, 0)
	})
}

func TestReportsFollowTheStateWithoutAVisit(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.hubs["e"].HoldReplica(c.getLocation(), nil, 6003*time.Millisecond)
		_, _, leaf := c.startTree()
		compareReports := func(duration time.Duration) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(17 * time.Millisecond) {
				synctest.Wait()
				for id, hub := range c.hubs {
					actual := append(hub.ListReplicas(), placement.ReplicaReport{})[0]
					var expected placement.ReplicaReport
					if value, found := hub.replicas.Load(cluster.ReplicaKey(testStream)); found {
						r := value.(*Replica)
						r.mu.Lock() // releaseLock would repair the report.
						expected = r.buildReport(time.Now())
						r.mu.Unlock()
					}
					assertEqual(t, "report of "+string(id), actual, expected)
				}
			}
		}
		compareReports(2 * time.Second)
		c.network.isolateServer("a")
		leaf.ReleaseReference()
		compareReports(5 * time.Second)
	})
}

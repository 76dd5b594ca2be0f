package replica

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

func TestSaturationDelaysButDoesNotPreventASourceChange(t *testing.T) {
	for name, saturatedServer := range map[string]cluster.NodeID{"source": "a", "subscriber": "b"} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, c *testCluster) {
				c.saturatedServer.Store(saturatedServer)
				_, b, _ := c.startTree()
				isFromSource := func(from, _ cluster.NodeID, _ bool) bool { return from == "a" }
				for range 5 {
					c.network.setBlockRule(isFromSource)
					time.Sleep(1700 * time.Millisecond)
					c.network.setBlockRule(nil)
					time.Sleep(proofInterval)
					c.assertSource("b", "a")
					c.assertSource("c", "b")
				}
				c.network.setBlockRule(isFromSource)
				c.observeReplicas(10*time.Second, maxServedProofAge-time.Second, b)
				c.assertSource("b", "d")
			})
		})
	}
}

func TestReplicaThatHearsNoServerKeepsItsSource(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startTree()
		c.network.setBlockRule(func(_, to cluster.NodeID, _ bool) bool { return to == "c" })
		time.Sleep(4 * time.Second)
		c.network.setBlockRule(nil)
		time.Sleep(time.Second)
		c.assertSource("c", "b")
	})
}

func TestSharedShortageExcusesALateSourceButNotASilentOne(t *testing.T) {
	for isUnresponsive, expected := range map[bool]cluster.NodeID{false: "a", true: "d"} {
		runClusterTest(t, func(t *testing.T, c *testCluster) {
			c.areAllSaturated.Store(true)
			c.startTree()
			c.network.setBlockRule(func(from, _ cluster.NodeID, carriesSegments bool) bool {
				return from == "a" && (isUnresponsive || carriesSegments)
			})
			time.Sleep(8 * time.Second)
			assertEqual(t, "source", c.getReport("b").Source, expected)
			c.areAllSaturated.Store(false)
			time.Sleep(time.Second)
			c.assertSource("b", "d")
		})
	}
}

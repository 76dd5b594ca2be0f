package replica

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

func TestOnlyAReplicaThatHearsNoSourceHasLostThem(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		a, b, leaf := c.startTree()
		c.updateState(func() { c.silent = true })
		c.network.isolateServer("c")
		time.Sleep(timeouts.MinEvacuationAge)
		for r, expected := range map[*Replica]bool{c.acquireReplica("owner"): false, a: false, b: false, leaf: true} {
			assertEqual(t, "HasLostSources of "+string(r.hub.options.Self), r.HasLostSources(), expected)
		}
	})
}

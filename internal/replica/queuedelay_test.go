package replica

import (
	"testing"
	"time"
)

func TestQueueDelayShowsAQueueButNoFailure(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		id := listServerIDs()[2]
		hub := c.acquireReplica(id).hub
		expectDelay := func(situation string, expected time.Duration) {
			t.Helper()
			if actual := hub.GetQueueDelay(); (actual - expected).Abs() > 20*time.Millisecond {
				t.Errorf("queue delay %s = %v, expected %v", situation, actual, expected)
			}
		}
		time.Sleep(3 * time.Second)
		expectDelay("on an idle path", 0)
		c.network.setExtraDelay(300 * time.Millisecond)
		time.Sleep(2 * time.Second)
		expectDelay("behind a queue", 300*time.Millisecond)
		c.network.isolateServer(id)
		time.Sleep(3 * time.Second)
		expectDelay("in a partition", 0)
		c.network.setExtraDelay(0)
		c.network.setBlockRule(nil)
		time.Sleep(2 * time.Second)
		expectDelay("after the partition", 0)
	})
}

package replica

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

func TestDeliveryIsConfirmedByTheWholeTree(t *testing.T) {
	const viewerDelay, maxRoundTrips = 2 * time.Second, 500 * time.Millisecond
	for _, testCase := range []struct {
		name, slowServer, killedServer string
		expected                       time.Duration
	}{
		{name: "no viewer waits"},
		{name: "viewer of the owner", slowServer: "owner", expected: viewerDelay},
		{name: "viewer two hops below the owner", slowServer: "b", expected: viewerDelay},
		{name: "viewer below the backup", slowServer: "c", expected: viewerDelay},
		{name: "server fails during the query", slowServer: "b", killedServer: "b", expected: deliveryTimeout},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, c *testCluster) {
				c.startReplica("a", "owner")
				c.startReplica("b", "a")
				c.startReplica("c", "backup")
				time.Sleep(segmentDuration)
				c.updateState(func() {
					c.viewerDelays = map[cluster.NodeID]time.Duration{cluster.NodeID(testCase.slowServer): viewerDelay}
				})
				if testCase.killedServer != "" {
					time.AfterFunc(time.Second, func() { c.killServer(cluster.NodeID(testCase.killedServer)) })
				}
				startedAt := time.Now()
				c.hubs["owner"].WaitForDelivery(t.Context(), c.getLocation(), 2, false)
				if actual := time.Since(startedAt); actual < testCase.expected || actual > testCase.expected+maxRoundTrips {
					t.Errorf("confirmation took %v, expected %v and a few round trips", actual, testCase.expected)
				}
			})
		})
	}
}

func TestOverloadReachesTheOwnerThroughTheBackupAndExpires(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startReplica("a", "backup")
		leaf := c.startReplica("b", "a")
		time.Sleep(segmentDuration)
		leaf.ReportOverload()
		time.Sleep(time.Second)
		assertEqual(t, "overload after a report", c.hubs["owner"].IsOverloaded(testStream), true)
		time.Sleep(overloadLifetime)
		assertEqual(t, "overload without further reports", c.hubs["owner"].IsOverloaded(testStream), false)
	})
}

func TestFlushReachesTheWholeTreeAndLaterSubscribers(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startReplica("a", "backup")
		leaf := c.startReplica("b", "a")
		time.Sleep(segmentDuration)
		c.updateState(func() { c.viewerDelays = map[cluster.NodeID]time.Duration{"b": time.Minute} })
		startedAt := time.Now()
		c.hubs["owner"].WaitForDelivery(t.Context(), c.getLocation(), 2, true)
		assertEqual(t, "confirmation within 1s", time.Since(startedAt) < time.Second, true)
		assertEqual(t, "FlushedNumber three hops below the owner", leaf.GetSnapshot().FlushedNumber, 3)
		later := c.startReplica("c", "b")
		time.Sleep(time.Second)
		assertEqual(t, "FlushedNumber of a later subscriber", later.GetSnapshot().FlushedNumber, 3)
	})
}

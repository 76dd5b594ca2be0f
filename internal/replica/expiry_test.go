package replica

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
)

func TestQueueDropsOnlyExpiredSegmentsThatNoSubscriptionNeeds(t *testing.T) {
	const segmentCount = 4
	for name, scenario := range map[string]struct {
		wait             time.Duration
		endsSubscription bool
		expectedCount    int64
	}{
		"short wait":                 {maxQueueTime - time.Second, false, segmentCount},
		"short wait, source changed": {maxQueueTime - time.Second, true, segmentCount},
		"long wait":                  {maxQueueTime + time.Second, false, 1},
		"long wait, source changed":  {maxQueueTime + time.Second, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, c *testCluster) {
				hub := c.hubs["g"]
				location := cluster.StreamLocation{Stream: "queued", Epoch: 1, Owner: "g", BitrateBps: testBitrateBps, Live: true}
				hub.PublishSegment(location, makeSegment(1, 0))
				c.hubs["a"].HoldReplica(location, nil, time.Minute)
				time.Sleep(2 * roundTrip)

				c.network.isolateServer("a")
				hub.getLink("a").sendPayload(&replicapb.Segment{}, make([]byte, 40<<20), nil) // It exceeds the network's buffer.
				time.Sleep(time.Millisecond)
				c.chargedBytes.Store(0)
				for number := range uint64(segmentCount) {
					hub.PublishSegment(location, makeSegment(number+2, number+1))
				}
				if scenario.endsSubscription {
					hub.updateReplica(location.GetReplicaKey(), func(r *Replica) { r.subscribers.removeSubscriber("a") })
				}
				time.Sleep(scenario.wait)
				c.network.setBlockRule(func(from, _ cluster.NodeID, _ bool) bool { return from == "a" })
				time.Sleep(2 * roundTrip)
				assertEqual(t, "unsent bytes", hub.segmentMessenger.CountUnsentBytes("a"), 0)
				assertEqual(t, "sent segments", c.chargedBytes.Load()/int64(makeSegment(1, 0).Size), scenario.expectedCount)
			})
		})
	}
}

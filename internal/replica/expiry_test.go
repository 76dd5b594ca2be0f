package replica

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment/segmenttest"
)

// blockSegmentQueue returns a source with segment 1 of a stream, whose later messages to its subscriber "a" stay in the queue.
func (c *testCluster) blockSegmentQueue() (*Hub, cluster.StreamLocation) {
	hub := c.hubs["g"]
	location := cluster.StreamLocation{Stream: "queued", Epoch: 1, Owner: "g", BitrateBps: testBitrateBps, Live: true}
	hub.PublishSegment(location, makeSegment(1, 0))
	c.hubs["a"].HoldReplica(location, nil, time.Minute)
	time.Sleep(2 * roundTrip)

	c.network.isolateServer("a")
	hub.getLink("a").sendPayload(&replicapb.Segment{}, make([]byte, 40<<20), nil) // It exceeds the network's buffer.
	time.Sleep(time.Millisecond)
	c.chargedBytes.Store(0)
	return hub, location
}

// drainSegmentQueue follows blockSegmentQueue, and returns the bytes sent since then, in segments.
func (c *testCluster) drainSegmentQueue() int64 {
	c.network.setBlockRule(func(from, _ cluster.NodeID, _ bool) bool { return from == "a" })
	time.Sleep(2 * roundTrip)
	assertEqual(c.t, "unsent bytes", c.hubs["g"].segmentMessenger.CountUnsentBytes("a"), 0)
	size := int64(makeSegment(1, 0).Size)
	assertEqual(c.t, "bytes of incomplete segments", c.chargedBytes.Load()%size, 0)
	return c.chargedBytes.Load() / size
}

func TestQueueDropsOnlyExpiredSegmentsThatNoSubscriptionNeeds(t *testing.T) {
	const segmentCount = 4
	for name, scenario := range map[string]struct {
		wait             time.Duration
		endsSubscription bool
		expectedCount    int64
	}{
		"short wait":                 {maxQueueTime - time.Second, false, segmentCount},
		"short wait, source changed": {maxQueueTime - time.Second, true, 0},
		"long wait":                  {maxQueueTime + time.Second, false, 1},
		"long wait, source changed":  {maxQueueTime + time.Second, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, c *testCluster) {
				hub, location := c.blockSegmentQueue()
				for number := range uint64(segmentCount) {
					hub.PublishSegment(location, makeSegment(number+2, number+1))
				}
				if scenario.endsSubscription {
					hub.updateReplica(location.GetReplicaKey(), func(r *Replica) { r.subscribers.removeSubscriber("a") })
				}
				time.Sleep(scenario.wait)
				assertEqual(t, "sent segments", c.drainSegmentQueue(), scenario.expectedCount)
			})
		})
	}
}

func TestQueueDropsSegmentsByTheirAgeAndWithTheirParts(t *testing.T) {
	for wait, expectedCount := range map[time.Duration]int64{minQueueTime - tickInterval: 3, minQueueTime + tickInterval: 2} {
		runClusterTest(t, func(t *testing.T, c *testCluster) {
			hub, location := c.blockSegmentQueue()
			for index, age := range []time.Duration{maxQueueTime, maxQueueTime - minQueueTime - time.Second, 0} {
				whole := makeSegment(uint64(index+2), uint64(index+1))
				whole.SavedAt = whole.SavedAt.Add(-age)
				for _, part := range segmenttest.DivideSegment(whole, 4) {
					hub.PublishPart(location, part)
				}
				hub.PublishSegment(location, whole)
			}
			time.Sleep(wait)
			assertEqual(t, "segments sent after "+wait.String(), c.drainSegmentQueue(), expectedCount)
		})
	}
}

func TestQueueDropsTheAnswerToAnExpiredFetch(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		hub, location := c.blockSegmentQueue()
		for range 2 {
			hub.updateReplica(location.GetReplicaKey(), func(r *Replica) { r.handleFetch("a", 1) })
			time.Sleep(fetchTimeout - time.Second)
		}
		assertEqual(t, "sent segments", c.drainSegmentQueue(), 1)
	})
}

func TestCopyThatHasBegunDoesNotExpire(t *testing.T) {
	target := &subscriber{}
	begun, waiting := target.getCopy(1), target.getCopy(1)
	assertEqual(t, "first part is dropped", begun.checkExpiry(), false)
	target.minNeededNumber.Store(2)
	for queued, expected := range map[*segmentCopy]bool{begun: false, waiting: true} {
		queued.expiresAt.Store(new(time.Now().Add(-time.Second)))
		assertEqual(t, "next message is dropped", queued.checkExpiry(), expected)
	}
}

func TestRepeatedSubscriptionKeepsItsQueue(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		const segmentCount = 3
		hub, location := c.blockSegmentQueue()
		for number := range uint64(segmentCount) {
			hub.PublishSegment(location, makeSegment(number+2, number+1))
		}
		hub.updateReplica(location.GetReplicaKey(), func(r *Replica) { r.handleSubscribe("a", 1, partPosition{}, time.Now()) })
		time.Sleep(time.Second)
		assertEqual(t, "sent segments", c.drainSegmentQueue(), segmentCount)
	})
}

package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// startPhasedStream publishes a further stream on the server "g" with a proof in each proofInterval, starting after phase.
// It returns the replica at the end of chain.
func (c *testCluster) startPhasedStream(name string, phase time.Duration, isSilent *atomic.Bool, chain ...cluster.NodeID) *Replica {
	location := cluster.StreamLocation{Stream: name, Epoch: 1, Owner: "g", BitrateBps: testBitrateBps, Live: true}
	origin, source := c.hubs["g"], location.Owner
	origin.PublishSegment(location, makeSegment(1, 0))
	peertest.StartService(c.t, func(ctx context.Context) error {
		for delay := phase; timing.SleepFor(ctx, delay); delay = proofInterval {
			if isSilent == nil || !isSilent.Load() {
				origin.PublishProof(location, segment.Proof{NewestNumber: 1, ValidAt: time.Now().Add(-2 * c.network.getExtraDelay())})
			}
		}
		return nil
	})
	for _, id := range chain {
		c.hubs[id].HoldReplica(location, []cluster.NodeID{source}, time.Second)
		source = id
	}
	r, err := c.hubs[source].AcquireReplica(c.t.Context(), location.GetReplicaKey())
	if err != nil {
		c.t.Fatal(err)
	}
	return r
}

// measureProofs returns the control messages of the server id in each proofInterval, and the highest proof age of replicas.
func (c *testCluster) measureProofs(id cluster.NodeID, replicas ...*Replica) (messageCount float64, maxAge time.Duration) {
	const roundCount = 20
	time.Sleep(5*time.Second + time.Millisecond) // No proof coincides with the start or the end.
	previousCount := testutil.ToFloat64(c.hubs[id].metrics.sentBatches)
	for range roundCount * proofInterval / batchDelay {
		time.Sleep(batchDelay)
		for _, r := range replicas {
			maxAge = max(maxAge, time.Since(r.GetCurrentAt()))
		}
	}
	return (testutil.ToFloat64(c.hubs[id].metrics.sentBatches) - previousCount) / roundCount, maxAge
}

func TestRoutineProofsOfALinkShareMessagesWithinTheirDeadline(t *testing.T) {
	for name, scenario := range map[string]struct {
		streamCount     int
		spread          time.Duration
		maxMessageCount float64
		maxWait         time.Duration
	}{
		"one stream":                {1, 0, 1, 0},
		"pongs of one round":        {12, 100 * time.Millisecond, 1, 100 * time.Millisecond},
		"proofs at unrelated times": {20, proofInterval, 3, maxStatusInterval - proofInterval},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, c *testCluster) {
				var replicas []*Replica
				for index := range scenario.streamCount {
					phase := time.Duration(index) * scenario.spread / time.Duration(scenario.streamCount)
					replicas = append(replicas, c.startPhasedStream(fmt.Sprint("stream-", index), phase, nil, "a"))
				}
				messageCount, maxAge := c.measureProofs("g", replicas...)
				expectedAge := proofInterval + roundTrip + scenario.maxWait + 5*time.Millisecond
				if messageCount > scenario.maxMessageCount || maxAge > expectedAge {
					t.Errorf("messages for each round = %v and proof age = %v, expected at most %v and %v",
						messageCount, maxAge, scenario.maxMessageCount, expectedAge)
				}
			})
		})
	}
}

func TestQueueInTheNetworkAddsNoMessagesOfProofs(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startReplica("g", "owner") // Its statuses show the queue.
		for index := range 10 {
			c.startPhasedStream(fmt.Sprint("stream-", index), time.Duration(index)*15*time.Millisecond, nil, "a")
		}
		expected, _ := c.measureProofs("g")
		c.network.setExtraDelay(200 * time.Millisecond)
		if actual, _ := c.measureProofs("g"); actual > 1.2*expected {
			t.Errorf("messages for each round behind a queue = %v, expected %v as without it", actual, expected)
		}
	})
}

func (n *faultyNetwork) getExtraDelay() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.extraDelay
}

func TestWaitsOfAChainShareOneAllowance(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		var replicas []*Replica
		for index := range 5 {
			phase := time.Duration(index) * proofInterval / 5
			replicas = append(replicas, c.startPhasedStream(fmt.Sprint("stream-", index), phase, nil, "a", "b", "c", "d"))
		}
		if _, maxAge := c.measureProofs("g", replicas...); maxAge > maxReplacedProofAge+3*(roundTrip+batchDelay) {
			t.Errorf("proof age after four hops = %v, expected waits only until an age of %v", maxAge, maxReplacedProofAge)
		}
		for _, id := range []cluster.NodeID{"a", "b", "c", "d"} {
			assertEqual(t, "lookups of "+string(id)+" for an outdated proof", testutil.ToFloat64(c.hubs[id].metrics.locates), 0)
		}
	})
}

func TestSilentStreamDelaysNoProofOfAnotherBeyondItsDeadline(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		var isSilent atomic.Bool
		c.startPhasedStream("silent", 0, &isSilent, "a")
		r := c.startPhasedStream("running", 0, nil, "a")
		time.Sleep(time.Second)
		isSilent.Store(true)
		if _, maxAge := c.measureProofs("g", r); maxAge > maxStatusInterval+roundTrip+5*time.Millisecond {
			t.Errorf("proof age = %v, expected at most %v and the round trip", maxAge, maxStatusInterval)
		}
	})
}

func TestProofOfASaveIsNoFurtherMessage(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		r := c.startPhasedStream("saving", 0, nil, "a")
		location := cluster.StreamLocation{Stream: "saving", Epoch: 1, Owner: "g", BitrateBps: testBitrateBps, Live: true}
		peertest.StartService(t, func(ctx context.Context) error {
			for timing.SleepFor(ctx, 130*time.Millisecond) {
				c.hubs["g"].PublishProof(location, segment.Proof{NewestNumber: 1, ValidAt: time.Now()})
			}
			return nil
		})
		if messageCount, maxAge := c.measureProofs("g", r); messageCount > 1.1 || maxAge > heartbeatInterval+roundTrip {
			t.Errorf("messages for each round = %v and proof age = %v, expected 1 and no heartbeat's", messageCount, maxAge)
		}
	})
}

package replica

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/segment"
)

func countReplicas(h *Hub) (replicaCount int) {
	h.visitReplicas(func(*Replica) { replicaCount++ })
	return replicaCount
}

func TestColdStartTakesOneRoundTrip(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		time.Sleep(2 * segmentDuration)
		r := c.startReplica("a", "owner")
		changed := r.GetSnapshot().Changed
		time.Sleep(roundTrip)
		synctest.Wait()

		<-changed
		segments, expected := r.GetSnapshot().Segments, c.listSaved()[2]
		assertEqual(t, "segment count", len(segments), 1)
		assertEqual(t, "info", segments[0].Info, expected.Info)
		assertEqual(t, "body", string(segments[0].Body), string(expected.Body))
		assertEqual(t, "charged bytes", c.chargedBytes.Load(), int64(expected.Size))
		for name, actual := range map[string]time.Time{"SavedAt": segments[0].SavedAt, "GetCurrentAt": r.GetCurrentAt()} {
			if shortfall := expected.SavedAt.Sub(actual); shortfall < 0 || shortfall > oneWayDelay+time.Millisecond {
				t.Fatalf("%s is %v before the true time, expected 0 to %v", name, shortfall, oneWayDelay)
			}
		}
	})
}

func TestChainStaysFreshAndRetainsFewSegments(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		replicas := []*Replica{c.startReplica("a", "owner"), c.startReplica("b", "a"), c.startReplica("c", "b")}
		time.Sleep(time.Second)
		// Each hop adds its transit time, the same again as clock error, and the batch delay.
		c.observeReplicas(3*time.Minute, proofInterval+3*(roundTrip+batchDelay+5*time.Millisecond), replicas...)

		assertEqual(t, "report of b", c.getReport("b"),
			placement.ReplicaReport{Stream: testStream, Source: "a", Depth: 2, SubscriberCount: 1, Current: true,
				Reason: placement.ReasonArrival, StartedAtMillis: c.getReport("b").StartedAtMillis})
		assertEqual(t, "report of owner", c.getReport("owner"),
			placement.ReplicaReport{Stream: testStream, SubscriberCount: 1, Current: true,
				Reason: placement.ReasonOwner, StartedAtMillis: c.getReport("owner").StartedAtMillis})
		assertEqual(t, "copy rate of b", c.hubs["b"].GetCopyBps(), testBitrateBps)
		assertEqual(t, "retained segments", len(replicas[2].GetSnapshot().Segments), 3)
		assertEqual(t, "charged bytes", c.chargedBytes.Load(), int64(3*len(c.listSaved())*c.listSaved()[0].Size))
		assertEqual(t, "locate count", c.locateCount.Load(), 0)
	})
}

func TestRoutineProofsDoNotWakeReaders(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		r := c.startReplica("a", "owner")
		time.Sleep(2 * roundTrip)
		<-r.GetSnapshot().Changed
		assertEqual(t, "segment count at the next change", len(r.GetSnapshot().Segments), 2)
	})
}

func TestProofsOfManyStreamsShareOneMessage(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		const streamCount = 380
		publishProofs := func(prepare func(cluster.StreamLocation)) {
			location := c.getLocation()
			for index := range streamCount {
				location.Stream = fmt.Sprint("stream-", index)
				prepare(location)
				c.hubs["owner"].PublishProof(location, segment.Proof{NewestNumber: 1, ValidAt: time.Now()})
			}
			time.Sleep(2 * roundTrip)
		}
		publishProofs(func(location cluster.StreamLocation) {
			c.hubs["owner"].PublishSegment(location, makeSegment(1, 0))
			c.hubs["a"].HoldReplica(location, nil, time.Minute)
		})
		time.Sleep(proofInterval - 2*roundTrip)
		sentBatches := c.hubs["owner"].metrics.sentBatches
		previousCount, publishedAt := testutil.ToFloat64(sentBatches), time.Now()
		publishProofs(func(cluster.StreamLocation) {})
		assertEqual(t, "messages for one round of proofs", testutil.ToFloat64(sentBatches)-previousCount, 1)
		freshCount := 0
		c.hubs["a"].visitReplicas(func(r *Replica) {
			if publishedAt.Sub(r.GetCurrentAt()) < roundTrip {
				freshCount++
			}
		})
		assertEqual(t, "replicas with the new proof", freshCount, streamCount)
	})
}

func TestSubscriptionWaitsForTheStartOfItsSource(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startReplica("b", "a")
		c.startReplica("d", "c")
		time.Sleep(oneWayDelay + 20*time.Millisecond)
		assertEqual(t, "reports of a before its start", len(c.hubs["a"].ListReplicas()), 0)
		c.startReplica("a", "owner")
		time.Sleep(500 * time.Millisecond)
		c.assertSource("b", "a")
		c.assertSource("d", "owner")
		assertEqual(t, "replicas of c, which never started", countReplicas(c.hubs["c"]), 0)
	})
}

func TestAcquireSharesOneLookupAndKeepsNothingAfterAnError(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		var viewers sync.WaitGroup
		for range 50 {
			viewers.Go(func() { c.acquireReplica("a") })
			viewers.Go(func() {
				if _, err := c.hubs["b"].AcquireReplica(t.Context(), "unknown"); !errors.Is(err, cluster.ErrStreamUnknown) {
					t.Errorf("error = %v, expected %v", err, cluster.ErrStreamUnknown)
				}
			})
		}
		viewers.Wait()
		time.Sleep(2 * roundTrip)
		c.assertSource("a", "owner")
		// The callers that joined the first lookup of the unknown stream share a second one.
		assertEqual(t, "locate count", c.locateCount.Load(), 3)
		assertEqual(t, "replicas of b", countReplicas(c.hubs["b"]), 0)
	})
}

func TestUnusedReplicasLingerAndAreFreed(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.hubs["a"].HoldReplica(c.getLocation(), nil, time.Second)
		r := c.startReplica("b", "a")
		time.Sleep(5 * time.Second)
		r.ReleaseReference()
		time.Sleep(lingerDuration / 2)
		assertEqual(t, "replica after a quick return", c.acquireReplica("b"), r)
		c.assertSource("b", "a")

		r.ReleaseReference()
		time.Sleep(lingerDuration + time.Second)
		assertEqual(t, "replicas of a and b", countReplicas(c.hubs["a"])+countReplicas(c.hubs["b"]), 0)
		assertEqual(t, "segments of the removed replica", len(r.GetSnapshot().Segments), 0)
		assertEqual(t, "copy rate", c.hubs["owner"].GetCopyBps()+c.hubs["a"].GetCopyBps(), 0)

		c.updateState(func() { c.silent = true })
		c.hubs["owner"].WithdrawOrigin(testStream)
		time.Sleep(2 * tickInterval)
		assertEqual(t, "replicas of the former owner", countReplicas(c.hubs["owner"]), 0)
	})
}

func TestFetchUsesTheSourceAndThenTheWindow(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		time.Sleep(10 * segmentDuration)
		c.startReplica("a", "owner")
		replicas := []*Replica{c.startReplica("b", "a"), c.startReplica("c", "a")}
		time.Sleep(3 * roundTrip)
		fetchEverywhere := func(number uint64, expectedErr error) {
			var viewers sync.WaitGroup
			for index := range 20 {
				viewers.Go(func() {
					actual, err := replicas[index%2].FetchSegment(t.Context(), number)
					if !errors.Is(err, expectedErr) || err == nil && actual.Info != c.listSaved()[number-1].Info {
						t.Errorf("FetchSegment(%d) = %v, %v, expected that segment or error %v", number, actual, err, expectedErr)
					}
				})
			}
			viewers.Wait()
		}
		fetchEverywhere(10, nil)
		assertEqual(t, "window reads for a segment that the owner retains", c.windowReadCount.Load(), 0)
		fetchEverywhere(1, nil)
		assertEqual(t, "window reads for an old segment", c.windowReadCount.Load(), 1)
		fetchEverywhere(1000, segment.ErrNotSaved)
		c.network.isolateServer("a")
		fetchEverywhere(2, nil)
	})
}

func TestEndAndNewBroadcastWithNumberJump(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startReplica("a", "owner")
		r := c.startReplica("b", "a")
		time.Sleep(3 * roundTrip)
		c.updateState(func() { c.location.Live = false })
		time.Sleep(time.Second)
		assertEqual(t, "Ended", r.GetSnapshot().Ended, true)
		assertEqual(t, "Ended after Acquire", c.acquireReplica("b").GetSnapshot().Ended, true)

		c.updateState(func() { c.location.Live, c.location.BitrateBps, c.skippedCount = true, 2*testBitrateBps, 999 })
		time.Sleep(segmentDuration)
		snapshot := r.GetSnapshot()
		assertEqual(t, "Ended in the new broadcast", snapshot.Ended, false)
		assertEqual(t, "number after the jump", snapshot.Segments[1].Number, 1001)
		assertEqual(t, "location", snapshot.Location, c.getLocation())
		assertEqual(t, "copy rate", c.hubs["a"].GetCopyBps(), 2*testBitrateBps)
		c.observeReplicas(10*time.Second, time.Second, r)
	})
}

func TestEndedReplicaFindsNewBroadcastOnOtherServers(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		r := c.startReplica("a", "owner")
		c.updateState(func() { c.location.Live = false })
		time.Sleep(segmentDuration - 100*time.Millisecond)
		c.startEpoch("f", "g")
		time.Sleep(101 * time.Millisecond)

		assertEqual(t, "Ended after Acquire", c.acquireReplica("a").GetSnapshot().Ended, false)
		assertEqual(t, "GetCurrentAt before the new segment", r.GetCurrentAt(), time.Time{})
		time.Sleep(3 * roundTrip)
		c.assertSource("a", "f")
		assertEqual(t, "segment count", len(r.GetSnapshot().Segments), 2)
	})
}

func TestClockAnchorIsALowerBoundUnderDriftAndDelay(t *testing.T) {
	localStart := time.Now()
	for _, rate := range []float64{0.9991, 1, 1.0009} {
		readPeerClock := func(elapsed time.Duration) int64 { return int64(time.Hour) + int64(float64(elapsed)*rate) }
		anchor := clockAnchor{}.
			selectTighter(clockAnchor{1, readPeerClock(0), localStart.Add(time.Millisecond)}).
			selectTighter(clockAnchor{1, readPeerClock(time.Second), localStart.Add(11 * time.Second)})
		for _, elapsed := range []time.Duration{-time.Minute, 0, 11 * time.Second, time.Minute} {
			shortfall := time.Duration(readPeerClock(elapsed) - anchor.convertTime(localStart.Add(elapsed)))
			if shortfall < 0 || shortfall > 2*time.Millisecond+elapsed.Abs()/500 {
				t.Errorf("rate %v: bound after %v is %v below the peer's clock", rate, elapsed, shortfall)
			}
		}
	}
}

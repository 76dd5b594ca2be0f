package replica

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

// silentSourceDelay bounds the time that a starting replica loses to a silent source in its region.
const silentSourceDelay = timeouts.SourceAnswerMargin + batchDelay + timeouts.ProbeReplyWindow + 5*time.Millisecond

// runGatewayTest passes the servers of a region without an origin: the owner's two gateways, and those
// that are gateways of neither origin.
func runGatewayTest(t *testing.T, test func(t *testing.T, c *testCluster, gateways, others []cluster.NodeID)) {
	regions, servers := map[cluster.NodeID]string{"owner": "west", "backup": "north"}, listServerIDs()[2:]
	for _, id := range servers {
		regions[id] = "east"
	}
	runRegionalClusterTest(t, regions, func(t *testing.T, c *testCluster) {
		gateways := placement.ListGateways(c.fabric.Roster, "owner", "east")
		excluded := slices.Concat(gateways, placement.ListGateways(c.fabric.Roster, "backup", "east"))
		time.Sleep(6*segmentDuration + proofInterval/2)
		test(t, c, gateways, slices.DeleteFunc(servers, func(id cluster.NodeID) bool { return slices.Contains(excluded, id) }))
	})
}

func assertServesJoins(t *testing.T, replicas ...*Replica) {
	t.Helper()
	for _, r := range replicas {
		if age, count := time.Since(r.GetCurrentAt()), len(r.GetSnapshot().Segments); age >= timeouts.MaxFirstProofAge || count == 0 {
			t.Fatalf("server %s has %d segments and a proof age of %v, expected a current replica", r.hub.options.Self, count, age)
		}
	}
}

func TestListedGatewayStartsOnItsFirstSubscription(t *testing.T) {
	runGatewayTest(t, func(t *testing.T, c *testCluster, gateways, others []cluster.NodeID) {
		r := c.startReplica(others[0], gateways[0], "owner", "backup")
		time.Sleep(roundTrip + 5*time.Millisecond)
		assertServesJoins(t, r)
		c.assertSource(others[0], gateways[0])
		c.assertSource(gateways[0], "owner")

		r.ReleaseReference()
		time.Sleep(lingerDuration + time.Second)
		assertEqual(t, "copy rate of the owner", c.hubs["owner"].GetCopyBps(), 0)
	})
}

func TestStartingReplicasShareOneCopyPastASilentGateway(t *testing.T) {
	runGatewayTest(t, func(t *testing.T, c *testCluster, gateways, others []cluster.NodeID) {
		c.network.isolateServer(gateways[0])
		replicas := []*Replica{
			c.startReplica(others[0], gateways[0]),
			c.startReplica(others[1], gateways[0], others[0]),
			c.startReplica(others[2], others[1], gateways[0]),
		}
		time.Sleep(silentSourceDelay + roundTrip)
		assertServesJoins(t, replicas...)
		c.observeReplicas(20*time.Second, time.Second, replicas...)
		c.assertSource(others[2], others[1])
		assertEqual(t, "copy rate of the origins", c.hubs["owner"].GetCopyBps()+c.hubs["backup"].GetCopyBps(), testBitrateBps)
	})
}

func TestJoinsNeverWaitWhileATreeReplacesItsSilentGateway(t *testing.T) {
	runGatewayTest(t, func(t *testing.T, c *testCluster, gateways, others []cluster.NodeID) {
		c.startReplica(gateways[0], "owner")
		replicas := []*Replica{
			c.startReplica(others[0], gateways[0]),
			c.startReplica(others[1], gateways[0], others[0]),
			c.startReplica(gateways[1], others[1]),
		}
		time.Sleep(segmentDuration)
		c.network.isolateServer(gateways[0])
		replicas = append(replicas, c.startReplica(others[2], gateways[0], others[0]))
		time.Sleep(silentSourceDelay)
		c.observeReplicas(20*time.Second, timeouts.MaxFirstProofAge, replicas...)
		c.assertSource(gateways[1], "owner")
		assertEqual(t, "copy rate of the origins", c.hubs["owner"].GetCopyBps()+c.hubs["backup"].GetCopyBps(), testBitrateBps)
	})
}

func TestStartingGatewayGetsPastASilentOrigin(t *testing.T) {
	runGatewayTest(t, func(t *testing.T, c *testCluster, gateways, _ []cluster.NodeID) {
		c.network.isolateServer("owner")
		r := c.startReplica(gateways[0], "owner", "backup")
		time.Sleep(silentSourceDelay + 7*roundTrip/2)
		assertServesJoins(t, r)
	})
}

func TestOriginWarmsEachGatewayOnceAndKeepsTheConnection(t *testing.T) {
	runGatewayTest(t, func(t *testing.T, c *testCluster, gateways, _ []cluster.NodeID) {
		warmUpBytes := int64(warmUpSegmentCount * c.listSaved()[0].Size)
		time.Sleep(11 * time.Minute)
		assertEqual(t, "bytes sent to the gateways of both origins, which include each other", c.chargedBytes.Swap(0), 6*warmUpBytes)

		c.killServer(gateways[0])
		time.Sleep(time.Minute)
		assertEqual(t, "bytes sent while a gateway is down", c.chargedBytes.Load(), 0)
		c.startServer(gateways[0])
		time.Sleep(4 * segmentDuration)
		if actual := c.chargedBytes.Load(); actual < warmUpBytes {
			t.Fatalf("bytes sent after the restart = %d, expected at least %d", actual, warmUpBytes)
		}
	})
}

func TestPredecessorsArriveOnceWithTheFirstSegment(t *testing.T) {
	runGatewayTest(t, func(t *testing.T, c *testCluster, gateways, others []cluster.NodeID) {
		c.chargedBytes.Store(0)
		startedAt := time.Now()
		r := c.startReplica(others[0], gateways[0], "owner", "backup")
		r.PrefetchPredecessors()
		for snapshot := r.GetSnapshot(); len(snapshot.Segments) == 0; snapshot = r.GetSnapshot() {
			<-snapshot.Changed
		}
		saved := c.listSaved()
		for _, expected := range saved[len(saved)-1-predecessorCount:] {
			if actual, err := r.FetchSegment(t.Context(), expected.Number); err != nil || actual.Info != expected.Info {
				t.Fatalf("FetchSegment(%d) = %+v, %v", expected.Number, actual, err)
			}
		}
		assertEqual(t, "time to three segments", time.Since(startedAt), roundTrip+2*regionalDelay)
		time.Sleep(2 * roundTrip)
		assertEqual(t, "segments sent on two hops", int(c.chargedBytes.Load())/saved[0].Size, 2*(1+predecessorCount))
	})
}

func TestEndedGatewayRelaysANewBroadcastFromItsNewOrigin(t *testing.T) {
	regions := map[cluster.NodeID]string{"owner": "west", "backup": "west", "a": "north", "b": "north"}
	servers := listServerIDs()[4:]
	for _, id := range servers {
		regions[id] = "east"
	}
	runRegionalClusterTest(t, regions, func(t *testing.T, c *testCluster) {
		gateways := placement.ListGateways(c.fabric.Roster, "a", "east")
		c.startReplica(gateways[0], "owner")
		c.updateState(func() { c.location.Live = false })
		time.Sleep(2*segmentDuration - proofInterval/2)
		c.startEpoch("a", "b")
		time.Sleep(proofInterval / 2)

		other := servers[slices.IndexFunc(servers, func(id cluster.NodeID) bool { return !slices.Contains(gateways, id) })]
		r := c.startReplica(other, gateways[0], "a", "b")
		time.Sleep(2 * roundTrip)
		saved, held := c.listSaved(), r.GetSnapshot().Segments
		assertEqual(t, "newest segment", held[len(held)-1].Number, saved[len(saved)-1].Number)
	})
}

func TestLostSubscriptionIsRenewedWithoutAnotherCandidate(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.killServer("backup")
		c.startReplica("a", "owner")
		time.Sleep(time.Second)
		c.hubs["owner"].updateReplica(testStream, func(r *Replica) { r.subscribers.removeSubscriber("a") })
		time.Sleep(failureRetention + time.Second)
		c.assertSource("a", "owner")
	})
}

func TestSessionsThatAJoinMayWaitForAreNeeded(t *testing.T) {
	runGatewayTest(t, func(t *testing.T, c *testCluster, gateways, others []cluster.NodeID) {
		control, segments := controlHandler{c.hubs["owner"]}, segmentHandler{c.hubs["owner"]}
		assertEqual(t, "the session with a gateway is needed", control.NeedsSession(gateways[0]), true)
		assertEqual(t, "the session with another server is needed", control.NeedsSession(others[0]), false)
		assertEqual(t, "its segment session is needed without a link", segments.NeedsSession(others[0]), false)
		c.startReplica(others[0], "owner")
		time.Sleep(segmentDuration)
		assertEqual(t, "a subscriber's segment session is needed", segments.NeedsSession(others[0]), true)
		control.getLink("backup").isGateway.Store(false)
		assertEqual(t, "the session with the other origin is needed", control.NeedsSession("backup"), true)
	})
}

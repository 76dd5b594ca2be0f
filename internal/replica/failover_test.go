package replica

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
)

// startTree starts owner <- a <- b <- c, and owner <- d as the fallback of b. It also stops the
// directory, because no source change may depend on it.
func (c *testCluster) startTree() (a, b, leaf *Replica) {
	a, b, leaf = c.startReplica("a", "owner"), c.startReplica("b", "a", "d"), c.startReplica("c", "b")
	c.startReplica("d", "owner")
	c.updateState(func() { c.locateErr = errors.New("every directory is down") })
	time.Sleep(5 * time.Second)
	return a, b, leaf
}

func TestFailedSourceIsReplacedWithoutSkippingOrMovingDescendants(t *testing.T) {
	for name, scenario := range map[string]struct {
		injectFault func(c *testCluster)
		maxProofAge time.Duration
	}{
		"killed":   {func(c *testCluster) { c.killServer("a") }, 1200 * time.Millisecond},
		"draining": {func(c *testCluster) { c.hubs["a"].SetDraining(testStream, true) }, 1200 * time.Millisecond},
		"replaced by the directory": {func(c *testCluster) {
			c.hubs["b"].SetSources(testStream, []cluster.NodeID{"d", "a"})
		}, 1200 * time.Millisecond},
		"paused": {func(c *testCluster) { c.network.isolateServer("a") }, 2 * time.Second},
		"one-way partition": {func(c *testCluster) {
			c.network.setBlockRule(func(from, to cluster.NodeID, _ bool) bool { return from == "a" && to == "b" })
		}, 2 * time.Second},
		"segments stall while proofs arrive": {func(c *testCluster) {
			c.network.setBlockRule(func(from, _ cluster.NodeID, carriesSegments bool) bool { return from == "a" && carriesSegments })
		}, 2600 * time.Millisecond},
		"reachable but cut from its sources": {func(c *testCluster) {
			c.network.setBlockRule(func(from, to cluster.NodeID, _ bool) bool { return to == "a" && from != "b" })
		}, 2800 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, c *testCluster) {
				_, b, leaf := c.startTree()
				scenario.injectFault(c)
				c.observeReplicas(30*time.Second, scenario.maxProofAge, b, leaf)
				c.assertSource("b", "d")
				c.assertSource("c", "b")

				c.network.setBlockRule(nil)
				c.observeReplicas(30*time.Second, time.Second, b, leaf)
				c.assertSource("b", "d")
				if name != "killed" {
					assertEqual(t, "copy rate of the former source", c.hubs["a"].GetCopyBps(), 0)
				}
			})
		})
	}
}

func TestCutOffReplicaLosesItsProofAndCatchesUp(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		a, _, _ := c.startTree()
		c.network.isolateServer("a")
		cutAt := time.Now()
		time.Sleep(30 * time.Second)
		assertEqual(t, "proof is from after the cut", a.GetCurrentAt().After(cutAt), false)
		assertEqual(t, "Current", c.getReport("a").Current, false)

		// The proofs that waited in the connections must not count as fresh.
		c.network.setBlockRule(nil)
		for range 100 {
			currentAt, segments := a.GetCurrentAt(), a.GetSnapshot().Segments
			c.assertProofIsTrue(a, currentAt, segments[len(segments)-1].Number)
			time.Sleep(10 * time.Millisecond)
		}
		c.observeReplicas(10*time.Second, time.Second, a)
	})
}

func TestSilentOriginMovesNoSubscription(t *testing.T) {
	for silence := time.Second; silence <= 4*time.Second; silence += proofInterval {
		runClusterTest(t, func(t *testing.T, c *testCluster) {
			a, b, leaf := c.startTree()
			c.updateState(func() { c.silent = true })
			time.Sleep(silence)
			c.startEpoch("owner", "g")
			time.Sleep(time.Second)
			c.observeReplicas(5*time.Second, time.Second, a, b, leaf)
			for _, r := range []*Replica{a, b, leaf} {
				assertEqual(t, "kinds of source failure", testutil.CollectAndCount(r.hub.metrics.sourceFailures), 0)
			}
		})
	}
}

func TestSuccessiveTakeoversNeedNoDirectory(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		a, b, leaf := c.startTree()
		takeOver := func(owner, backup cluster.NodeID) {
			c.updateState(func() { c.silent = true })
			c.observeReplicas(1500*time.Millisecond, maxServedProofAge, a, b, leaf)
			c.startEpoch(owner, backup)
			c.observeReplicas(20*time.Second, 3*time.Second, a, b, leaf)
			c.assertSource("a", owner)
			c.assertSource("b", "a")
			c.assertSource("c", "b")
			assertEqual(t, "location at the leaf", leaf.GetSnapshot().Location, c.getLocation())
		}
		c.network.isolateServer("owner")
		takeOver("backup", "f")
		c.killServer("backup")
		takeOver("f", "g")
	})
}

func TestLocatorIsUsedWhenOwnerAndBackupAreGone(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		a := c.startReplica("a", "owner")
		time.Sleep(time.Second)
		c.killServer("owner")
		c.killServer("backup")
		c.startEpoch("f", "g")
		c.observeReplicas(10*time.Second, 2500*time.Millisecond, a)
		if source := c.getReport("a").Source; source != "f" && source != "g" {
			t.Fatalf("source = %q, expected the new owner or the new backup", source)
		}
	})
}

func TestReplicaBecomesOriginAndReplicaAgain(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		a, b, leaf := c.startTree()
		c.startEpoch("owner", "b")
		c.observeReplicas(5*time.Second, time.Second, a, b, leaf)
		c.assertSource("b", "")
		assertEqual(t, "subscribers of a", c.getReport("a").SubscriberCount, 0)
		assertEqual(t, "depth of c", c.getReport("c").Depth, 1)

		c.startEpoch("owner", "g")
		c.hubs["b"].WithdrawOrigin(testStream)
		c.observeReplicas(5*time.Second, 1500*time.Millisecond, a, b, leaf)
		c.assertSource("b", "a")
		assertEqual(t, "depth of c", c.getReport("c").Depth, 3)
	})
}

func TestOutdatedOriginBecomesReplicaAndDoesNotRegress(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		r, oldLocation, oldProofAt := c.acquireReplica("owner"), c.getLocation(), time.Now()
		c.startEpoch("backup", "g")
		c.observeReplicas(10*time.Second, 2*time.Second, r)
		c.assertSource("owner", "backup")

		c.hubs["owner"].PublishSegment(oldLocation, c.listSaved()[0])
		c.hubs["owner"].PublishProof(oldLocation, segment.Proof{NewestNumber: 1, Ended: true, ValidAt: oldProofAt})
		c.hubs["owner"].HoldReplica(oldLocation, nil, time.Second)
		c.assertSource("owner", "backup")
		assertEqual(t, "location", r.GetSnapshot().Location, c.getLocation())
		assertEqual(t, "Ended", r.GetSnapshot().Ended, false)
	})
}

func TestNewOriginReadsItsNewestSegmentFromTheWindow(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startEpoch("f", "g")
		time.Sleep(2 * proofInterval)
		assertEqual(t, "saved segments", len(c.listSaved()), 1)
		c.assertSource("f", "")
	})
}

func TestOnlyAUsedOriginReadsASegmentThatItsRepairLacks(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.isRepairing.Store(true)
		c.startEpoch("f", "g")
		time.Sleep(proofInterval + 2*tickInterval)
		assertEqual(t, "window reads of unused origins", c.windowReadCount.Load(), 0)
		c.acquireReplica("f")
		time.Sleep(2 * tickInterval)
		assertEqual(t, "window reads once one origin is in use", c.windowReadCount.Load(), 1)
		c.isRepairing.Store(false)
		time.Sleep(2 * tickInterval)
		assertEqual(t, "window reads after the repair", c.windowReadCount.Load(), 2)
		assertEqual(t, "saved segments", len(c.listSaved()), 1)
	})
}

func TestOriginChecksItsDiskOnceAtATime(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.isRepairing.Store(true)
		c.diskCheckDelay.Store(int64(time.Second))
		c.diskCheckCount.Store(0)
		c.startEpoch("f", "g")
		time.Sleep(proofInterval + 5*tickInterval)
		assertEqual(t, "checks of two origins", c.diskCheckCount.Load(), 2)
	})
}

func TestRestartedSubscriberAndSourceResume(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startTree()
		c.killServer("a")
		c.startServer("a")
		a := c.startReplica("a", "owner")
		c.hubs["b"].SetSources(testStream, []cluster.NodeID{"a"})
		time.Sleep(2 * time.Second)
		c.observeReplicas(10*time.Second, time.Second, a, c.acquireReplica("b"))
	})
}

func TestCyclesAndLongChainsAreBroken(t *testing.T) {
	ids := listServerIDs()[2:]
	for cycleLength := 2; cycleLength <= len(ids); cycleLength++ {
		runClusterTest(t, func(t *testing.T, c *testCluster) {
			var replicas []*Replica
			for index, id := range ids[:cycleLength] {
				replicas = append(replicas, c.startReplica(id, ids[(index+1)%cycleLength]))
			}
			time.Sleep(time.Second)
			c.observeReplicas(5*time.Second, 1500*time.Millisecond, replicas...)
		})
	}
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		source := cluster.NodeID("owner")
		for _, id := range ids {
			c.startReplica(id, source)
			source = id
			time.Sleep(time.Second)
		}
		assertEqual(t, "depth of f", c.getReport("f").Depth, maxDepth)
		c.assertSource("g", "owner")
	})
}

func TestReplicaSettlesWhenEverySourceIsSlow(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.network.setExtraDelay(900 * time.Millisecond)
		r := c.startReplica("a", "owner")
		time.Sleep(10 * time.Second)
		source := c.getReport("a").Source
		c.observeReplicas(time.Minute, 3*time.Second, r)
		assertEqual(t, "source", c.getReport("a").Source, source)
	})
}

func TestSegmentWithWrongDigestIsDiscarded(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		r := c.startReplica("a", "owner")
		time.Sleep(2 * roundTrip)
		damaged := makeSegment(2, 1)
		damaged.Body[0] ^= 1
		c.hubs["owner"].PublishSegment(c.getLocation(), damaged)
		time.Sleep(segmentDuration)
		c.assertSource("a", "backup")
		assertEqual(t, "body", string(r.GetSnapshot().Segments[1].Body), string(c.listSaved()[1].Body))
	})
}

// TestRandomCommandsAndFaultsConverge checks that no proof is ever false, and that every replica
// is fresh and has exactly one subscription once the faults end.
func TestRandomCommandsAndFaultsConverge(t *testing.T) {
	for seed := range uint64(24) {
		regions := make(map[cluster.NodeID]string)
		if seed >= 12 {
			for index, id := range listServerIDs() {
				regions[id] = []string{"west", "north", "west", "east"}[min(index, 3)]
			}
		}
		runRegionalClusterTest(t, regions, func(t *testing.T, c *testCluster) {
			t.Logf("seed %d", seed)
			random, ids := rand.New(rand.NewPCG(seed, 0)), listServerIDs()
			drawServer := func() cluster.NodeID { return ids[random.IntN(len(ids))] }
			var replicas []*Replica
			for _, id := range ids {
				replicas = append(replicas, c.startReplica(id, drawServer(), drawServer()))
			}
			for range 60 {
				id, other := drawServer(), drawServer()
				switch location := c.getLocation(); random.IntN(6) {
				case 0:
					c.hubs[id].SetSources(testStream, []cluster.NodeID{other, drawServer()})
				case 1:
					c.hubs[id].SetDraining(testStream, random.IntN(2) == 0)
				case 2:
					c.network.isolateServer(id)
				case 3:
					c.network.setBlockRule(func(from, to cluster.NodeID, carriesSegments bool) bool {
						return from == id || to == other && carriesSegments
					})
				case 4:
					c.hubs[id].segmentMessenger.DisconnectPeer(c.getReport(id).Source)
				case 5:
					if id != location.Backup {
						c.startEpoch(location.Backup, id)
					}
				}
				time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
				for _, r := range replicas {
					if currentAt, segments := r.GetCurrentAt(), r.GetSnapshot().Segments; len(segments) > 0 {
						c.assertProofIsTrue(r, currentAt, segments[len(segments)-1].Number)
					}
				}
			}
			c.network.setBlockRule(nil)
			time.Sleep(maxServedProofAge)
			for _, r := range replicas {
				assertEqual(t, "Current on "+string(r.hub.options.Self), c.getReport(r.hub.options.Self).Current, true)
			}
			time.Sleep(retentionDuration)
			c.observeReplicas(5*time.Second, 1500*time.Millisecond, replicas...)
			subscriberCount := 0
			for _, id := range ids {
				subscriberCount += c.getReport(id).SubscriberCount
			}
			assertEqual(t, "subscriptions", subscriberCount, len(ids)-2)
		})
	}
}

func TestNewSourceWarmsItsConnectionWithOneSegment(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startTree()
		c.updateState(func() { c.silent = true })
		segmentSize := int64(c.listSaved()[0].Size)
		for _, step := range []struct {
			source        cluster.NodeID
			expectedBytes int64
		}{{"d", segmentSize}, {"a", 0}} {
			c.chargedBytes.Store(0)
			c.hubs["b"].SetSources(testStream, []cluster.NodeID{step.source})
			time.Sleep(3 * roundTrip)
			assertEqual(t, "bytes sent by "+string(step.source), c.chargedBytes.Load(), step.expectedBytes)
		}
	})
}

func TestSourceChangeDoesNotWaitForTheRedialOfARefusingServer(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.killServer("e")
		for range 10 * time.Second / tickInterval { // The delay of the redials reaches its maximum.
			c.hubs["b"].getLink("e").sendClockReading()
			time.Sleep(tickInterval)
		}
		c.startReplica("b", "e", "owner")
		assertEqual(t, "first source", c.getReport("b").Source, "owner")
	})
}

package replica

import (
	"context"
	"crypto/sha256"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

const (
	largeSegmentBytes    = 8 * packetBytes
	streamBytesPerSecond = largeSegmentBytes / float64(segmentDuration/time.Second)
)

// startLargeStreams publishes streams on "owner" and "backup", and returns their replicas on "a", which use both in turn.
// Each of relays copies all streams from "backup", and is a candidate of "a" after the origins.
func (c *testCluster) startLargeStreams(streamCount int, relays ...cluster.NodeID) (replicas []*Replica) {
	body := make([]byte, largeSegmentBytes)
	digest := sha256.Sum256(body)
	for index := range streamCount {
		location, origins := c.getLocation(), []cluster.NodeID{"owner", "backup"}
		location.Stream = fmt.Sprint("large-", index)
		peertest.StartService(c.t, func(ctx context.Context) error {
			for step := uint64(0); ; step++ {
				saved := makeSegment(step/proofsPerSegment+1, step/proofsPerSegment)
				saved.Body, saved.Size, saved.Digest, saved.Checksum = body, len(body), digest, segment.ComputeChecksum(body, digest)
				for _, id := range origins {
					if step%proofsPerSegment == 0 {
						c.hubs[id].PublishSegment(location, saved)
					}
					c.hubs[id].PublishProof(location, segment.Proof{NewestNumber: saved.Number, ValidAt: time.Now()})
				}
				if !timing.SleepFor(ctx, proofInterval) {
					return nil
				}
			}
		})
		time.Sleep(segmentDuration / time.Duration(streamCount))
		for _, id := range relays {
			c.hubs[id].HoldReplica(location, []cluster.NodeID{"backup"}, time.Hour)
		}
		c.hubs["a"].HoldReplica(location, append([]cluster.NodeID{origins[index%2], origins[1-index%2]}, relays...), time.Hour)
		c.hubs["a"].updateReplica(location.GetReplicaKey(), func(r *Replica) { replicas = append(replicas, r) })
	}
	time.Sleep(segmentDuration)
	return replicas
}

func (c *testCluster) countStalls() float64 {
	return testutil.ToFloat64(c.hubs["a"].metrics.sourceFailures.WithLabelValues(string(reasonStalled)))
}

func assertMaxProofAge(t *testing.T, replicas []*Replica, duration, maxAge time.Duration) {
	t.Helper()
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(tickInterval) {
		for _, r := range replicas {
			if age := time.Since(r.GetCurrentAt()); age > maxAge {
				t.Fatalf("proof age of %s = %v, expected at most %v", r.key, age, maxAge)
			}
		}
	}
}

func TestReplicasRecoverFromAFullInboundLink(t *testing.T) {
	const streamCount = 8
	for _, faultDuration := range []time.Duration{16 * time.Second, time.Minute} {
		t.Run(faultDuration.String(), func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, c *testCluster) {
				replicas := c.startLargeStreams(streamCount)
				setLinkRate(&c.network.inboundLimiters, "a", 0.7*streamCount*streamBytesPerSecond)
				time.Sleep(faultDuration)
				setLinkRate(&c.network.inboundLimiters, "a", 1.5*streamCount*streamBytesPerSecond)
				time.Sleep(10 * time.Second)
				assertMaxProofAge(t, replicas, 10*time.Second, 2*time.Second)
				if actual := c.countStalls(); actual > streamCount {
					t.Errorf("source changes = %v, expected at most %d", actual, streamCount)
				}
			})
		})
	}
}

func TestFullInboundLinkLimitsTrialsOfOtherSources(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		replicas := c.startLargeStreams(8, "b", "c", "d", "e", "f", "g")
		setLinkRate(&c.network.inboundLimiters, "a", 4*streamBytesPerSecond)
		time.Sleep(10 * time.Second)
		const duration = 20 * time.Second
		previousCount := c.countStalls()
		time.Sleep(duration)
		if actual, limit := c.countStalls()-previousCount, float64(len(replicas))+float64(duration/sourceTrialInterval); actual > limit {
			t.Errorf("source changes in %v = %v, expected at most %v", duration, actual, limit)
		}
	})
}

func TestSourcesWithFullOutboundLinksAreReplaced(t *testing.T) {
	for name, slowSources := range map[string][]cluster.NodeID{"one source": {"owner"}, "all sources": {"owner", "b"}} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, c *testCluster) {
				replicas := c.startLargeStreams(8, "b", "c")
				for index, r := range replicas {
					r.applyUpdate(func(r *Replica) {
						r.upstream.listedSources = []cluster.NodeID{"owner", "b", "c"}
						r.setSource(candidate{server: slowSources[index%len(slowSources)]}, time.Now())
					})
				}
				time.Sleep(sourceStatusRetention + segmentDuration)
				for _, id := range slowSources {
					setLinkRate(&c.network.outboundLimiters, id, streamBytesPerSecond/2)
				}
				assertMaxProofAge(t, replicas, 15*time.Second, maxServedProofAge)
			})
		})
	}
}

func TestSourceThatSendsNothingIsReplacedAlthoughAllAreLate(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		replicas := c.startLargeStreams(4)
		setLinkRate(&c.network.inboundLimiters, "a", 2*streamBytesPerSecond)
		time.Sleep(10 * time.Second)
		c.network.setBlockRule(func(from, _ cluster.NodeID, carriesSegments bool) bool { return from == "owner" && carriesSegments })
		hasLeft := make(map[*Replica]bool)
		for range (stallTimeout + maxTimeoutCount*timeoutIncrement + tickInterval) / tickInterval {
			time.Sleep(tickInterval)
			for _, r := range replicas {
				r.applyUpdate(func(r *Replica) { hasLeft[r] = hasLeft[r] || r.upstream.source == "backup" })
			}
		}
		for r, actual := range hasLeft {
			assertEqual(t, "change of the source of "+string(r.key), actual, true)
		}
	})
}

func TestFetchOnAFullInboundLinkDoesNotAlsoReadTheWindow(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		replicas := c.startLargeStreams(4)
		setLinkRate(&c.network.inboundLimiters, "a", 2*streamBytesPerSecond)
		time.Sleep(12 * time.Second)
		replicas[0].applyUpdate(func(r *Replica) { _, _, _ = r.findOrFetchSegment(r.cache.getAnnouncedNumber()) })
		time.Sleep(fetchTimeout - tickInterval)
		assertEqual(t, "window reads", c.windowReadCount.Load(), 0)
	})
}

// recordStreams gives each source a stream that is overdue for 4 s. The other streams of those in freshSources arrive at once.
func recordStreams(table *sourceTable, sources, freshSources []cluster.NodeID) {
	awaitedSince := time.Now()
	time.Sleep(stallTimeout)
	for range 4 * time.Second / tickInterval {
		time.Sleep(tickInterval)
		for _, id := range freshSources {
			table.recordOnTimeSegment(id, time.Now().Add(-roundTrip), time.Now())
		}
		for _, id := range sources {
			table.recordBytes(id, time.Now())
			table.recordLateSegment(id, awaitedSince, time.Now())
		}
		table.updateMajority(time.Now())
	}
}

func TestOneLateStreamDoesNotMakeItsSourceLateForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, sources := newSourceTable(), []cluster.NodeID{"owner", "backup"}
		recordStreams(table, sources, sources)
		assertEqual(t, "status", table.getActivity("owner").getStatus(time.Now()), sourceOnTime)
		assertEqual(t, "isInboundCongested", table.isInboundCongested(), false)
		recordStreams(table, sources, nil)
		assertEqual(t, "isInboundCongested once all streams are late", table.isInboundCongested(), true)
	})
}

func TestFetchReadsTheWindowIfItsSourceIsOnTimeAmongLateOnes(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		r := c.startLargeStreams(4)[0]
		recordStreams(r.hub.sources, []cluster.NodeID{"b", "c", "d"}, nil)
		pending := &fetch{askedSource: "owner", sourceFailed: make(chan struct{}), done: make(chan struct{})}
		startedAt := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), fetchTimeout)
		defer cancel()
		r.runFetch(ctx, 1, pending)
		assertEqual(t, "time until the read of the window", time.Since(startedAt).Truncate(tickInterval), sourceFetchTimeout)
	})
}

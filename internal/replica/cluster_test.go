package replica

import (
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/host/suspension"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

const (
	testStream       = "alpha"
	testBitrateBps   = 6000
	proofInterval    = 500 * time.Millisecond
	proofsPerSegment = 4
	segmentDuration  = proofsPerSegment * proofInterval
	// maxServedProofAge is the proof age at which a server gives up its viewers.
	maxServedProofAge = 4500 * time.Millisecond
)

// testCluster runs real hubs, and stands in for ingest, the directory and the window. The
// broadcast starts on the servers "owner" and "backup".
type testCluster struct {
	diskCheckCount, diskCheckDelay atomic.Int64 // Of Options.IsSegmentStored.

	t       *testing.T
	fabric  *peertest.Fabric
	network *faultyNetwork

	chargedBytes    atomic.Int64
	clockOffset     atomic.Int64 // Of suspendedServer.
	isClockStepped  atomic.Bool  // The kernel reports no suspension for clockOffset.
	saturatedServer atomic.Value // A cluster.NodeID.
	areAllSaturated atomic.Bool
	locateCount     atomic.Int64
	windowReadCount atomic.Int64
	isRepairing     atomic.Bool // No server stores a segment.

	mu       sync.Mutex // Guards the fields below.
	hubs     map[cluster.NodeID]*Hub
	stops    map[cluster.NodeID]func()
	location cluster.StreamLocation
	// silent stops all saves and proofs, as during a takeover.
	silent       bool
	locateErr    error
	saved        []*segment.Segment
	skippedCount uint64 // The numbers that the next segment jumps over.
}

func listServerIDs() []cluster.NodeID {
	return []cluster.NodeID{"owner", "backup", "a", "b", "c", "d", "e", "f", "g"}
}

// runClusterTest calls test after the first segment has been saved.
func runClusterTest(t *testing.T, test func(t *testing.T, c *testCluster)) {
	runRegionalClusterTest(t, nil, test)
}

// runRegionalClusterTest puts the servers in regions, which are "west", "north" or "east".
func runRegionalClusterTest(t *testing.T, regions map[cluster.NodeID]string, test func(t *testing.T, c *testCluster)) {
	// Each pair of these is about roundTrip apart, and "west" is nearest to "east".
	coordinates := map[string]cluster.Coordinates{"west": {Longitude: -34}, "north": {Latitude: 64}, "east": {Longitude: 34}}
	// In Go 1.26 all timers of a synctest bubble share one race context, and the race detector
	// crashes if two threads run an overdue timer at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var members []cluster.Member
		for _, id := range listServerIDs() {
			members = append(members, cluster.Member{
				ID: id, Role: cluster.RoleServer, Live: true, Region: regions[id], Coordinates: coordinates[regions[id]], CapacityBps: 1e9})
		}
		c := &testCluster{
			t: t, fabric: peertest.NewFabric(members...), network: newFaultyNetwork(regions),
			hubs: make(map[cluster.NodeID]*Hub), stops: make(map[cluster.NodeID]func()),
			location: cluster.StreamLocation{
				Stream: testStream, Epoch: 1, Owner: "owner", Backup: "backup", BitrateBps: testBitrateBps, Live: true},
		}
		c.fabric.WrapConn = c.network.wrapConn
		t.Cleanup(c.network.stopRelays)
		for _, id := range listServerIDs() {
			c.startServer(id)
			time.Sleep(1013 * time.Millisecond) // Gives each hub another clock and tick phase.
		}
		peertest.StartService(t, c.runBroadcast)
		time.Sleep(time.Millisecond)
		test(t, c)
	})
}

func (c *testCluster) startServer(id cluster.NodeID) {
	network := peer.NewNetwork(c.fabric.NewOptions(id))
	readClockOffset := func() time.Duration {
		if id != suspendedServer {
			return 0
		}
		return time.Duration(c.clockOffset.Load())
	}
	hub := New(Options{
		Self: id, Network: network, Roster: c.fabric.Roster, Locator: c, Window: c, Leases: access.NewLeases(new(accesstest.Policies)),
		Suspensions: suspension.NewConfirmingDetector(readClockOffset, func() time.Duration {
			if c.isClockStepped.Load() {
				return 0
			}
			return readClockOffset()
		}),
		IsSaturated: func() bool { return c.saturatedServer.Load() == id || c.areAllSaturated.Load() },
		IsSegmentStored: func(cluster.ReplicaKey, uint64) bool {
			c.diskCheckCount.Add(1)
			time.Sleep(time.Duration(c.diskCheckDelay.Load()))
			return !c.isRepairing.Load()
		},
		InspectFormat: func(body []byte) segment.Rendition { return segment.Rendition{Codecs: string(body)} },
		ChargeEgress:  func(byteCount int) { c.chargedBytes.Add(int64(byteCount)) },
	})
	stopNetwork, stopHub := peertest.StartService(c.t, network.Run), peertest.StartService(c.t, hub.Run)
	c.updateState(func() { c.hubs[id], c.stops[id] = hub, func() { stopNetwork(); stopHub() } })
}

func (c *testCluster) killServer(id cluster.NodeID) { c.stops[id]() }

func (c *testCluster) updateState(update func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	update()
}

func (c *testCluster) getLocation() (location cluster.StreamLocation) {
	c.updateState(func() { location = c.location })
	return location
}

// startEpoch completes a takeover without telling the former holders.
func (c *testCluster) startEpoch(owner, backup cluster.NodeID) {
	c.updateState(func() {
		c.location.Epoch++
		c.location.Owner, c.location.Backup, c.location.Live, c.silent = owner, backup, true, false
	})
}

func (c *testCluster) runBroadcast(ctx context.Context) error {
	for step := 0; ; step++ {
		c.updateState(func() { c.publishStep(step%proofsPerSegment == 0) })
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(proofInterval):
		}
	}
}

func (c *testCluster) publishStep(savesSegment bool) {
	if c.silent {
		return
	}
	savesSegment = savesSegment && c.location.Live
	if savesSegment {
		var previousNumber uint64
		if len(c.saved) > 0 {
			previousNumber = c.saved[len(c.saved)-1].Number
		}
		c.saved = append(c.saved, makeSegment(previousNumber+c.skippedCount+1, previousNumber))
		c.skippedCount = 0
	}
	newest := c.saved[len(c.saved)-1]
	for _, id := range []cluster.NodeID{c.location.Owner, c.location.Backup} {
		if savesSegment {
			c.hubs[id].PublishSegment(c.location, newest)
		}
		c.hubs[id].PublishProof(c.location, segment.Proof{NewestNumber: newest.Number, Ended: !c.location.Live, ValidAt: time.Now()})
	}
}

func makeSegment(number, previousNumber uint64) *segment.Segment {
	body := fmt.Appendf(nil, "body %010d", number)
	return &segment.Segment{
		Info: segment.Info{
			Number: number, PreviousNumber: previousNumber, Discontinuity: number%2 == 0, DiscontinuityCount: number / 2,
			Duration: segmentDuration, ContentType: "video/\xff", Size: len(body), Digest: sha256.Sum256(body), Checksum: segment.ComputeChecksum(body, sha256.Sum256(body)),
		},
		SavedAt: time.Now(),
		Body:    body,
	}
}

func (c *testCluster) listSaved() (saved []*segment.Segment) {
	c.updateState(func() { saved = slices.Clone(c.saved) })
	return saved
}

func (c *testCluster) LocateStream(_ context.Context, key cluster.ReplicaKey) (cluster.StreamLocation, []cluster.NodeID, error) {
	c.locateCount.Add(1)
	time.Sleep(time.Millisecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	if stream, _ := cluster.SplitReplicaKey(key); stream != testStream {
		return cluster.StreamLocation{}, nil, cluster.ErrStreamUnknown
	}
	return c.location, nil, c.locateErr
}

func (c *testCluster) ReadSegment(_ context.Context, _ cluster.ReplicaKey, number uint64) (*segment.Segment, error) {
	c.windowReadCount.Add(1)
	time.Sleep(time.Millisecond)
	for _, saved := range c.listSaved() {
		if saved.Number == number {
			return saved, nil
		}
	}
	return nil, segment.ErrNotSaved
}

func (c *testCluster) acquireReplica(id cluster.NodeID) *Replica {
	c.t.Helper()
	r, err := c.hubs[id].AcquireReplica(c.t.Context(), testStream)
	if err != nil {
		c.t.Fatal(err)
	}
	return r
}

// startReplica holds and acquires the stream on the server id.
func (c *testCluster) startReplica(id cluster.NodeID, sources ...cluster.NodeID) *Replica {
	c.t.Helper()
	c.hubs[id].HoldReplica(c.getLocation(), sources, time.Second)
	return c.acquireReplica(id)
}

func (c *testCluster) getReport(id cluster.NodeID) placement.ReplicaReport {
	c.t.Helper()
	reports := c.hubs[id].ListReplicas()
	if len(reports) != 1 {
		c.t.Fatalf("server %s reports %v, expected one replica", id, reports)
	}
	return reports[0]
}

func (c *testCluster) assertSource(id cluster.NodeID, expected cluster.NodeID) {
	c.t.Helper()
	if report := c.getReport(id); report.Source != expected || !report.Current {
		c.t.Fatalf("server %s reports %+v, expected a current replica with source %q", id, report, expected)
	}
}

// observeReplicas samples replicas for duration. It checks that each proof is true, that its age
// stays within maxProofAge, and that every segment saved meanwhile appears in order.
func (c *testCluster) observeReplicas(duration, maxProofAge time.Duration, replicas ...*Replica) {
	c.t.Helper()
	newestNumbers := make([]uint64, len(replicas))
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		for index, r := range replicas {
			currentAt := r.GetCurrentAt()
			for _, held := range r.GetSnapshot().Segments {
				if previous := newestNumbers[index]; held.Number > previous {
					if previous != 0 && held.PreviousNumber != previous {
						c.t.Fatalf("server %s has segment %d after %d", r.hub.options.Self, held.Number, previous)
					}
					newestNumbers[index] = held.Number
				}
			}
			if age := time.Since(currentAt); age > maxProofAge {
				c.t.Fatalf("proof age on server %s = %v, expected at most %v", r.hub.options.Self, age, maxProofAge)
			}
			c.assertProofIsTrue(r, currentAt, newestNumbers[index])
		}
	}
}

func (c *testCluster) assertProofIsTrue(r *Replica, currentAt time.Time, newestNumber uint64) {
	c.t.Helper()
	for _, saved := range c.listSaved() {
		if saved.Number > newestNumber && !saved.SavedAt.After(currentAt) {
			c.t.Fatalf("server %s claims to be current %v after segment %d was saved, but has only %d",
				r.hub.options.Self, currentAt.Sub(saved.SavedAt), saved.Number, newestNumber)
		}
	}
}

func assertEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

package placement

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// newRaidedFixture has one server whose free slots are freeSlotCount, after a raid of 1,000 viewers.
func newRaidedFixture(t *testing.T, freeSlotCount int) *fixture {
	f := newFixture(t, 1, DefaultSettings())
	f.joinViewers(5, 200)
	f.servers[0].slotCount = f.servers[0].replica.ViewerCount + freeSlotCount
	f.advanceTime(PlanInterval)
	return f
}

func (f *fixture) countTargets(lookupCount int, request RouteRequest) map[cluster.NodeID]int {
	counts := make(map[cluster.NodeID]int)
	for range lookupCount {
		counts[f.lookUp(request).Target]++
	}
	return counts
}

func TestSurgingStreamSpillsBeforeOthers(t *testing.T) {
	f := newRaidedFixture(t, 45) // 1.1% of the capacity.
	entry := RouteRequest{EntryServer: f.servers[0].id}
	f.checkTarget(entry, f.servers[0].id) // No other region has capacity.
	f.addSummary("near", 3000)
	f.advanceTime(PlanInterval)
	f.checkTarget(entry, "near-server")
	f.advanceTime(20 * time.Second) // The audience is steady.
	f.checkTarget(entry, f.servers[0].id)
	f.servers[0].slotCount -= 30
	f.advanceTime(PlanInterval)
	f.checkTarget(entry, "near-server")

	policy := f.policies[0]
	policy.SetStream(f.now, cluster.StreamLocation{Stream: "small", Owner: "far-server", BitrateBps: testBitrateBps, Live: true})
	if actual := policy.RouteViewer(f.now, f.random, RouteRequest{Stream: "small", EntryServer: entry.EntryServer}).Target; actual != entry.EntryServer {
		t.Errorf("target of a small stream = %q, expected %q", actual, entry.EntryServer)
	}
}

func TestSpillLeavesWhatARegionIsAboutToUse(t *testing.T) {
	for previousSlotCount, expected := range map[int64][2]int{600: {550, 600}, 3000: {0, 0}} {
		f := newRaidedFixture(t, 0)
		f.addSummary("near", previousSlotCount)
		f.advanceTime(PlanInterval)
		f.summaries = nil
		f.addSummary("near", 600)
		f.addSummary("far", 4000)
		f.advanceTime(PlanInterval)
		if actual := f.countTargets(1000, RouteRequest{})["near-server"]; actual < expected[0] || actual > expected[1] {
			t.Errorf("after %d and then 600 free slots, the nearest region got %d viewers, expected %d to %d", previousSlotCount, actual, expected[0], expected[1])
		}
	}
}

func TestReturnsToARegionArePaced(t *testing.T) {
	f := newRaidedFixture(t, 500)
	f.addSummary("near", 4000)
	request := RouteRequest{Region: "near", Kind: ViewerMoving, ExcludedServer: f.servers[0].id, IsReturning: true}
	for range 2 {
		f.advanceTime(PlanInterval)
		if actual, expected := f.countTargets(1000, request)["near-server"], minReturnCount*len(f.policies); actual != expected {
			t.Errorf("returns after one summary = %d, expected %d", actual, expected)
		}
	}
}

func TestFullStandbyDoesNotSendAViewerBackToItsRegion(t *testing.T) {
	f := newFixture(t, 2, DefaultSettings())
	f.addSummary("near", 3000) // The last summary before the region has failed.
	f.advanceTime(PlanInterval)
	f.checkTarget(RouteRequest{Region: "near", Kind: ViewerDisplaced, ViewerID: 1, ExcludedServer: f.servers[0].id}, f.servers[1].id)
}

func TestDisplacedViewersAreDividedByCapacity(t *testing.T) {
	const viewerCount = 1000
	f := newFixture(t, 2, DefaultSettings())
	f.joinViewers(5, 100)
	f.checkReplicaCount(2, 2)
	for _, policy := range f.policies {
		policy.(*regionPolicy).servers[f.servers[0].id].capacityBps.Store(4 * testCapacityBps)
	}
	largeCount := 0
	for index := range uint64(viewerCount) {
		if f.lookUp(RouteRequest{Kind: ViewerDisplaced, ViewerID: 2*index + 1}).Target == f.servers[0].id {
			largeCount++
		}
		if index%100 == 0 {
			f.advanceTime(PlanInterval)
		}
	}
	if largeCount < 750 || largeCount > 850 {
		t.Errorf("the server with four fifths of the capacity got %d of %d viewers", largeCount, viewerCount)
	}
}

package placement

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// newIsolatedFixture returns a region with viewerCount viewers, 2 s after it was cut off.
func newIsolatedFixture(t *testing.T, viewerCount int, slotCount int64) *fixture {
	f := newFixture(t, 1, DefaultSettings())
	f.addSummary("near", slotCount)
	f.addSummary("far", slotCount)
	f.joinViewers(1, viewerCount)
	f.advanceTime(5 * time.Second)
	if f.policies[0].IsIsolated(f.now) {
		t.Fatal("region is isolated before the cut")
	}
	f.summaries, f.servers[0].stale = nil, true
	f.advanceTime(2 * time.Second)
	if !f.policies[0].IsIsolated(f.now) {
		t.Fatal("region is not isolated after the cut")
	}
	return f
}

func (f *fixture) countDisplacedTargets(viewerCount uint64) map[cluster.NodeID]int {
	counts := make(map[cluster.NodeID]int)
	for viewerID := range viewerCount {
		counts[f.lookUp(RouteRequest{Kind: ViewerDisplaced, ViewerID: viewerID + 1, ExcludedServer: f.servers[0].id}).Target]++
	}
	return counts
}

func TestIsolatedRegionSpreadsLargeStreamOverServersOfOtherRegions(t *testing.T) {
	if counts := newIsolatedFixture(t, 1000, 3000).countDisplacedTargets(1000); len(counts) != 2 || counts["near-server"] < 400 || counts["far-server"] < 400 {
		t.Errorf("targets = %v, expected about 500 on the server of each other region", counts)
	}
}

func TestEvacuationGivesEachServerOfTheNearestRegionsAnEqualShare(t *testing.T) {
	for nearServerCount, expectedFarCount := range map[int]int{3: 250, evacuationServerRatio: 0} {
		f := newIsolatedFixture(t, 1000, 3000)
		f.addSummary("near", 3000)
		f.addSummary("far", 3000)
		near := &f.summaries[0]
		near.Servers, near.ServerBudgets = slices.Repeat(near.Servers, nearServerCount), slices.Repeat(near.ServerBudgets, nearServerCount)
		f.advanceTime(PlanInterval)
		if actual := f.countDisplacedTargets(1000)["far-server"]; actual < expectedFarCount*8/10 || actual > expectedFarCount*12/10 {
			t.Errorf("far server got %d viewers beside %d near servers, expected about %d", actual, nearServerCount, expectedFarCount)
		}
	}
}

func TestIsolatedRegionKeepsSmallStreamTogether(t *testing.T) {
	if counts := newIsolatedFixture(t, 10, 3000).countDisplacedTargets(10); counts["near-server"] != 10 && counts["far-server"] != 10 {
		t.Errorf("targets = %v, expected all on one server of another region", counts)
	}
}

func TestLastSummariesAreSpentOnceAndExpire(t *testing.T) {
	counts := newIsolatedFixture(t, 1000, 300).countDisplacedTargets(1000)
	if counts["near-server"] != 300 || counts["far-server"] != 300 || counts["near-directory"]+counts["far-directory"] != 400 {
		t.Errorf("targets = %v, expected 300 on each server and the rest at directory nodes", counts)
	}
	f := newIsolatedFixture(t, 1000, 3000)
	f.advanceTime(lastSummaryLifetime)
	f.checkTarget(RouteRequest{Kind: ViewerDisplaced, ViewerID: 1}, "near-directory", "far-directory")
}

func TestLastAttemptStaysInIsolatedRegion(t *testing.T) {
	f := newIsolatedFixture(t, 1000, 3000)
	f.checkTarget(RouteRequest{Kind: ViewerDisplaced, ViewerID: 1, IsLastAttempt: true}, f.servers[0].id, "")
}

func TestRegionWithCurrentReplicasIsNotIsolated(t *testing.T) {
	f := newIsolatedFixture(t, 10, 3000)
	f.servers[0].stale = false
	if f.advanceTime(PlanInterval); f.policies[0].IsIsolated(f.now) {
		t.Error("region is isolated although only the summaries have stopped")
	}
}

func TestRestartedRegionKeepsItsViewersWhileStreamsRecover(t *testing.T) {
	f := newFixture(t, 2, DefaultSettings())
	f.addSummary("near", 3000)
	// An origin is current before the first viewers arrive.
	f.servers[0].replica, f.servers[0].heldUntil = &ReplicaReport{Stream: testStream}, f.now.Add(PlanInterval)
	f.advanceTime(2 * PlanInterval)
	f.servers[0].stale, f.servers[1].stale = true, true
	f.joinViewers(1, 10)
	f.advanceTime(3 * time.Second)
	request := RouteRequest{Kind: ViewerDisplaced, ViewerID: 1, ExcludedServer: f.servers[0].id}
	f.checkTarget(request, f.servers[1].id)
	f.advanceTime(restartGrace)
	f.checkTarget(request, "near-server")
}

func TestOverflowOfASilentRegionIsSharedBySeveralRegions(t *testing.T) {
	f := newFixture(t, 1, DefaultSettings())
	f.policies = f.policies[:1]
	roster := f.policies[0].(*regionPolicy).topology.Load().roster
	members := []cluster.Member{{ID: "silent-server", Role: cluster.RoleServer, Region: "silent"}}
	for _, region := range roster.ListRegions() {
		members = slices.Concat(members, roster.ListMembers(cluster.RoleServer, region), roster.ListMembers(cluster.RoleDirectory, region))
	}
	f.policies[0].SetRoster(f.now, cluster.NewRoster(members))
	f.addSummary("near", 1000)
	f.addSummary("far", 1000)
	f.joinViewers(5, 400) // The last ones are refused.
	counts := make(map[cluster.NodeID]int)
	for viewerID := range uint64(100) {
		counts[f.lookUp(RouteRequest{Region: "silent", Kind: ViewerDisplaced, ViewerID: viewerID + 1, ExcludedServer: f.servers[0].id}).Target]++
	}
	if counts["near-server"] < 30 || counts["far-server"] < 30 {
		t.Errorf("targets = %v, expected about half in each region", counts)
	}
}

func TestFullRegionWithoutSummariesSendsViewersToOtherDirectories(t *testing.T) {
	const slotCount = 10
	f := newFixtureWithCapacity(t, 1, slotCount*testBitrateBps, DefaultSettings())
	f.addSummary("near", 0)
	f.joinViewers(slotCount, 2)
	f.checkTarget(RouteRequest{}, "")
	f.summaries = nil
	f.advanceTime(2 * time.Second) // The replicas still have recent proofs.
	f.checkTarget(RouteRequest{}, "near-directory", "far-directory")
	f.checkTarget(RouteRequest{Kind: ViewerDisplaced, ViewerID: 1, ExcludedServer: f.servers[0].id}, "near-directory", "far-directory")
	f.checkTarget(RouteRequest{Forwarded: true}, "")
}

func TestOverflowOfAStandbyStaysAtAServerWithAmpleCapacity(t *testing.T) {
	f := newFixture(t, 2, DefaultSettings())
	f.addSummary("near", 3000) // The last summary before the viewer's region has failed.
	f.addSummary("far", 3000)
	f.servers[0].refusedCount++
	f.advanceTime(PlanInterval)
	request := RouteRequest{Region: "near", Kind: ViewerDisplaced, ViewerID: 1, ExcludedServer: f.servers[0].id}
	f.checkTarget(request, f.servers[1].id)
	f.servers[1].slotCount = 200 // With the slots for displaced viewers, 7.5% of its capacity.
	f.advanceTime(PlanInterval)
	for request.ViewerID = 3; request.ViewerID < 20; request.ViewerID += 2 {
		f.checkTarget(request, "far-server")
	}
}

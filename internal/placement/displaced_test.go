package placement

import (
	"testing"
	"time"
)

// newFullFixture returns two servers without free capacity and one directory node.
func newFullFixture(t *testing.T) *fixture {
	f := newFixture(t, 2, DefaultSettings())
	f.policies = f.policies[:1]
	f.servers[0].slotCount, f.servers[1].slotCount = -displacedSlotCount, -displacedSlotCount
	f.advanceTime(PlanInterval)
	return f
}

func TestDisplacedViewerReturnsToItsServerIfNoOtherHasCapacity(t *testing.T) {
	f := newFullFixture(t)
	request := RouteRequest{Kind: ViewerDisplaced, ViewerID: 1, ExcludedServer: f.servers[0].id}
	f.checkTarget(request, "")
	request.MayReturn = true
	f.checkTarget(request, f.servers[0].id)

	f.servers[1].slotCount = 0
	f.advanceTime(PlanInterval)
	request.ViewerID = 2
	f.checkTarget(request, f.servers[1].id)

	f.servers[0].silent, f.servers[1].slotCount = true, -displacedSlotCount
	f.advanceTime(time.Second)
	f.checkTarget(request, "")
}

func TestDisplacedViewerReturnsThroughDirectoryOfItsServer(t *testing.T) {
	f := newFullFixture(t)
	request := RouteRequest{Kind: ViewerDisplaced, ViewerID: 1, ExcludedServer: "far-server", MayReturn: true}
	f.checkTarget(request, "") // No summary has arrived.
	f.addSummary("far", 0)
	f.advanceTime(PlanInterval)
	f.checkTarget(request, "far-directory")
	request.Forwarded = true
	f.checkTarget(request, "")
}

func TestNewViewersWaitAfterRefusalOfDisplacedViewer(t *testing.T) {
	f := newFullFixture(t)
	displaced := RouteRequest{Kind: ViewerDisplaced, ViewerID: 1}
	f.checkTarget(displaced, "")
	f.servers[0].slotCount = 100
	f.addSummary("near", 100)
	f.advanceTime(DisplacedPriorityDuration - PlanInterval)
	f.checkTarget(RouteRequest{}, "")
	f.checkTarget(displaced, f.servers[0].id)
	f.advanceTime(PlanInterval)
	f.checkTarget(RouteRequest{}, f.servers[0].id)
}

func TestStaleReplicaOnOnlyServerDelaysNoNewViewer(t *testing.T) {
	f := newFixture(t, 1, DefaultSettings())
	f.policies = f.policies[:1]
	f.checkTarget(RouteRequest{Kind: ViewerDisplaced, ViewerID: 1, ExcludedServer: f.servers[0].id}, "")
	f.checkTarget(RouteRequest{}, f.servers[0].id)
}

func TestRepeatedLookupsTryOwnServerOnlyInNearlyFullRegion(t *testing.T) {
	for _, test := range []struct{ slotCount, minReturns, maxReturns int }{{0, 30, 70}, {1500, 0, 0}} {
		f := newFixture(t, 2, DefaultSettings())
		f.servers[0].slotCount, f.servers[1].slotCount = test.slotCount, test.slotCount
		f.advanceTime(PlanInterval)
		request, returnCount := RouteRequest{Kind: ViewerDisplaced, ViewerID: 1, ExcludedServer: f.servers[0].id, MayReturn: true}, 0
		for range 100 {
			if f.lookUp(request).Target == request.ExcludedServer {
				returnCount++
			}
		}
		if returnCount < test.minReturns || returnCount > test.maxReturns {
			t.Errorf("with %d free slots, %d of 100 lookups returned, expected %d to %d", test.slotCount, returnCount, test.minReturns, test.maxReturns)
		}
	}
}

func TestLastAttemptGoesToAnotherServerWithCapacity(t *testing.T) {
	f := newFixture(t, 2, DefaultSettings())
	f.servers[0].slotCount, f.servers[1].slotCount = 0, 0
	f.advanceTime(PlanInterval)
	for range 100 {
		f.checkTarget(RouteRequest{Kind: ViewerDisplaced, ViewerID: 1, ExcludedServer: f.servers[0].id, MayReturn: true, IsLastAttempt: true}, f.servers[1].id)
	}
}

func TestRestartedServerAdmitsItsFormerViewersFirst(t *testing.T) {
	f := newFixture(t, 1, DefaultSettings())
	f.policies = f.policies[:1]
	server := f.servers[0]
	beforeRestart := f.buildReport(server)
	beforeRestart.Load.ViewerCount, beforeRestart.Load.AdmittedCount = 10, 10
	f.policies[0].ApplyReport(f.now, beforeRestart)
	f.policies[0].RemoveServer(f.now, server.id)
	f.advanceTime(DisplacedPriorityDuration - PlanInterval)
	f.checkTarget(RouteRequest{}, "")
	f.checkTarget(RouteRequest{Kind: ViewerDisplaced, ViewerID: 1, ExcludedServer: server.id, MayReturn: true}, server.id)
	f.advanceTime(PlanInterval)
	f.checkTarget(RouteRequest{}, server.id)
}

func TestSpilledDisplacedViewerLeavesANearlyFullRegionThatTurnedItAway(t *testing.T) {
	f := newFixture(t, 2, DefaultSettings())
	f.addSummary("far", 100)
	f.servers[1].slotCount = 200 // Below overflowReserveShare.
	f.advanceTime(PlanInterval)
	request := RouteRequest{Kind: ViewerDisplaced, ViewerID: 1, Region: "near", ExcludedServer: f.servers[0].id}
	f.checkTarget(request, f.servers[1].id)
	f.servers[0].refusedCount++
	f.advanceTime(PlanInterval)
	f.checkTarget(request, "far-server")
	request.Region = "home"
	f.checkTarget(request, f.servers[1].id)
}

func TestCapacityForTheViewersOfASilentServerIsWithheld(t *testing.T) {
	for _, test := range []struct {
		freeSlotCount int
		isWithheld    bool
	}{{300, true}, {500, false}} {
		const silentViewerCount = 400 + displacedSlotCount
		f := newFixture(t, 2, DefaultSettings())
		f.servers[0].replica = &ReplicaReport{Stream: testStream, ViewerCount: silentViewerCount}
		f.servers[1].slotCount = test.freeSlotCount
		f.advanceTime(PlanInterval)
		f.servers[0].silent = true
		f.advanceTime(ReportTimeout + 3*PlanInterval)
		if isRefused := f.lookUp(RouteRequest{}).Target == ""; isRefused != test.isWithheld {
			t.Errorf("%+v: refusal of a new viewer = %t", test, isRefused)
		}
		f.checkTarget(RouteRequest{Kind: ViewerDisplaced, ViewerID: 1}, f.servers[1].id)
		f.advanceTime(DisplacedPriorityDuration)
		f.checkTarget(RouteRequest{}, f.servers[1].id)
	}
}

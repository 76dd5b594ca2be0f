package placement

import "testing"

func TestViewerOnTwoServersIsNoGrowth(t *testing.T) {
	f := newFixture(t, 20, DefaultSettings())
	f.joinViewers(1, 1)
	f.joinViewers(1, 2)
	var source, target *fakeServer
	for _, server := range f.servers {
		if server.replica != nil {
			source = server
		}
	}
	// The target of a move reports two viewers before the source reports their departure.
	target = f.findServerWithoutReplica()
	target.replica = &ReplicaReport{Stream: testStream, Source: source.id, ViewerCount: 2}
	f.advanceTime(PlanInterval)
	source.replica.ViewerCount -= 2
	f.advanceTime(PlanInterval)

	entry := f.findServerWithoutReplica()
	f.joinViewer(RouteRequest{EntryServer: entry.id, CanMove: true})
	if replica := entry.replica; replica == nil || !replica.Draining {
		t.Errorf("replica on %s = %+v, expected a draining one for an audience of 3", entry.id, replica)
	}
}

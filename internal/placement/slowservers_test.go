package placement

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// newFixtureWithOneReplica returns six servers, of which the second result has the only replica, with 50 viewers.
func newFixtureWithOneReplica(t *testing.T) (*fixture, *fakeServer) {
	f := newFixture(t, 6, DefaultSettings())
	f.joinViewers(50, 1)
	f.advanceTime(time.Minute)
	f.checkReplicaCount(1, 1)
	return f, f.servers[slices.IndexFunc(f.servers, func(server *fakeServer) bool { return server.replica != nil })]
}

func (f *fixture) setSlowness(slowness cluster.Slowness, servers ...*fakeServer) {
	for _, server := range servers {
		server.slowness = slowness
	}
	f.commands = nil
	f.advanceTime(PlanInterval)
}

func TestSlowServerGetsNoJoinsAndIsNoSourceWhileOthersHaveRoom(t *testing.T) {
	f, slow := newFixtureWithOneReplica(t)
	f.setSlowness(cluster.SlownessRecent, slow)
	if entries := f.policies[0].ListEntryServers(f.now, "home"); len(entries) != 5 ||
		slices.ContainsFunc(entries, func(entry EntryServer) bool { return entry.ID == slow.id }) {
		t.Errorf("entry servers = %v, expected all but %s", entries, slow.id)
	}
	for _, request := range []RouteRequest{{}, {EntryServer: slow.id, CanMove: true}, {Kind: ViewerDisplaced, ViewerID: 7}} {
		for range 20 {
			if !f.joinViewer(request) {
				t.Fatalf("%+v was refused", request)
			}
		}
	}
	f.advanceTime(time.Minute)
	if actual := slow.replica; actual != nil && (actual.ViewerCount > 50 || actual.SubscriberCount > 0) {
		t.Errorf("replica of the slow server = %+v, expected at most its 50 viewers and no subscriber", actual)
	}
}

func TestSlowServerTakesViewersBeforeAnotherRegion(t *testing.T) {
	f, slow := newFixtureWithOneReplica(t)
	f.addSummary("near", 1000)
	for _, server := range f.servers {
		if server != slow {
			server.slotCount = 0
		}
	}
	f.setSlowness(cluster.SlownessLasting, slow)
	f.advanceTime(time.Minute)
	f.checkTarget(RouteRequest{}, slow.id)
	if len(f.commands) > 0 {
		t.Errorf("commands = %+v, expected none while no prompt server has room", f.commands)
	}
}

func TestOnlyLastingSlownessOfFewServersMovesViewers(t *testing.T) {
	for _, test := range []struct {
		slowness            cluster.Slowness
		slowCount           int
		expectedViewerCount int
	}{
		{cluster.SlownessRecent, 1, 50}, {cluster.SlownessLasting, 1, 0}, {cluster.SlownessLasting, 2, 0},
		{cluster.SlownessLasting, 3, 50}, {cluster.SlownessLasting, 6, 50},
	} {
		f, first := newFixtureWithOneReplica(t)
		others := slices.DeleteFunc(slices.Clone(f.servers), func(server *fakeServer) bool { return server == first })
		f.setSlowness(test.slowness, append(others[:test.slowCount-1], first)...)
		f.advanceTime(time.Minute)
		f.checkReplicaCount(1, 1)
		slowViewerCount, viewerCount := 0, 0
		for id, replica := range f.listReplicas() {
			if viewerCount += replica.ViewerCount; f.findServer(id).slowness != cluster.SlownessNone {
				slowViewerCount += replica.ViewerCount
			}
		}
		// A move needs one hold and one drain.
		if expectedCommandCount := 2 * (50 - test.expectedViewerCount) / 50; slowViewerCount != test.expectedViewerCount ||
			viewerCount != 50 || len(f.commands) != expectedCommandCount {
			t.Errorf("%+v: %d of %d viewers are on slow servers, after the commands %+v", test, slowViewerCount, viewerCount, f.commands)
		}
	}
}

func TestSummaryCarriesSlownessToOtherRegions(t *testing.T) {
	f, slow := newFixtureWithOneReplica(t)
	f.setSlowness(cluster.SlownessRecent, slow)
	roster := f.policies[0].(*regionPolicy).topology.Load().roster
	member, _ := roster.GetMember("near-directory")
	neighbor := NewPolicy(member, DefaultSettings())
	neighbor.SetRoster(f.now, roster)
	neighbor.SetStream(f.now, cluster.StreamLocation{Stream: testStream, Owner: slow.id, BitrateBps: testBitrateBps, Live: true})
	neighbor.ApplySummary(f.now, f.policies[0].SummarizeRegion(f.now, f.random))
	target := neighbor.RouteViewer(f.now, f.random, RouteRequest{Stream: testStream, Region: "near"}).Target
	if entries := neighbor.ListEntryServers(f.now, "home"); len(entries) != 5 || target == slow.id || f.findServer(target) == nil {
		t.Errorf("entry servers = %v and target of a spill = %q, expected the servers other than %s", entries, target, slow.id)
	}
}

func TestSlowServerIsTheLastChoiceAsAStandby(t *testing.T) {
	for serverCount, isExpected := range map[int]bool{2: true, 3: false} {
		f := newFixture(t, serverCount, DefaultSettings())
		f.setSlowness(cluster.SlownessRecent, f.servers[1])
		audience := StandbyAudience{Server: f.servers[0].id, SlowServers: f.policies[0].GetSlowServers()}
		for group := range uint64(32) {
			standbys := audience.SelectStandbys(f.policies[0].(*regionPolicy).topology.Load().roster, "home", group, 1, 0)
			if (standbys[0].ID == f.servers[1].id) != isExpected {
				t.Fatalf("standby among %d servers = %s, while %s is slow", serverCount, standbys[0].ID, f.servers[1].id)
			}
		}
	}
}

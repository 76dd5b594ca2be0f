package placement

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// enterViewers lets count viewers join at random servers, and returns how many were redirected.
func (f *fixture) enterViewers(count int) (redirectedCount int) {
	for range count {
		entry := f.servers[f.random.IntN(len(f.servers))]
		if replica := entry.replica; replica != nil && !replica.Draining {
			replica.ViewerCount++
			replica.AdmittedCount++
		} else if !f.joinViewer(RouteRequest{EntryServer: entry.id}) {
			f.t.Fatalf("join at %s failed", entry.id)
		} else if entry.replica == nil || entry.replica.Draining {
			redirectedCount++
		}
	}
	return redirectedCount
}

// removeViewers lets each viewer leave with the given probability.
func (f *fixture) removeViewers(probability float64) {
	for _, server := range f.servers {
		if server.replica != nil {
			server.replica.ViewerCount -= f.drawBinomial(server.replica.ViewerCount, probability)
		}
	}
}

func (f *fixture) drawBinomial(trialCount int, probability float64) (count int) {
	for range trialCount {
		if f.random.Float64() < probability {
			count++
		}
	}
	return count
}

func TestRaidIsHostedWhereItArrives(t *testing.T) {
	for _, test := range []struct{ serverCount, viewersPerTick, tickCount int }{{86, 1100, 25}, {86, 95, 300}, {8, 9, 300}} {
		f := newFixture(t, test.serverCount, DefaultSettings())
		redirectedCount := 0
		for range test.tickCount {
			redirectedCount += f.enterViewers(test.viewersPerTick)
			f.advanceTime(PlanInterval)
		}
		if redirectedCount > test.serverCount {
			t.Errorf("%+v: %d viewers were redirected, expected at most one for each server", test, redirectedCount)
		}
		f.checkReplicaCount(test.serverCount, test.serverCount)
	}
}

func TestSteadyAudienceStaysPackedWhateverItsTurnover(t *testing.T) {
	const viewerCount = 300
	for _, watchTime := range []time.Duration{10 * time.Minute, 10 * time.Second} {
		f := newFixture(t, 60, DefaultSettings())
		f.joinViewers(viewerCount, 1)
		f.advanceTime(time.Minute)
		probability, peakCount := float64(PlanInterval)/float64(watchTime), 0
		for range 5 * time.Minute / PlanInterval {
			f.removeViewers(probability)
			f.enterViewers(f.drawBinomial(viewerCount, probability))
			f.advanceTime(PlanInterval)
			peakCount = max(peakCount, len(f.listReplicas()))
		}
		if peakCount > 5 {
			t.Errorf("with a mean watch time of %v, %d viewers had up to %d replicas, expected at most 5", watchTime, viewerCount, peakCount)
		}
	}
}

func TestSmallRaidIsPackedAfterItHasArrived(t *testing.T) {
	f := newFixture(t, 40, DefaultSettings())
	f.enterViewers(150)
	f.checkReplicaCount(30, 40)
	f.advanceTime(time.Minute)
	f.checkReplicaCount(2, 3)
}

func TestViewerOfASmallStreamIsServedAtItsEntryAndThenMoved(t *testing.T) {
	f := newFixture(t, 20, DefaultSettings())
	f.joinViewers(1, 1)
	for _, entry := range f.servers {
		if entry.replica != nil {
			continue
		}
		f.joinViewer(RouteRequest{EntryServer: entry.id, CanMove: true})
		if replica := entry.replica; replica == nil || replica.ViewerCount != 1 || replica.Draining || f.findServer(replica.Source) == nil {
			t.Fatalf("replica on %s = %+v, expected one with one viewer and a source in the region", entry.id, replica)
		}
		f.advanceTime(DefaultSettings().ShrinkDelay + holdDuration + time.Second)
		f.checkReplicaCount(1, 1)
		f.advanceTime(time.Minute)
	}
}

func TestSurplusReplicasOfSparseJoinsComeFromMoveCreditsAndArePacked(t *testing.T) {
	for moveCopyShare, expectedCount := range map[float64]int{0: 1, DefaultSettings().MoveCopyShare: 6} {
		settings := DefaultSettings()
		settings.MoveCopyShare = moveCopyShare
		f := newFixture(t, 6, settings)
		for index := range 8 {
			f.joinViewer(RouteRequest{EntryServer: f.servers[index%len(f.servers)].id, CanMove: true})
			f.advanceTime(800 * time.Millisecond)
		}
		f.checkReplicaCount(expectedCount, expectedCount)
		f.advanceTime(2 * settings.ShrinkDelay)
		f.checkReplicaCount(1, 1)
	}
}

func TestSlowlyGrowingAudienceLosesNoReplica(t *testing.T) {
	f := newFixture(t, 60, DefaultSettings())
	f.joinViewers(1, 1)
	peakCount := 0
	for _, entry := range f.servers {
		f.joinViewer(RouteRequest{EntryServer: entry.id, CanMove: true})
		f.advanceTime(time.Second)
		f.checkReplicaCount(peakCount, len(f.servers))
		peakCount = len(f.listReplicas())
	}
	f.checkReplicaCount(50, 60)
	f.advanceTime(2 * time.Minute)
	f.checkReplicaCount(1, 1)
}

func TestEntryServerWithoutMoveCreditsRedirects(t *testing.T) {
	f := newFixture(t, 20, DefaultSettings())
	f.joinViewers(1, 1)
	entry := f.findServerWithoutReplica()
	servedCount := 0
	for range 8 {
		if f.lookUp(RouteRequest{EntryServer: entry.id, CanMove: true}).Target == entry.id {
			servedCount++
		}
		f.advanceTime(holdDuration + time.Second) // A replica that nobody uses ends.
	}
	if servedCount != 1 {
		t.Fatalf("the entry server served %d of 8 viewers, expected 1", servedCount)
	}
	f.advanceTime(11 * time.Minute) // The server earns the replica's 8 credits.
	f.checkTarget(RouteRequest{EntryServer: entry.id, CanMove: true}, entry.id)
}

func TestRegionWithFewReplicasPerViewerServesJoinsAtTheirEntry(t *testing.T) {
	for name, test := range map[string]struct {
		spareReplicasPerViewer float64
		slotCount              int
		expectedServedCount    int
	}{
		"default":     {DefaultSettings().SpareReplicasPerViewer, 1500, 3},
		"no spare":    {0, 1500, 1},
		"nearly full": {DefaultSettings().SpareReplicasPerViewer, 1000, 1},
	} {
		t.Run(name, func(t *testing.T) {
			settings := DefaultSettings()
			settings.SpareReplicasPerViewer, settings.ViewersPerReplica = test.spareReplicasPerViewer, 1000
			f := newFixture(t, 4, settings)
			f.joinViewers(1, 1)
			for _, server := range f.servers {
				server.slotCount, server.otherViewerCount = test.slotCount-650, 650
			}
			f.advanceTime(time.Minute)
			entry, servedCount := f.findServerWithoutReplica(), 0
			for range 3 {
				if f.lookUp(RouteRequest{EntryServer: entry.id, CanMove: true}).Target == entry.id {
					servedCount++
				}
				f.advanceTime(holdDuration + time.Second) // A replica that nobody uses ends.
			}
			if servedCount != test.expectedServedCount {
				t.Fatalf("the entry server served %d of 3 viewers, expected %d", servedCount, test.expectedServedCount)
			}
		})
	}
}

func TestSurgeRefundsTheMoveCreditsOfItsFirstViewers(t *testing.T) {
	f := newFixture(t, 20, DefaultSettings())
	f.joinViewers(1, 1)
	entry := f.findServerWithoutReplica()
	f.joinViewer(RouteRequest{EntryServer: entry.id, CanMove: true})
	f.enterViewers(100)
	f.advanceTime(time.Second)
	f.removeViewers(1)
	f.advanceTime(time.Minute) // Without a refund, the server would need over ten minutes.
	f.joinViewers(1, 1)
	if entry.replica != nil {
		t.Fatalf("replica on %s = %+v, expected none", entry.id, entry.replica)
	}
	f.checkTarget(RouteRequest{EntryServer: entry.id, CanMove: true}, entry.id)
}

func (f *fixture) findServerWithoutReplica() *fakeServer {
	return f.servers[slices.IndexFunc(f.servers, func(server *fakeServer) bool { return server.replica == nil })]
}

func TestReplicaThatRestartsBeforeItsEndIsReportedHasASourceInTheRegion(t *testing.T) {
	f := newFixture(t, 20, DefaultSettings())
	f.joinViewers(1, 1)
	entry := f.findServerWithoutReplica()
	f.joinViewer(RouteRequest{EntryServer: entry.id, CanMove: true})
	entry.replica.Draining = true
	for _, policy := range f.policies {
		policy.ApplyReport(f.now, f.buildReport(entry))
	}
	request := RouteRequest{EntryServer: entry.id, Kind: ViewerDisplaced, ViewerID: 1}
	if sources := f.lookUp(request).Commands[0].Sources; len(sources) == 0 || f.findServer(sources[0]) == nil {
		t.Fatalf("sources = %q, expected a server of the region first", sources)
	}
}

func TestEntryLookupsWithoutViewersLeaveNoReplica(t *testing.T) {
	f := newFixture(t, 40, DefaultSettings())
	for _, server := range f.servers {
		f.lookUp(RouteRequest{EntryServer: server.id})
	}
	f.advanceTime(holdDuration + 2*time.Second)
	f.checkReplicaCount(0, 0)
}

func TestViewerThatEntersOutsideItsRegionIsNotSentBack(t *testing.T) {
	f := newFixture(t, 1, DefaultSettings())
	f.addSummary("near", 1000)
	f.advanceTime(PlanInterval)
	f.checkTarget(RouteRequest{Region: "near", EntryServer: f.servers[0].id}, f.servers[0].id)
	f.addSummary("far", 1000)
	f.advanceTime(PlanInterval)
	f.checkTarget(RouteRequest{Region: "near", ExcludedServer: f.servers[0].id}, "far-server")
}

func TestEntryServerHostsRatherThanSpillForLackOfReports(t *testing.T) {
	f := newFixture(t, 2, DefaultSettings())
	f.addSummary("near", 1000)
	f.setSilence(true)
	f.closeSilentSessions()
	f.advanceTime(time.Second)
	for _, entry := range []cluster.NodeID{f.servers[0].id, "far-server"} {
		f.checkTarget(RouteRequest{EntryServer: entry}, entry)
	}
}

func TestStandbyServerHostsAResumeUntilTheStreamIsPacked(t *testing.T) {
	f := newFixture(t, 8, DefaultSettings())
	f.joinViewers(1, 1)
	for index, standby := range f.servers {
		f.joinViewer(RouteRequest{Kind: ViewerDisplaced, ViewerID: uint64(index + 1), EntryServer: standby.id, ExcludedServer: "lost"})
		f.advanceTime(time.Second)
	}
	f.checkReplicaCount(8, 8)
	f.advanceTime(time.Minute)
	f.checkReplicaCount(1, 1)
}

func TestSpilledViewerReturnsOnlyToAmpleRoom(t *testing.T) {
	f := newFixture(t, 2, DefaultSettings())
	f.joinViewers(1, 1)
	request := RouteRequest{Region: "near", Kind: ViewerMoving, ViewerID: 1, ExcludedServer: f.servers[0].id, IsReturning: true}
	f.checkTarget(request, "")
	f.addSummary("near", 300)
	f.advanceTime(PlanInterval)
	f.checkTarget(request, "")
	f.addSummary("near", 500)
	f.advanceTime(PlanInterval)
	f.checkTarget(request, "near-server")
}

// BenchmarkRouteEntryLookup measures the redirect of a small stream's viewer in the largest region.
func BenchmarkRouteEntryLookup(b *testing.B) {
	settings := DefaultSettings()
	settings.SurgeViewersPerServer = 1e9
	f := newFixture(b, 156, settings)
	f.joinViewers(10, 1)
	for index := 0; b.Loop(); index++ {
		f.policies[0].RouteViewer(f.now, f.random, RouteRequest{Stream: testStream, Region: "home", EntryServer: f.servers[index%len(f.servers)].id})
	}
}

package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

func TestNodesAgreeOnFirstReplicaAndPrefetchFromNearerOrigin(t *testing.T) {
	f := newFixture(t, 20, DefaultSettings())
	for _, policy := range f.policies {
		decision := policy.RouteViewer(f.now, f.random, RouteRequest{Stream: testStream})
		if len(decision.Commands) != 1 || decision.Commands[0].Server != decision.Target ||
			!slices.Equal(decision.Commands[0].Sources, []cluster.NodeID{"near-server", "far-server"}) {
			t.Fatalf("decision = %+v, expected one hold on the target with the nearer origin first", decision)
		}
		f.executeCommands(decision.Commands)
	}
	f.checkReplicaCount(1, 1)
}

func TestRaidSpreadsBeforeTheFirstReport(t *testing.T) {
	f := newFixture(t, 150, DefaultSettings())
	f.joinViewers(1, 3000)
	for server, replica := range f.listReplicas() {
		if replica.ViewerCount > 200 {
			t.Errorf("%s has %d of 3000 viewers, expected at most 200", server, replica.ViewerCount)
		}
	}
}

func TestRaidFillsUnequalServersWithoutRefusal(t *testing.T) {
	f := newFixture(t, 30, DefaultSettings())
	slotCount := 0
	for index, server := range f.servers {
		server.slotCount = 300 + 100*index
		slotCount += server.slotCount
	}
	f.advanceTime(PlanInterval)
	if failedCount := f.joinViewers(50, slotCount*95/100/50); failedCount > 0 {
		t.Errorf("%d joins failed at 95%% of the capacity, expected 0", failedCount)
	}
}

func TestUnfollowedLookupsLeaveNoReplicaAndNoLoad(t *testing.T) {
	f := newFixture(t, 8, DefaultSettings())
	f.addSummary("near", 1000)
	for tick := range 30 {
		for range 4000 {
			if target := f.lookUp(RouteRequest{}).Target; f.findServer(target) == nil {
				t.Fatalf("target in tick %d = %q, expected a server of the region", tick, target)
			}
		}
		f.advanceTime(PlanInterval)
	}
	f.checkReplicaCount(0, 0)
}

func TestUnfollowedLookupsOfManyStreamsStartFewReplicas(t *testing.T) {
	f := newFixture(t, 8, DefaultSettings())
	commandCount := 0
	for index := range 5000 {
		stream := fmt.Sprint("stream-", index)
		f.policies[0].SetStream(f.now, cluster.StreamLocation{Stream: stream, Owner: "far-server", BitrateBps: testBitrateBps, Live: true})
		decision := f.policies[0].RouteViewer(f.now, f.random, RouteRequest{Stream: stream})
		if f.findServer(decision.Target) == nil {
			t.Fatalf("target for %s = %q, expected a server of the region", stream, decision.Target)
		}
		commandCount += len(decision.Commands)
	}
	if commandCount > 50 {
		t.Errorf("5000 unfollowed lookups started %d replicas, expected at most 50", commandCount)
	}
}

func TestDisplacedViewersFillOneRegionAfterAnother(t *testing.T) {
	f := newFixture(t, 1, DefaultSettings())
	f.servers[0].silent = true
	f.addSummary("near", 900)
	f.addSummary("far", 3000)
	f.advanceTime(time.Second)
	counts := make(map[cluster.NodeID]int)
	for viewerID := range uint64(3000) {
		counts[f.lookUp(RouteRequest{Kind: ViewerDisplaced, ViewerID: viewerID + 1}).Target]++
	}
	if counts["near-server"] != 900 || counts["far-server"] != 2100 {
		t.Errorf("targets = %v, expected 900 in the near region and the rest in the far one", counts)
	}
}

func TestLargeStreamSpillsBeforeTheLastSlots(t *testing.T) {
	settings := DefaultSettings()
	settings.SmallStreamReserve = 0.01
	f := newFixture(t, 1, settings)
	f.addSummary("near", 4000)
	f.joinViewers(100, 20)
	if freeCount := f.servers[0].slotCount - f.servers[0].replica.ViewerCount; freeCount < 20 || freeCount > 40 {
		t.Errorf("%d slots are left to small streams, expected 20 to 40", freeCount)
	}
	f.summaries = nil
	f.joinViewers(50, 20)
	if actual := f.servers[0].replica.ViewerCount; actual != f.servers[0].slotCount {
		t.Errorf("viewer count without another region = %d, expected all %d slots", actual, f.servers[0].slotCount)
	}
}

func TestSlotCreditsNeverOverbookAndAreSpentByUnfollowedLookups(t *testing.T) {
	settings := DefaultSettings()
	settings.SlotCredits = true
	f := newFixture(t, 1, settings)
	redirectCount := 0
	for range 5000 {
		if f.lookUp(RouteRequest{}).Target != "" {
			redirectCount++
		}
	}
	if expected := f.servers[0].slotCount; redirectCount != expected {
		t.Errorf("redirect count = %d, expected the %d free slots", redirectCount, expected)
	}
}

func TestNearbyReplicaServesOnlyTheFirstViewers(t *testing.T) {
	settings := DefaultSettings()
	settings.NearbyReplicaRoundTrip = 20 * time.Millisecond
	f := newFixture(t, 1, settings)
	f.policies = f.policies[:1]
	f.addSummary("near", 1000)
	f.addSummary("far", 1000)
	f.advanceTime(PlanInterval)
	for range maxNearbyRedirects {
		f.checkTarget(RouteRequest{}, "near-server")
	}
	f.checkTarget(RouteRequest{}, f.servers[0].id)
	f.checkTarget(RouteRequest{Kind: ViewerMoving, IsReturning: true, Region: "near"}, "")
}

func TestSilentServerGetsNoViewers(t *testing.T) {
	f := newFixture(t, 2, DefaultSettings())
	f.joinViewers(5, 100)
	f.servers[0].silent = true
	f.advanceTime(ReportTimeout + PlanInterval)
	for range 100 {
		f.checkTarget(RouteRequest{}, f.servers[1].id)
	}
}

func TestSilentServerIsReplacedBeforeItsViewersArrive(t *testing.T) {
	f := newFixture(t, 5, DefaultSettings())
	f.joinViewers(1, 1)
	silent := f.findServer(f.commands[0].Server)
	silent.silent, f.commands = true, nil
	f.advanceTime(ReportTimeout + 2*PlanInterval)
	if len(f.commands) != 1 || f.commands[0].Kind != CommandHold || f.commands[0].Sources[0] != "near-server" {
		t.Fatalf("commands = %+v, expected one hold with the nearer origin as its source", f.commands)
	}
	for viewerID := range uint64(20) {
		f.checkTarget(RouteRequest{Kind: ViewerDisplaced, ViewerID: viewerID + 1, ExcludedServer: silent.id}, f.commands[0].Server)
	}

	// Intermittent reports cause no further copies, even after the replacement has ended.
	silent.silent = false
	f.advanceTime(holdDuration + time.Second)
	silent.silent, f.commands = true, nil
	if f.advanceTime(3 * time.Second); len(f.commands) > 0 {
		t.Errorf("commands after a second silence = %+v, expected none within %v", f.commands, replacementInterval)
	}
}

func TestServerWithLateReportsGetsLongerTimeoutForAWhile(t *testing.T) {
	f := newFixture(t, 1, DefaultSettings())
	expectTargetAfterSilence := func(expected cluster.NodeID) {
		t.Helper()
		f.servers[0].silent = true
		f.advanceTime(time.Second)
		f.checkTarget(RouteRequest{Forwarded: true}, expected)
		f.servers[0].silent = false
		f.advanceTime(PlanInterval)
	}
	expectTargetAfterSilence("")
	expectTargetAfterSilence(f.servers[0].id)
	f.advanceTime(5 * time.Second)
	expectTargetAfterSilence("")
}

func TestOriginThatStoppedReportingIsTheLastSource(t *testing.T) {
	f := newFixture(t, 2, DefaultSettings())
	f.policies[0].SetStream(f.now, cluster.StreamLocation{Stream: testStream, Owner: f.servers[0].id, Backup: "far-server", Live: true})
	f.servers[0].silent = true
	f.advanceTime(time.Second)
	if sources := f.policies[0].ChooseSources(f.now, f.random, testStream, f.servers[1].id); sources[0] != "far-server" {
		t.Errorf("sources = %v, expected the backup first", sources)
	}
}

func TestServerWithoutFreshnessProofsGetsNoNewReplica(t *testing.T) {
	f := newFixture(t, 2, DefaultSettings())
	policy := f.policies[0]
	entryServer := policy.RouteViewer(f.now, f.random, RouteRequest{Stream: testStream}).Target
	addStream := func(name string) string {
		policy.SetStream(f.now, cluster.StreamLocation{Stream: name, Owner: "near-server", BitrateBps: testBitrateBps, Live: true})
		return name
	}
	for _, server := range f.servers {
		report := f.buildReport(server)
		for index := range minDegradedReplicas {
			report.Replicas = append(report.Replicas, ReplicaReport{Stream: addStream(fmt.Sprint(server.id, index)), Current: server.id != entryServer})
		}
		policy.ApplyReport(f.now, report)
	}
	policy.PlanReplicas(f.now, f.random)
	if actual := policy.RouteViewer(f.now, f.random, RouteRequest{Stream: addStream("new")}).Target; actual == entryServer || actual == "" {
		t.Errorf("target = %q, expected the server other than %q", actual, entryServer)
	}
}

func TestReplayedTokenReachesOneServerOtherThanItsOwn(t *testing.T) {
	f := newFixture(t, 10, DefaultSettings())
	f.joinViewers(20, 25)
	f.advanceTime(5 * time.Second)
	for excluded := range f.listReplicas() {
		request := RouteRequest{Kind: ViewerDisplaced, ViewerID: 7, ExcludedServer: excluded}
		expected := f.lookUp(request).Target
		if expected == excluded || expected == "" {
			t.Fatalf("target = %q for a viewer that leaves %q", expected, excluded)
		}
		for range 2000 {
			f.checkTarget(request, expected)
		}
	}
}

func TestFullRegionSpillsToNearestRegionAndThenRefuses(t *testing.T) {
	f := newFixture(t, 2, DefaultSettings())
	f.servers[0].slotCount, f.servers[1].slotCount = 0, 0
	f.addSummary("near", 1)
	f.addSummary("far", 1)
	f.policies = f.policies[:1]
	f.advanceTime(PlanInterval)
	f.checkTarget(RouteRequest{}, "near-server")
	f.checkTarget(RouteRequest{}, "far-server")
	hints := make(map[time.Duration]bool)
	for range 20 {
		decision := f.lookUp(RouteRequest{})
		if decision.Target != "" || decision.RetryAfter < minRetryAfter {
			t.Fatalf("decision = %+v, expected a refusal with a hint", decision)
		}
		hints[decision.RetryAfter] = true
	}
	if len(hints) < 10 {
		t.Errorf("20 refusals have %d distinct hints, expected jitter", len(hints))
	}
	f.checkTarget(RouteRequest{Kind: ViewerDisplaced, ViewerID: 1}, f.servers[0].id, f.servers[1].id)
}

func TestViewerOfAnotherRegionIsForwardedOnce(t *testing.T) {
	f := newFixture(t, 1, DefaultSettings())
	f.checkTarget(RouteRequest{Region: "far"}, f.servers[0].id) // No summary has arrived yet.
	f.addSummary("far", 1000)
	f.advanceTime(PlanInterval)
	f.checkTarget(RouteRequest{Region: "far"}, "far-directory")
	f.checkTarget(RouteRequest{Region: "far", Forwarded: true}, "far-server")
}

func TestCutOffRegionSendsViewersToOtherRegions(t *testing.T) {
	for name, cutOff := range map[string]func(*fakeServer){
		"stale replicas": func(server *fakeServer) { server.stale = true },
		"no reports":     func(server *fakeServer) { server.silent = true },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, DefaultSettings())
			f.joinViewers(1, 10)
			cutOff(f.servers[0])
			f.advanceTime(time.Second)
			f.checkTarget(RouteRequest{}, "near-directory", "far-directory")
			f.checkTarget(RouteRequest{Forwarded: true}, f.servers[0].id, "")
			if summary := f.policies[0].SummarizeRegion(f.now, f.random); len(summary.Servers) > 0 {
				t.Errorf("summary = %+v, expected no capacity", summary)
			}
			f.addSummary("near", 1000)
			f.advanceTime(PlanInterval)
			f.checkTarget(RouteRequest{}, "near-server")
		})
	}
}

func TestLookupsRunConcurrentlyWithReports(t *testing.T) {
	f := newFixture(t, 20, DefaultSettings())
	startTime := f.now
	var lookups sync.WaitGroup
	for seed := range uint64(4) {
		lookups.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 2000 {
				if f.policies[0].RouteViewer(startTime, random, RouteRequest{Stream: testStream}).Target == "" {
					t.Error("lookup was refused in an empty region")
					return
				}
				f.policies[0].ChooseSources(startTime, random, testStream, "server-003")
			}
		})
	}
	f.joinViewers(10, 100)
	lookups.Wait()
}

func TestLookupOfHotStreamDoesNotAllocate(t *testing.T) {
	f := newFixture(t, 20, DefaultSettings())
	f.joinViewers(10, 500)
	request := RouteRequest{Stream: testStream, Region: "home"}
	if actual := testing.AllocsPerRun(100, func() { f.policies[0].RouteViewer(f.now, f.random, request) }); actual > 0 {
		t.Errorf("allocations per lookup = %v, expected 0", actual)
	}
}

func BenchmarkRouteViewer(b *testing.B) {
	f := newFixture(b, 156, DefaultSettings())
	f.joinViewers(10, 2000)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		random := rand.New(rand.NewPCG(rand.Uint64(), 0))
		for iterations.Next() {
			f.policies[0].RouteViewer(f.now, random, RouteRequest{Stream: testStream, Region: "home"})
		}
	})
}

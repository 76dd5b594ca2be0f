package placement

import (
	"strings"
	"testing"
	"time"
)

func TestReplicaCountNeverFallsWhileDemandRises(t *testing.T) {
	f := newFixture(t, 60, DefaultSettings())
	f.joinViewers(2, 500) // The forecast of this burst overshoots.
	for range 300 {
		previousCount := len(f.listReplicas())
		f.joinViewers(1, 4)
		f.checkReplicaCount(previousCount, len(f.servers))
	}
}

func TestReplicasShrinkWithoutRegrowthAfterAudienceLeaves(t *testing.T) {
	f := newFixture(t, 150, DefaultSettings())
	f.joinViewers(25, 800)
	f.checkReplicaCount(150, 150)
	countViewers := func() (viewerCount int) {
		for _, replica := range f.listReplicas() {
			viewerCount += replica.ViewerCount
		}
		return viewerCount
	}
	for _, replica := range f.listReplicas() {
		replica.ViewerCount /= 10
	}
	expectedViewers := countViewers()
	for range 45 {
		previousCount := len(f.listReplicas())
		f.advanceTime(time.Second)
		f.checkReplicaCount(expectedViewers/100, previousCount)
	}
	f.checkReplicaCount(expectedViewers/100, expectedViewers*3/2/100)
	if actual := countViewers(); actual != expectedViewers {
		t.Errorf("viewer count after the shrink = %d, expected %d", actual, expectedViewers)
	}
}

func checkSourceTree(f *fixture, maxFanOut int) {
	f.t.Helper()
	rootCount := 0
	for server, replica := range f.listReplicas() {
		if replica.Depth > DefaultSettings().MaxDepth || replica.SubscriberCount > maxFanOut {
			f.t.Errorf("%s has depth %d and %d subscribers", server, replica.Depth, replica.SubscriberCount)
		}
		if f.findServer(replica.Source) == nil {
			rootCount++
		}
	}
	if rootCount != 1 {
		f.t.Errorf("%d replicas pull from another region, expected 1", rootCount)
	}
}

func TestRaidOnColdStreamBuildsOneBoundedTree(t *testing.T) {
	f := newFixture(t, 150, DefaultSettings())
	f.joinViewers(10, 3000)
	checkSourceTree(f, 2*DefaultSettings().MaxFanOut)
}

func TestPlannerRepairsTreeAfterFailovers(t *testing.T) {
	f := newFixture(t, 12, DefaultSettings())
	f.joinViewers(10, 200)
	for index, server := range f.servers { // Two chains of six.
		server.replica.Source = "far-server"
		if index%6 > 0 {
			server.replica.Source = f.servers[index-1].id
		}
	}
	f.advanceTime(10 * time.Second)
	checkSourceTree(f, DefaultSettings().MaxFanOut)
}

func TestSourcesExcludeDescendants(t *testing.T) {
	f := newFixture(t, 12, DefaultSettings())
	f.joinViewers(10, 200)
	for _, server := range f.servers {
		server.replica.Source = f.policies[0].ChooseSources(f.now, f.random, testStream, server.id)[0]
		f.updateTree()
	}
}

func TestIdleStreamsCostNoPlanningAndRemovedStreamsNoMemory(t *testing.T) {
	f := newFixture(t, 4, DefaultSettings())
	f.joinViewers(1, 5)
	policy := f.policies[0].(*regionPolicy)
	for range 20 {
		policy.PlanReplicas(f.now, f.random)
	}
	if actual := len(policy.activeStreams); actual != 0 {
		t.Errorf("%d streams are active without any change, expected 0", actual)
	}
	policy.RemoveStream(f.now, testStream)
	for _, server := range f.servers {
		policy.ApplyReport(f.now, &ServerReport{Server: server.id, Complete: true})
	}
	policy.PlanReplicas(f.now.Add(time.Minute), f.random)
	if policy.findStream(testStream) != nil {
		t.Error("the state of a removed stream remains")
	}
}

func TestValidateNamesTheSetting(t *testing.T) {
	settings := DefaultSettings()
	if err := settings.ValidateValues(); err != nil {
		t.Fatal(err)
	}
	settings.RedirectsPerReplica = 0
	if err := settings.ValidateValues(); err == nil || !strings.Contains(err.Error(), "RedirectsPerReplica") {
		t.Errorf("error = %v, expected one that names RedirectsPerReplica", err)
	}
}

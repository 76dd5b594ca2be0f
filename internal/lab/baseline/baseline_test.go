package baseline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

const (
	testCapacityBps = 1000
	testStream      = "stream"
)

// testRegion is one directory node with ten servers that have room for 1000 viewers each.
type testRegion struct {
	policy placement.Policy
	now    time.Time
	random *rand.Rand
}

func getServerID(index int) cluster.NodeID { return cluster.NodeID(fmt.Sprint("server-", index)) }

// newTestRegion gives server i viewerCounts[i] viewers, and the stream to the servers of holderIndexes.
func newTestRegion(t *testing.T, flags Flags, viewerCounts []int, holderIndexes ...int) *testRegion {
	t.Helper()
	selection, err := flags.ResolvePolicy()
	if err != nil {
		t.Fatal(err)
	}
	members := []cluster.Member{
		{ID: "directory", Role: cluster.RoleDirectory, Region: "near"},
		{ID: "remote", Role: cluster.RoleServer, Region: "far", Coordinates: cluster.Coordinates{Latitude: 60}},
	}
	for index := range viewerCounts {
		members = append(members, cluster.Member{ID: getServerID(index), Role: cluster.RoleServer, Region: "near", CapacityBps: testCapacityBps})
	}
	r := &testRegion{policy: selection.Factory(members[0]), now: time.Unix(1000, 0), random: rand.New(rand.NewPCG(1, 1))}
	r.policy.SetRoster(r.now, cluster.NewRoster(members))
	r.policy.SetStream(r.now, cluster.StreamLocation{Stream: testStream, Owner: "remote", BitrateBps: 1, Live: true})
	for index, count := range viewerCounts {
		report := &placement.ServerReport{Server: getServerID(index), Complete: true, Load: placement.ServerLoad{
			ViewerCount: count, ViewerBps: int64(count), NewViewerFreeBps: int64(testCapacityBps - count),
		}}
		if slices.Contains(holderIndexes, index) {
			report.Replicas = []placement.ReplicaReport{{Stream: testStream, Current: true, Depth: 1}}
		}
		r.policy.ApplyReport(r.now, report)
	}
	return r
}

func (r *testRegion) routeViewers(count int) map[cluster.NodeID]int {
	counts := make(map[cluster.NodeID]int)
	for range count {
		counts[r.policy.RouteViewer(r.now, r.random, placement.RouteRequest{Stream: testStream, Region: "near"}).Target]++
	}
	return counts
}

func TestScorePrefersAHolderUntilPendingLoadCancelsTheBonus(t *testing.T) {
	flags := Flags{Policy: "score", PolicySetting: map[string]string{"holder_bonus": "50", "max_load": "1"}}
	region := newTestRegion(t, flags, []int{500, 500}, 1)
	if counts := region.routeViewers(48); counts[getServerID(1)] != 48 {
		t.Errorf("first 48 viewers = %v, expected all on the holder", counts)
	}
	if counts := region.routeViewers(102); counts[getServerID(0)] < 48 || counts[getServerID(0)] > 52 {
		t.Errorf("next 102 viewers = %v, expected an even split", counts)
	}
}

func TestBoundedLoadFillsServersToTheBoundInRingOrder(t *testing.T) {
	flags := Flags{Policy: "bounded-load", PolicySetting: map[string]string{"balance_factor": "150"}}
	counts := newTestRegion(t, flags, slices.Repeat([]int{100}, 10)).routeViewers(100)
	for server, count := range counts {
		if count > 66 || len(counts) != 2 {
			t.Errorf("%s received %d of %v, expected two servers and at most 1.5 times the mean of 110, less 100", server, count, counts)
		}
	}
}

func TestDispersionUsesThatManyAvailableServers(t *testing.T) {
	for dispersion, expected := range map[string]int{"1": 1, "3": 3, "0": 9} {
		flags := Flags{Policy: "dispersion", PolicySetting: map[string]string{"dispersion": dispersion}}
		counts := newTestRegion(t, flags, append(slices.Repeat([]int{100}, 9), 990)).routeViewers(300)
		if len(counts) != expected || counts[getServerID(9)] > 0 {
			t.Errorf("dispersion %s gave %v, expected %d servers and not the full one", dispersion, counts, expected)
		}
	}
}

func TestHolderFirstFollowsItsTiers(t *testing.T) {
	flags := Flags{Policy: "holder-first", PolicySetting: map[string]string{"low_load": "0.5"}}
	for _, testCase := range []struct {
		viewerCounts    []int
		expectedIndexes []int
	}{
		{[]int{400, 100, 400, 100, 400}, []int{0, 2, 4}}, // Lightly loaded holders.
		{[]int{600, 100, 600, 100, 600}, []int{1, 3}},    // Any lightly loaded server.
		{[]int{900, 600, 900, 600, 900}, []int{0, 2, 4}}, // Overloaded holders outrank the others.
	} {
		counts := newTestRegion(t, flags, testCase.viewerCounts, 0, 2, 4).routeViewers(100)
		isUnused := func(index int) bool { return counts[getServerID(index)] == 0 }
		if len(counts) != len(testCase.expectedIndexes) || slices.ContainsFunc(testCase.expectedIndexes, isUnused) {
			t.Errorf("loads %v gave %v, expected servers %v", testCase.viewerCounts, counts, testCase.expectedIndexes)
		}
	}
}

func TestFullRegionRefusesUntilAnotherOffersRoom(t *testing.T) {
	for _, name := range []string{"score", "bounded-load", "dispersion"} {
		region := newTestRegion(t, Flags{Policy: name}, []int{1000, 1000})
		if decision := region.policy.RouteViewer(region.now, region.random, placement.RouteRequest{Stream: testStream, Region: "near"}); decision.Target != "" || decision.RetryAfter <= 0 {
			t.Errorf("%s decided %+v, expected a refusal with a hint", name, decision)
		}
		region.policy.ApplySummary(region.now, placement.RegionSummary{Region: "far", Servers: []cluster.NodeID{"remote"}})
		if counts := region.routeViewers(1); counts["remote"] != 1 {
			t.Errorf("%s routed to %v, expected the remote server", name, counts)
		}
	}
}

func TestResolveAppliesAndValidatesSettings(t *testing.T) {
	selection, err := Flags{Policy: ProductPolicy, PolicySetting: map[string]string{"viewers_per_replica": "250"}}.ResolvePolicy()
	if run := selection.NewRun("sim"); err != nil || run.ViewersPerReplica != 250 || !run.Scheduler {
		t.Errorf("run = %+v with error %v, expected 250 viewers per replica and the scheduler", run, err)
	}
	for expected, flags := range map[string]Flags{
		"unknown policy":  {Policy: "random"},
		"unknown setting": {Policy: "score", PolicySetting: map[string]string{"bonus": "1"}},
		"holder_bonus":    {Policy: "score", PolicySetting: map[string]string{"holder_bonus": "many"}},
		"poll_interval":   {Policy: "score", PolicySetting: map[string]string{"poll_interval": "0s"}},
		"balance_factor":  {Policy: "bounded-load", PolicySetting: map[string]string{"balance_factor": "100"}},
	} {
		if _, err := flags.ResolvePolicy(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %+v = %v, expected it to contain %q", flags, err, expected)
		}
	}
}

package workload

import (
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const minimalFile = `name: test
duration: 60s
fleet: {regions: 3, servers: 6, server_capacity_mbps: 1000}
background: {streams: 10, viewers: 100, zipf_exponent: 1}
`

func loadScenario(t *testing.T, name string, scale float64) *Scenario {
	t.Helper()
	scenario, err := LoadScenario("../../../workloads/"+name+".yaml", scale, nil)
	if err != nil {
		t.Fatal(err)
	}
	return scenario
}

func assertNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance) {
		t.Errorf("%s = %v, expected %v within %v", name, actual, expected, tolerance)
	}
}

func TestEveryShippedWorkloadLoads(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.yaml")
	nestedPaths, _ := filepath.Glob("../../../workloads/*/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no workload files found")
	}
	for _, path := range append(paths, nestedPaths...) {
		if _, err := LoadScenario(path, 0.02, nil); err != nil {
			t.Error(err)
		}
	}
}

func TestParseErrorsNameTheKey(t *testing.T) {
	for _, testCase := range []struct{ text, expected string }{
		{"", "empty"},
		{minimalFile + "---\nname: second", "more than one"},
		{minimalFile + "colour: red", `unknown key "colour"`},
		{minimalFile + "name: again", `duplicate key "name"`},
		{strings.Replace(minimalFile, "60s", "60", 1), `"duration"`},
		{strings.Replace(minimalFile, "servers: 6", "servers: 6.5", 1), `"fleet.servers"`},
		{strings.Replace(minimalFile, "regions: 3", "regions: 15", 1), `"fleet.regions"`},
		{strings.Replace(minimalFile, "exponent: 1", "exponent: .nan", 1), `"background.zipf_exponent"`},
		{strings.Replace(minimalFile, "streams: 10", "streams: 10, viewer_weights: [1, 2]", 1), `"background.viewer_weights"`},
		{minimalFile + "events: [{at: 1s, type: flood}]", `"events[0].type"`},
		{minimalFile + "events: [{at: 1s, type: raid, to: {rank: 1}, over: 1s}]", `"events[0].viewers" is required`},
		{minimalFile + "events: [{at: 1s, type: leave, stream: {rank: 11}, share: 1}]", `"events[0].stream.rank"`},
		{minimalFile + "events: [{at: 1s, type: leave, stream: {rank: 1}, share: 1, gap: 1s}]", `"events[0].gap" does not apply`},
		{minimalFile + "events: [{at: 9s, type: raid, to: {rank: 1}, viewers: 9, over: 1s, notice: 1s}]", `"events[0].from" is required`},
		{minimalFile + "events: [{at: 1s, type: cpu_limit, share: 0, for: 1s}]", `"events[0].share" is 0`},
		{minimalFile + "events: [{at: 1s, type: cpu_limit, share: 0.5}]", `"events[0].for" is required`},
		{minimalFile + "events: [{at: 61s, type: kill, target: {region: 0}}]", `"events[0].at"`},
		{minimalFile + "events: [{at: 1s, type: kill, target: {role: ingest_owner}}]", `"events[0].target.of"`},
		{minimalFile + "events: [{at: 1s, type: link_delay, regions: [0, 3], rtt: 1s, for: 1s}]", `"events[0].regions"`},
	} {
		if _, err := ParseFile([]byte(testCase.text)); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("ParseFile(%q) error = %v, expected it to contain %s", testCase.text, err, testCase.expected)
		}
	}
}

func TestScaleMergesRegionsAndKeepsTheSmallStreamShare(t *testing.T) {
	for scale, expectedRegionCount := range map[float64]int{0.02: 3, 0.1: 9, 1: 14} {
		scenario := loadScenario(t, "raid", scale)
		if len(scenario.Regions) != expectedRegionCount {
			t.Errorf("regions at scale %v = %+v, expected %d", scale, scenario.Regions, expectedRegionCount)
		}
		assertNear(t, "server count", float64(scenario.Scaling.ServerCount), 1200*scale, 0.01)
		assertNear(t, "small stream share", scenario.Scaling.SmallStreamShare, scenario.Scaling.FullScaleSmallStreamShare, 0.01)
		assertNear(t, "largest stream", float64(scenario.Streams[0].ViewerCount), 150000*scale, 0.01)
		assertNear(t, "selected stream", float64(scenario.Streams[scenario.FindRaidStream()].ViewerCount), 2000*scale, 50*scale)
	}
}

func TestViewersFollowTheWorkload(t *testing.T) {
	scenario := loadScenario(t, "raid", 0.1)
	var originCounts [3]float64
	var silentCount float64
	regionCounts := make([]float64, len(scenario.Regions))
	for viewer := range scenario.GenerateViewers() {
		originCounts[viewer.Origin]++
		if viewer.Origin == OriginInitial {
			regionCounts[viewer.Region]++
		}
		if viewer.Silent {
			silentCount++
		}
		if stream := scenario.Streams[viewer.Stream]; viewer.JoinAt < stream.StartAt || viewer.JoinAt > stream.EndAt || viewer.LeaveAt < viewer.JoinAt {
			t.Fatalf("viewer %+v joins outside broadcast %+v", viewer, stream)
		}
	}
	assertNear(t, "initial viewers", originCounts[OriginInitial], 260000, 0)
	assertNear(t, "raid viewers", originCounts[OriginRaid], 39800, 0)
	assertNear(t, "churn arrivals", originCounts[OriginChurn], 260000*170*(1./600+1./7200), 1000)
	assertNear(t, "silent leavers", silentCount, 32000, 100)
	for index, region := range scenario.Regions {
		assertNear(t, "viewer share of "+region.Name, regionCounts[index]/260000, region.ViewerShare, 0.003)
	}
}

func TestRaidFromRepeatsItsFrontLoadedSwitches(t *testing.T) {
	scenario := loadScenario(t, "raid-from", 0.01)
	expected := slices.Collect(scenario.GenerateViewers())
	if !reflect.DeepEqual(slices.Collect(scenario.GenerateViewers()), expected) {
		t.Error("a second call of GenerateViewers yields other viewers")
	}
	var switchCount, earlyCount float64
	for _, viewer := range expected {
		for _, channelSwitch := range viewer.Switches {
			switchCount++
			if channelSwitch.At < 15*time.Second {
				earlyCount++
			}
		}
	}
	assertNear(t, "switches", switchCount, 3980, 0)
	assertNear(t, "share in the first time constant", earlyCount/switchCount, 0.644, 0.03)
}

func TestHLSShareHoldsInEachRangeOfViewers(t *testing.T) {
	for _, share := range []float64{0, 0.3, 1} {
		for _, firstIndex := range []int{0, 2_600_000} {
			hlsCount := 0.0
			for offset := range 1000 {
				if (Access{HLSShare: share}).IsHLSViewer(firstIndex + offset) {
					hlsCount++
				}
			}
			assertNear(t, "HLS viewers of 1,000", hlsCount, 1000*share, 10*share*(1-share))
		}
	}
}

func FuzzParseFile(f *testing.F) {
	f.Add(minimalFile + "events: [{at: 1s, type: raid, to: {rank: 1}, from: {rank: 2}, viewers: 9, shape: step}]")
	f.Fuzz(func(t *testing.T, text string) {
		if file, err := ParseFile([]byte(text)); (file == nil) == (err == nil) {
			t.Fatalf("ParseFile returned file %v and error %v", file, err)
		}
	})
}

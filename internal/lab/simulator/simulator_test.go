package simulator

import (
	"math"
	"reflect"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/baseline"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
)

// smallFleet has room for about 5,200 new viewers on 12 servers, and 2,400 background viewers.
const smallFleet = `name: test
duration: 30s
fleet: {regions: 3, servers: 12, server_capacity_mbps: 3000}
background: {streams: 40, viewers: 2400, zipf_exponent: 1, home_region_share: 0.4, mean_watch_time: 120s, mean_broadcast_time: 600s}
events:
`

func simulateEvents(t *testing.T, flags baseline.Flags, events string) *report.Report {
	t.Helper()
	file, err := workload.ParseFile([]byte(smallFleet + events))
	if err != nil {
		t.Fatal(err)
	}
	scenario, err := workload.NewScenario(file, 1)
	if err != nil {
		t.Fatal(err)
	}
	policy, err := flags.ResolvePolicy()
	if err != nil {
		t.Fatal(err)
	}
	result, err := SimulateWorkload(t.Context(), scenario, Options{Policy: policy, DirectoryCount: 3, Ramp: 4 * time.Second, Settle: 4 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

const smallRaid = "  - {at: 2s, type: raid, to: {rank: 20}, viewers: 1500, over: 10s}\n"

func TestUncontendedJoinMatchesTheClosedFormFloor(t *testing.T) {
	result := simulateEvents(t, baseline.Flags{Policy: baseline.ProductPolicy}, smallRaid)
	roundTrip := linksim.ClientRoundTrip + workload.LocalRoundTrip
	floor := linksim.ComputeJoinFloor(roundTrip, linksim.Path{RoundTrip: roundTrip, RateBps: linksim.ReferenceRateBps}, 1_500_000)
	if actual, expected := result.RaidJoin.P50, report.ConvertDuration(floor); math.Abs(float64(actual-expected)) > 3 {
		t.Errorf("raid join p50 = %v ms, expected the floor of %v ms", actual, expected)
	}
	if result.RaidJoin.Count != 1500 || result.RaidJoin.InfiniteCount != 0 || result.ViolationCount != 0 {
		t.Errorf("raid joins = %+v with %d violations, expected 1500 served and none", result.RaidJoin, result.ViolationCount)
	}
	// Every viewer receives one segment in two seconds.
	last := result.Series[len(result.Series)-2:]
	if actual, expected := last[0].DeliveryCount+last[1].DeliveryCount, int64(last[1].ViewerCount); actual < expected*97/100 || actual > expected*103/100 {
		t.Errorf("deliveries in the last 2 s = %d, expected about %d", actual, expected)
	}
}

func TestResultDependsOnlyOnTheSeed(t *testing.T) {
	events := smallRaid + "  - {at: 5s, type: kill, target: {role: server, count: 2}, restart_after: 5s}\n"
	for _, policy := range []string{baseline.ProductPolicy, "score", "holder-first"} {
		first, second := simulateEvents(t, baseline.Flags{Policy: policy}, events), simulateEvents(t, baseline.Flags{Policy: policy}, events)
		if second.WallSeconds = first.WallSeconds; !reflect.DeepEqual(first, second) {
			t.Errorf("two runs of policy %s differ:\n%s%s", policy, first.FormatSummary(), second.FormatSummary())
		}
	}
}

func TestJoinersCompeteWithLiveBurstsWithoutTheScheduler(t *testing.T) {
	scheduled := simulateEvents(t, baseline.Flags{Policy: baseline.ProductPolicy}, smallRaid)
	fairShare := simulateEvents(t, baseline.Flags{Policy: baseline.ProductPolicy, Scheduler: "off"}, smallRaid)
	if fairShare.RaidJoin.P99 < 1.5*scheduled.RaidJoin.P99 {
		t.Errorf("raid join p99 = %v ms by fair share, expected at least 1.5 times the scheduler's %v ms", fairShare.RaidJoin.P99, scheduled.RaidJoin.P99)
	}
}

func TestViewersBeyondCapacityCountAsUnserved(t *testing.T) {
	result := simulateEvents(t, baseline.Flags{Policy: baseline.ProductPolicy}, "  - {at: 2s, type: raid, to: {rank: 20}, viewers: 6000, over: 10s}\n")
	if !result.RaidJoin.P99.IsInfinite() || result.RaidJoin.Count != 6000 || result.RefusedShare == 0 || result.PeakGoodputShare > 1 {
		t.Errorf("overload gave:\n%sexpected 6000 raid joins with an infinite p99, refusals, and goodput within capacity", result.FormatSummary())
	}
}

func TestChannelSwitchKeepsTheAudienceAndSkipsTheLookup(t *testing.T) {
	result := simulateEvents(t, baseline.Flags{Policy: baseline.ProductPolicy}, "  - {at: 2s, type: raid, from: {rank: 1}, to: {rank: 20}, viewers: 400, over: 10s}\n")
	if result.RaidJoin.Count != 400 || result.RaidJoin.P50 > 240 || result.Series[15].ViewerCount > 2550 {
		t.Errorf("switches = %+v with %d viewers, expected 400 under 240 ms and no new viewers", result.RaidJoin, result.Series[15].ViewerCount)
	}
}

func TestViewersOfAFailedServerResume(t *testing.T) {
	for _, fault := range []string{
		"type: kill, target: {role: ingest_owner, of: {rank: 1}}",
		"type: pause, target: {role: full_server}, for: 10s",
		"type: partition, target: {region: 2}, for: 15s",
	} {
		result := simulateEvents(t, baseline.Flags{Policy: baseline.ProductPolicy}, "  - {at: 5s, "+fault+"}\n")
		if resumed := result.DisplacedResume; resumed.Count == 0 || resumed.InfiniteCount > 0 || len(result.CheckedPromises) > 0 {
			t.Errorf("after %s, resumes = %+v and checked promises = %v, expected all to resume and no promise checked", fault, resumed, result.CheckedPromises)
		}
	}
}

func TestLinkSharesItsRateFairly(t *testing.T) {
	const segmentBytes = 1_500_000
	for receiverCount, expected := range map[int32]time.Duration{1: 120 * time.Millisecond, 2000: 960 * time.Millisecond} {
		l := newLink(25e9, 0)
		l.startFlow(&l.viewers, 0, segmentBytes, transfer{count: receiverCount})
		var actual time.Duration
		for actual == 0 && l.updatedAt < time.Minute {
			l.advanceStep(func(at time.Duration, _ transfer) { actual = at }, nil)
		}
		if (actual - expected).Abs() > time.Millisecond {
			t.Errorf("%d receivers finished at %v, expected %v", receiverCount, actual, expected)
		}
	}
}

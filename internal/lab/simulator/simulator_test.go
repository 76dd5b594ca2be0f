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
	"bitlark.example/bitlark/internal/testkit/knownissue"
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
	return simulateAccess(t, flags, workload.NewDefaultAccess(), events)
}

func simulateAccess(t *testing.T, flags baseline.Flags, access workload.Access, events string) *report.Report {
	t.Helper()
	return simulateFile(t, smallFleet+events, flags, Options{Access: access, DirectoryCount: 3, Ramp: 4 * time.Second, Settle: 4 * time.Second})
}

func simulateFile(t *testing.T, text string, flags baseline.Flags, options Options) *report.Report {
	t.Helper()
	file, err := workload.ParseFile([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	scenario, err := workload.NewScenario(file, 1)
	if err != nil {
		t.Fatal(err)
	}
	if options.Policy, err = flags.ResolvePolicy(); err != nil {
		t.Fatal(err)
	}
	result, err := SimulateWorkload(t.Context(), scenario, options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

const smallRaid = "  - {at: 2s, type: raid, to: {rank: 20}, viewers: 1500, over: 10s}\n"

func TestUncontendedJoinMatchesTheClosedFormFloor(t *testing.T) {
	const roundTrip = linksim.ClientRoundTrip + workload.LocalRoundTrip
	for access, extraRoundTripCount := range map[workload.Access]time.Duration{
		workload.NewDefaultAccess(): 0,
		{Transport: workload.TransportPlain, Entry: workload.EntryDirectories, InitialWindow: 10}:        2,
		{Transport: workload.TransportTLS, Entry: workload.EntryDirectories, InitialWindow: 10}:          3,
		{Transport: workload.TransportTLS, Entry: workload.EntryServers, InitialWindow: 32, HLSShare: 1}: 2,
	} {
		path := linksim.Path{RoundTrip: roundTrip, RateBps: linksim.ReferenceRateBps, InitialWindow: access.InitialWindow, TLS: access.UsesTLS()}
		expected := report.ConvertDuration(path.ComputeColdFetch(1_500_000) + extraRoundTripCount*roundTrip)
		result := simulateAccess(t, baseline.Flags{Policy: baseline.ProductPolicy}, access, smallRaid)
		if actual := result.RaidJoin.P50; math.Abs(float64(actual-expected)) > 3 || result.Access != access {
			t.Errorf("raid join p50 with %+v = %v ms, expected the floor of %v ms", result.Access, actual, expected)
		}
	}
}

func TestPartsCarryTheSameSegmentsSooner(t *testing.T) {
	flags, access := baseline.Flags{Policy: baseline.ProductPolicy}, workload.NewDefaultAccess()
	const events = smallRaid + "  - {at: 15s, type: pause, target: {role: full_server}, for: 10s}\n"
	whole := simulateAccess(t, flags, access, events)
	access.Parts = true
	parts := simulateAccess(t, flags, access, events)
	if ratio := float64(parts.DeliveryCount) / float64(whole.DeliveryCount); math.Abs(ratio-1) > 0.03 {
		t.Errorf("deliveries with parts = %d, expected about %d", parts.DeliveryCount, whole.DeliveryCount)
	}
	if ratio := parts.CopyBytesPerDeliveredByte / whole.CopyBytesPerDeliveredByte; math.Abs(ratio-1) > 0.1 {
		t.Errorf("copy bytes per byte with parts = %v, expected about %v", parts.CopyBytesPerDeliveredByte, whole.CopyBytesPerDeliveredByte)
	}
	if parts.SavedToDelivered.P50 >= whole.SavedToDelivered.P50 || parts.DisplacedResume.P99 >= whole.DisplacedResume.P99 {
		t.Errorf("lag and resume with parts = %+v and %+v, expected less than %+v and %+v",
			parts.SavedToDelivered, parts.DisplacedResume, whole.SavedToDelivered, whole.DisplacedResume)
	}
	if parts.RaidJoin.InfiniteCount != 0 || parts.RaidJoin.P50 < whole.RaidJoin.P50-3 {
		t.Errorf("raid joins with parts = %+v, expected all to get a whole segment, as in %+v", parts.RaidJoin, whole.RaidJoin)
	}
}

func TestEveryViewerIsServed(t *testing.T) {
	result := simulateEvents(t, baseline.Flags{Policy: baseline.ProductPolicy}, smallRaid)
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
	for _, policy := range []string{baseline.ProductPolicy, "score", "holder-first", "pull-through"} {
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

func TestViewersOfACutOffRegionResumeInTime(t *testing.T) {
	const maxResumeMilliseconds = 4000
	const event = "  - {at: 5s, type: partition, target: {region: 0}, for: 20s}\n"
	resumed := simulateEvents(t, baseline.Flags{Policy: baseline.ProductPolicy}, event).DisplacedResume
	if resumed.Count == 0 || resumed.InfiniteCount > 0 {
		t.Fatalf("resumes = %+v, expected that the region's viewers resume", resumed)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if resumed.P99 > maxResumeMilliseconds {
			t.Errorf("resumes = %+v, expected a p99 of at most %d ms", resumed, maxResumeMilliseconds)
		}
	})
}

func TestRandomDelayShortensTheJoinsOfABaseline(t *testing.T) {
	simulateDelay := func(delay string) *report.Report {
		return simulateEvents(t, baseline.Flags{Policy: "score", PolicySetting: map[string]string{"delivery_delay": delay}}, smallRaid)
	}
	synchronized, delayed := simulateDelay("0s"), simulateDelay("1s")
	if delayed.RaidJoin.P99 >= synchronized.RaidJoin.P99 || delayed.Entry != workload.EntryDirectories {
		t.Errorf("raid join p99 = %v ms with entry %s, expected under %v ms through directories", delayed.RaidJoin.P99, delayed.Entry, synchronized.RaidJoin.P99)
	}
}

func TestPullThroughRedirectsNobodyAndCopiesMore(t *testing.T) {
	product := simulateEvents(t, baseline.Flags{Policy: baseline.ProductPolicy}, smallRaid)
	result := simulateEvents(t, baseline.Flags{Policy: "pull-through"}, smallRaid)
	if result.RedirectsPerJoinP99 != 0 || result.CopyBytesPerDeliveredByte < 1.5*product.CopyBytesPerDeliveredByte {
		t.Errorf("pull-through gave:\n%sexpected no redirect and over 1.5 times the copy bytes of:\n%s", result.FormatSummary(), product.FormatSummary())
	}
}

func TestNoticeHidesTheFirstCopy(t *testing.T) {
	const raid = "  - {at: 12s, type: raid, from: {rank: 1}, to: {rank: 40}, viewers: 400, shape: step"
	sudden := simulateEvents(t, baseline.Flags{Policy: baseline.ProductPolicy}, raid+"}\n")
	announced := simulateEvents(t, baseline.Flags{Policy: baseline.ProductPolicy}, raid+", notice: 10s}\n")
	getReplicaWait := func(result *report.Report) float64 {
		return result.Details[breakdownKey].([]breakdown)[0].ReplicaWaitMs
	}
	if getReplicaWait(announced) != 0 || getReplicaWait(sudden) == 0 {
		t.Errorf("mean wait for a replica = %v ms with notice and %v ms without, expected 0 and more", getReplicaWait(announced), getReplicaWait(sudden))
	}
}

func TestJoinsPassAPausedServerInAFewRoundTrips(t *testing.T) {
	result := simulateEvents(t, baseline.Flags{Policy: baseline.ProductPolicy}, "  - {at: 1s, type: pause, target: {role: server, count: 1}, for: 20s}\n"+smallRaid)
	if p99 := result.RaidJoin.P99; p99 < 400 || p99 > 600 {
		t.Errorf("raid join p99 = %v ms, expected one handshake timeout above the floor", p99)
	}
}

func TestSpilledViewersReturnOnceWhenTheirRegionHasRoom(t *testing.T) {
	const raid = "  - {at: 1s, type: raid, to: {rank: 1}, viewers: 1600, over: 2s, viewer_weights: [1, 0, 0]}\n"
	withoutPacking := baseline.Flags{Policy: baseline.ProductPolicy, PolicySetting: map[string]string{"shrink_delay": "1h", "move_copy_share": "0"}}
	full := simulateEvents(t, withoutPacking, raid)
	result := simulateEvents(t, withoutPacking, raid+"  - {at: 5s, type: leave, stream: {rank: 1}, share: 0.6, over: 1s}\n")
	remainingCount := result.SpilledJoinAboveFloor.Count * 4 / 10
	if actual := result.MovedViewerCount; actual < remainingCount*6/10 || actual > remainingCount*12/10 || full.MovedViewerCount >= actual/4 {
		t.Errorf("%d of about %d spilled viewers moved, and %d while the region stayed full, expected nearly all and few", actual, remainingCount, full.MovedViewerCount)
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

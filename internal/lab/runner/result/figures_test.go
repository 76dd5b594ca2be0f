package result

import (
	"math"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/plan/plantest"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
)

func TestBreakdownFindsTheSlowStageAndHost(t *testing.T) {
	p := plantest.NewPlan(t)
	slowServer, fastServer := len(p.Nodes)-1, len(p.Nodes)-6
	parts := []*Part{buildHostPart(t, p, 0, 7, time.Second), buildHostPart(t, p, 1, 7, time.Second)}
	for host, part := range parts {
		part.HostUsages = []HostUsage{{Host: host}}
		for range 495 {
			part.Client.RaidJoins.RecordJoin(JoinStages{StageHandshake: 20 * time.Millisecond, StageBody: 200 * time.Millisecond}, host, fastServer)
		}
	}
	for range 10 {
		parts[0].Client.RaidJoins.RecordJoin(JoinStages{StageHandshake: 800 * time.Millisecond, StageBody: 200 * time.Millisecond}, 0, slowServer)
	}
	outcome, err := mergeThroughFiles(t, Conditions{}, parts...)
	if err != nil {
		t.Fatal(err)
	}
	actual := outcome.Details.RaidJoins
	if actual.SlowestMeanStages["handshake"] != 800 || actual.MeanStages["handshake"] != 27.8 ||
		!slices.Equal(actual.LoadHosts, []JoinGroup{{"first", 10, 505}}) || !slices.Equal(actual.ServerHosts, []JoinGroup{{"second", 10, 10}}) {
		t.Errorf("breakdown = %+v, expected 10 handshakes of 800 ms from the first host to the second", actual)
	}
	if joins := outcome.Details.Hosts[1].RaidJoins; math.Abs(float64(joins.AtServers.P50-1000)) > 10 || math.Abs(float64(joins.OfViewers.P99-220)) > 2 {
		t.Errorf("joins of the second host = %+v, expected 1000 ms at its servers and 220 ms of its viewers", joins)
	}
}

func TestShortageFiguresIgnoreABriefRecovery(t *testing.T) {
	p := plantest.NewPlan(t, "at: 10s, type: cpu_limit, share: 0.5, for: 8s")
	merger := NewMerger(p)
	measurements := merger.sum.Client.Measurements
	for second := range merger.sum.Seconds {
		load, measured := telemetry.Load{AudienceSize: 200, NodeCPUTime: time.Second}, &measurements.Seconds[second]
		join := report.Join{ArrivedAt: time.Duration(second) * time.Second, Latency: 200 * time.Millisecond}
		measured.DeliveryCount = 100
		switch {
		case second >= 10 && second < 18:
			load.NodeCPUTime, measured.DeliveryCount, measured.ConnectionCount = time.Second/2, 25, 50
		case second == 21:
			measured.DeliveryCount = 50
		}
		join.Refused = second >= 10
		measurements.RecordJoin(p.Scenario, join)
		merger.sum.Seconds[second] = load
	}
	expected := ShortageFigures{
		CPUShare: 0.5, DeliveryShare: 0.25, ConnectionsPerViewer: 2, DeliveryRecovery: 4000, JoinRecovery: report.Milliseconds(math.Inf(1)),
	}
	if actual := *merger.computeShortageFigures(p.Scenario.Events[0]); actual != expected {
		t.Errorf("figures = %+v, expected %+v", actual, expected)
	}
}

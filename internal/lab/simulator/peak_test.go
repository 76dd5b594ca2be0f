package simulator

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/baseline"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
)

// peakFleet is 61% full, so that no single region has room for the viewers of another.
const peakFleet = `name: test
duration: 45s
fleet: {regions: 6, servers: 48, server_capacity_mbps: 6000}
background: {streams: 600, viewers: 29000, zipf_exponent: 1.1, max_stream_viewers: 2000, home_region_share: 0.4, mean_watch_time: 600s, mean_broadcast_time: 7200s}
events:
`

func simulatePeak(t *testing.T, preparation StandbyPreparation, events string) *report.Report {
	t.Helper()
	return simulateFile(t, peakFleet+events, baseline.Flags{Policy: baseline.ProductPolicy},
		Options{Access: workload.NewDefaultAccess(), DirectoryCount: 3, Ramp: 10 * time.Second, Settle: 10 * time.Second, StandbyPreparation: preparation})
}

const regionLoss = "  - {at: 7s, type: kill, target: {region: 5}}\n"

func TestLossOfARegionAtPeakRefusesNoAdmittedViewer(t *testing.T) {
	result := simulatePeak(t, PrepareNothing, regionLoss)
	if resumed := result.DisplacedResume; result.DroppedViewerCount > 0 || resumed.Count < 4000 || resumed.InfiniteCount > 0 || result.AfterFault.CopyBytesRatio > 1.2 {
		t.Errorf("the loss gave:\n%sexpected no dropped viewer, and at most 1.2 times the copy bytes", result.FormatSummary())
	}
}

func TestStandbyPreparationsTradeCostsForResumeTime(t *testing.T) {
	unprepared := simulatePeak(t, PrepareNothing, regionLoss)
	if actual := simulatePeak(t, PrepareConnections, regionLoss).DisplacedResume.P50; actual >= unprepared.DisplacedResume.P50 {
		t.Errorf("resume p50 with spare connections = %v ms, expected under %v ms", actual, unprepared.DisplacedResume.P50)
	}
	if actual := simulatePeak(t, PrepareReplicas, regionLoss).MeanReplicaCount; actual < 1.1*unprepared.MeanReplicaCount {
		t.Errorf("mean count of replicas with prepared ones = %.0f, expected well above %.0f", actual, unprepared.MeanReplicaCount)
	}
}

func TestOverflowOfARegionIsRedirectedOnce(t *testing.T) {
	result := simulatePeak(t, PrepareNothing, "  - {at: 2s, type: raid, to: {rank: 20}, viewers: 8000, over: 30s, viewer_weights: [0, 0, 0, 0, 1, 1]}\n")
	if result.SpilledJoinAboveFloor.Count < 2000 || result.RedirectsPerJoinP99 > 1 || result.RefusedShare > 0 {
		t.Errorf("the raid gave:\n%sexpected a spill with one redirect at p99 and no refusal", result.FormatSummary())
	}
}

package report

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/workload"
)

func loadScenario(t *testing.T) *workload.Scenario {
	t.Helper()
	scenario, err := workload.LoadScenario("../../../workloads/raid.yaml", 0.02, nil)
	if err != nil {
		t.Fatal(err)
	}
	return scenario
}

func TestUnservedJoinsSurviveMergeAndBecomeNull(t *testing.T) {
	scenario := loadScenario(t)
	merged := NewMeasurements(scenario)
	for worker := range 2 {
		measurements := NewMeasurements(scenario)
		for index := range 500 {
			join := Join{ArrivedAt: 11 * time.Second, Latency: time.Duration(1+worker*500+index) * 100 * time.Microsecond, Raid: true}
			if worker == 1 && index >= 495 {
				join.Latency, join.Refused = workload.Never, true
			}
			measurements.RecordJoin(scenario, join)
		}
		text, err := json.Marshal(measurements)
		var decoded Measurements
		if err != nil || json.Unmarshal(text, &decoded) != nil {
			t.Fatalf("JSON round trip of measurements failed: %v", err)
		}
		merged.MergeMeasurements(&decoded)
	}
	path := filepath.Join(t.TempDir(), "report.json")
	if err := BuildReport(scenario, Run{Mode: ModeSim}, merged, nil).WriteFile(path); err != nil {
		t.Fatal(err)
	}
	actual, err := ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if join := actual.RaidJoin; join.P50 != 50 || join.P99 != 99 || !join.P999.IsInfinite() || actual.RefusedShare != 0.005 {
		t.Errorf("raid join = %+v with refused share %v, expected 50, 99, infinite and 0.005", join, actual.RefusedShare)
	}
	if text, _ := json.Marshal(actual.RaidJoin); !strings.Contains(string(text), `"p999":null`) {
		t.Errorf("encoded percentiles = %s, expected a null p999", text)
	}
}

func TestReplicaFiguresFindReversalAndShrinkTime(t *testing.T) {
	samples := []ClusterSample{
		{Second: 20, RaidViewerCount: 1000, RaidReplicaCount: 20},
		{Second: 21, RaidViewerCount: 1200, RaidReplicaCount: 19},
		{Second: 110, RaidViewerCount: 500, RaidReplicaCount: 24},
		{Second: 124, RaidViewerCount: 500, RaidReplicaCount: 9},
	}
	actual := computeReplicaFigures(loadScenario(t), 100, samples)
	if actual.RaidReplicaReversalCount != 1 || actual.RaidReplicaShrinkTime != 20000 || actual.PeakRaidReplicaCount != 24 {
		t.Errorf("figures = %+v, expected 1 reversal, a shrink time of 20000 ms and a peak of 24", actual)
	}
}

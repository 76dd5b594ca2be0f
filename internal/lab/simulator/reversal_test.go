package simulator

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/baseline"
	"bitlark.example/bitlark/internal/lab/workload"
)

func TestSmallRaidRemovesNoReplicaWhileItGrows(t *testing.T) {
	policy, err := baseline.Flags{Policy: baseline.ProductPolicy}.ResolvePolicy()
	if err != nil {
		t.Fatal(err)
	}
	reversalCounts := make(map[uint64]int)
	for seed := uint64(1); seed <= 6; seed++ {
		scenario, err := workload.LoadScenario("../../../workloads/raid-regional.yaml", 0.005, &seed)
		if err != nil {
			t.Fatal(err)
		}
		options := Options{Policy: policy, Access: workload.NewDefaultAccess(), DirectoryCount: 3, Ramp: 30 * time.Second, Settle: 20 * time.Second}
		result, err := SimulateWorkload(t.Context(), scenario, options)
		if err != nil {
			t.Fatal(err)
		}
		if result.RaidReplicaReversalCount > 0 {
			reversalCounts[seed] = result.RaidReplicaReversalCount
		}
	}
	if len(reversalCounts) > 0 {
		t.Errorf("reversals of the replica count by seed = %v, expected none", reversalCounts)
	}
}

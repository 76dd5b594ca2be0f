package result

import (
	"math"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/plan/plantest"
	"bitlark.example/bitlark/internal/lab/workload"
)

func TestResumeFromNodesOmitsTheViewersOfOtherServers(t *testing.T) {
	p := plantest.NewPlan(t)
	merger, figures := NewMerger(p), NewClientFigures(p.Scenario)
	for _, latency := range []time.Duration{3 * time.Second, 3 * time.Second, workload.Never} {
		figures.GetRecovery(0).RecordFormerServer(1, latency)
		figures.GetRecovery(0).RecordFormerServer(2, 12*time.Second)
	}
	merger.sum.Client.MergeFigures(figures)
	actual := merger.computeResumeFromNodes(merger.sum.Client.GetRecovery(0), []cluster.NodeID{p.Nodes[1].ID})
	if actual.Count != 3 || actual.InfiniteCount != 1 || math.Abs(float64(actual.P50)-3000) > 30 {
		t.Errorf("resumes = %+v, expected 3 with a median of 3000 ms, 1 of them infinite", actual)
	}
}

package report

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/workload"
)

func TestFaultFiguresCompareTheThirtiethSecondWithTheTimeBefore(t *testing.T) {
	scenario := &workload.Scenario{Events: []workload.Event{{Type: workload.EventRaid}, {Type: workload.EventKill, At: 10 * time.Second}}}
	series := make([]Second, 50)
	for index := range series {
		switch sample := &series[index].ClusterSample; {
		case index < 10:
			sample.CopyBytes, sample.BusiestServerReplicaCount = 100, 10
		case index >= 37 && index < 43:
			sample.CopyBytes, sample.BusiestServerReplicaCount = 150, 20
		}
	}
	if actual, expected := computeFaultFigures(scenario, series), (FaultFigures{1.5, 2}); actual != expected {
		t.Errorf("figures = %+v, expected %+v", actual, expected)
	}
	if actual := computeFaultFigures(scenario, series[:42]); actual != (FaultFigures{}) {
		t.Errorf("figures of a run that ends too early = %+v, expected none", actual)
	}
}

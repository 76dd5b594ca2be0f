package compare

import (
	"math"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
)

func newInput(mode, workloadName, policy string, isScheduled bool, p99 float64) Input {
	join := report.Percentiles{P50: 100, P99: report.Milliseconds(p99), Count: 1}
	return Input{Report: &report.Report{
		Workload: workloadName, Scale: 1, Valid: true, RaidJoin: join, Series: []report.Second{{RaidJoin: join}},
		Run: report.Run{Mode: mode, Policy: policy, Scheduler: isScheduled},
	}}
}

func TestRatioUsesTheBestFairShareBaselineOfEachWorkload(t *testing.T) {
	text := FormatTables([]Input{
		newInput(report.ModeSim, "a", "bitlark", true, 100), newInput(report.ModeSim, "b", "bitlark", true, 100),
		newInput(report.ModeSim, "a", "score", false, 200), newInput(report.ModeSim, "b", "score", false, math.Inf(1)),
		newInput(report.ModeSim, "a", "dispersion", false, 900), newInput(report.ModeSim, "b", "dispersion", false, 800),
		newInput(report.ModeSim, "a", "score", true, 100), newInput(report.ModeRun, "a", "score", false, 250),
	}, true)
	compact := strings.Join(strings.Fields(text), " ")
	for _, expected := range []string{
		"| bitlark | 100 | 100 | 4.00x |", "| score | 200 | unserved | 0.00x |", "| score with scheduler | 100 | - | - |", "200 / 250 (-20%)",
	} {
		if !strings.Contains(compact, expected) {
			t.Errorf("tables lack %q:\n%s", expected, text)
		}
	}
}

func TestRunsWithOtherClientsAreNotPooled(t *testing.T) {
	var inputs []Input
	for _, p99 := range []float64{100, 200, 300} {
		inputs = append(inputs, newInput(report.ModeSim, "a", "bitlark", true, p99))
		inputs[len(inputs)-1].Report.Access = workload.NewDefaultAccess()
	}
	inputs[1].Report.Entry, inputs[2].Report.HLSShare = workload.EntryDirectories, 1
	native, hls, _ := strings.Cut(strings.Join(strings.Fields(FormatTables(inputs, true)), " "), "HLS share 1")
	if !strings.Contains(native, "entry=servers | 100 |") || !strings.Contains(native, "entry=directories | 200 |") || !strings.Contains(hls, "| 300 |") {
		t.Errorf("tables are %q and %q, expected a row for each entry and a table for each HLS share", native, hls)
	}
}

func TestPageEscapesNamesAndDrawsUnservedAtTheTop(t *testing.T) {
	var page strings.Builder
	if err := WritePage(&page, []Input{newInput(report.ModeSim, "<script>", "bitlark", true, math.Inf(1))}); err != nil {
		t.Fatal(err)
	}
	if text := page.String(); strings.Contains(text, "<script>") || strings.Contains(text, "NaN") || !strings.Contains(text, `d="M0.0 0.0h0"`) {
		t.Errorf("page has a script or NaN, or lacks the point at the top:\n%s", text)
	}
}

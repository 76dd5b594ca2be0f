package result

import (
	"bytes"
	"fmt"
	"net/http"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/plan/plantest"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/workload"
)

// buildHostPart returns the result of a host that saw an acknowledgement of segment 1 with content,
// and one raid join.
func buildHostPart(t *testing.T, p *plan.Plan, host int, content history.Content, joinTime time.Duration) *Part {
	t.Helper()
	recorder := history.NewRecorder(history.Options{})
	recorder.RecordUpload(history.Upload{
		Timing: history.Timing{SentAt: p.LoadStart, FinishedAt: p.LoadStart}, Stream: "stream-1", BroadcastID: "b",
		Content: content, Status: http.StatusCreated, Number: 1,
	})
	var summary bytes.Buffer
	if err := recorder.WriteSummary(&summary, nil); err != nil {
		t.Fatal(err)
	}
	part := &Part{Spec: p.Spec, Hosts: []int{host}, Client: NewClientFigures(p.Scenario), History: summary.Bytes()}
	part.Client.Measurements.RecordJoin(p.Scenario, report.Join{ArrivedAt: 6 * time.Second, Latency: joinTime, Raid: true})
	return part
}

func mergeThroughFiles(t *testing.T, conditions Conditions, parts ...*Part) (*Outcome, error) {
	t.Helper()
	var paths []string
	for index, part := range parts {
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(index)))
		if err := part.WriteFile(paths[index]); err != nil {
			t.Fatal(err)
		}
	}
	merger, err := MergeFiles(paths)
	if err != nil {
		return nil, err
	}
	return merger.BuildOutcome(conditions)
}

func TestMergeComparesContentAcrossHosts(t *testing.T) {
	p := plantest.NewPlan(t)
	for secondContent, expected := range map[history.Content]int64{7: 0, 8: 1} {
		outcome, err := mergeThroughFiles(t, Conditions{}, buildHostPart(t, p, 0, 7, time.Second), buildHostPart(t, p, 1, secondContent, time.Second))
		if err != nil {
			t.Fatal(err)
		}
		if actual := outcome.Report.ViolationCounts[string(history.ClauseContentConflict)]; actual != expected || !outcome.Report.Valid {
			t.Errorf("contents 7 and %d give %d conflicts, expected %d in a valid run:\n%s", secondContent, actual, expected, outcome.FormatSummary())
		}
	}
}

func TestMergeSumsPhasesAndFaults(t *testing.T) {
	p := plantest.NewPlan(t, "at: 5s, type: kill, target: {role: server, count: 2}")
	parts := []*Part{buildHostPart(t, p, 0, 7, time.Second), buildHostPart(t, p, 1, 7, workload.Never)}
	for host, part := range parts {
		part.Faults = []Fault{{Nodes: []cluster.NodeID{cluster.NodeID(fmt.Sprint(host))}, Start: 5 * time.Second, End: 5 * time.Second}}
		part.Seconds = make([]telemetry.Load, 60)
		part.Seconds[7+host].UnrepairedCount = 1
	}
	outcome, err := mergeThroughFiles(t, Conditions{}, parts...)
	if err != nil {
		t.Fatal(err)
	}
	if phase := outcome.Details.Phases[1]; phase.Name != "kill" || phase.RaidJoin.Count != 2 || !phase.RaidJoin.P99.IsInfinite() {
		t.Errorf("second phase = %+v, expected a kill with two raid joins and an infinite p99", phase)
	}
	if fault := outcome.Details.Faults[0]; len(fault.Nodes) != 2 || fault.RepairTime != 5500 {
		t.Errorf("fault = %+v, expected two nodes and a repair time of 5500 ms", fault)
	}
}

func TestRepairTimeExcludesOnlyRepairsOfLaterFaults(t *testing.T) {
	p := plantest.NewPlan(t, "at: 5s, type: kill, target: {role: server, count: 1}", "at: 25s, type: kill, target: {role: server, count: 1}")
	for secondStart, expected := range map[int]report.Milliseconds{26: 26500, 20: 46500} {
		parts := []*Part{buildHostPart(t, p, 0, 7, time.Second), buildHostPart(t, p, 1, 7, time.Second)}
		for host, repair := range []struct{ start, end int }{{6, 30}, {secondStart, 50}} {
			at := p.Scenario.Events[host].At
			parts[host].Faults = []Fault{{Event: host, Nodes: []cluster.NodeID{"server"}, Start: at, End: at}}
			parts[host].Seconds = make([]telemetry.Load, 60)
			for second := repair.start; second < repair.end; second++ {
				parts[host].Seconds[second] = telemetry.Load{UnrepairedCount: 1, RepairAge: time.Duration(second+1-repair.start) * time.Second}
			}
		}
		outcome, err := mergeThroughFiles(t, Conditions{}, parts...)
		if err != nil {
			t.Fatal(err)
		}
		if actual := outcome.Details.Faults[0].RepairTime; actual != expected {
			t.Errorf("with a second repair from %d s, the first fault's repair time = %v ms, expected %v", secondStart, actual, expected)
		}
		if actual, expected := outcome.Details.LongestRepair, report.Milliseconds(1000*(50-secondStart)); actual != expected {
			t.Errorf("LongestRepair = %v ms, expected %v", actual, expected)
		}
	}
}

func TestDefectiveRunIsMarkedInvalid(t *testing.T) {
	p := plantest.NewPlan(t)
	for expected, modify := range map[string]func(*Part){
		"behind its schedule":      func(part *Part) { part.Client.ScheduleLag.RecordDuration(200*time.Millisecond, 1) },
		"no file descriptor":       func(part *Part) { part.Client.ResourceFailureCount = 1 },
		"initial viewers":          func(part *Part) { part.Client.LateInitialViewerCount = 5 },
		"hosts [1] have no result": func(part *Part) { part.Hosts = nil },
		"exited by itself":         func(part *Part) { part.Failures = []string{"server exited by itself"} },
	} {
		second := buildHostPart(t, p, 1, 7, time.Second)
		modify(second)
		outcome, err := mergeThroughFiles(t, Conditions{}, buildHostPart(t, p, 0, 7, time.Second), second)
		if err != nil {
			t.Fatal(err)
		}
		if reasons := outcome.Report.InvalidReasons; outcome.Report.Valid || len(reasons) != 1 || !strings.Contains(reasons[0], expected) {
			t.Errorf("invalid reasons = %q, expected one that contains %q", reasons, expected)
		}
	}
}

func TestMergeRejectsResultsThatDoNotBelongTogether(t *testing.T) {
	p := plantest.NewPlan(t)
	first, otherRun := buildHostPart(t, p, 0, 7, time.Second), buildHostPart(t, p, 1, 7, time.Second)
	otherRun.Spec.LoadStart = p.LoadStart.Add(time.Second)
	for expected, second := range map[string]*Part{"given twice": first, "another start time": otherRun} {
		if _, err := mergeThroughFiles(t, Conditions{}, first, second); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}

func TestExternalFaultIsParsed(t *testing.T) {
	var actual ExternalFault
	expected := ExternalFault{Start: 30 * time.Second, End: time.Minute, IsOutage: true, Hosts: []int{2, 3}}
	if err := actual.UnmarshalText([]byte("30s-1m:2:3:outage")); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("fault = %+v, error %v; expected %+v", actual, err, expected)
	}
	for _, text := range []string{"", "30s", "45s-30s", "30s-45s:other"} {
		if actual.UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q is accepted, expected an error", text)
		}
	}
}

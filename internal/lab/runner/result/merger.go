package result

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/limit"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/runner/timetable"
)

// totalHistoryBytes is shared by the history summaries of all hosts of a run.
const totalHistoryBytes = 24 << 20

// Merger sums the parts of one run.
type Merger struct {
	plan    *plan.Plan
	sum     Part
	checker *history.Checker
}

// NewMerger returns an empty Merger for the run of p.
func NewMerger(p *plan.Plan) *Merger {
	client := NewClientFigures(p.Scenario)
	return &Merger{
		plan: p, checker: history.NewChecker(),
		sum: Part{Spec: p.Spec, Client: client, Seconds: make([]telemetry.Load, len(client.Measurements.Seconds))},
	}
}

// MergeFiles returns the sum of the results at paths, which must come from one run.
func MergeFiles(paths []string) (*Merger, error) {
	var merger *Merger
	for _, path := range paths {
		part, err := ReadFile(path)
		if err != nil {
			return nil, err
		}
		if merger == nil {
			p, err := plan.New(part.Spec)
			if err != nil {
				return nil, fmt.Errorf("result %s: %w", path, err)
			}
			merger = NewMerger(p)
		}
		if err := merger.AddPart(part); err != nil {
			return nil, fmt.Errorf("result %s: %w", path, err)
		}
	}
	return merger, nil
}

// AddPart adds part. Its Client and History may be nil.
func (m *Merger) AddPart(part *Part) error {
	if !isSameRun(m.sum.Spec, part.Spec) {
		return errors.New("it belongs to a run with other settings or another start time")
	}
	for _, host := range part.Hosts {
		if slices.Contains(m.sum.Hosts, host) {
			return fmt.Errorf("the result of host %d is given twice", host)
		}
	}
	if part.History != nil {
		var source string
		if len(part.Hosts) == 1 {
			source = m.plan.Hosts[part.Hosts[0]]
		}
		if err := m.checker.ReadSummaryFrom(bytes.NewReader(part.History), source); err != nil {
			return err
		}
	}
	if part.Client != nil {
		m.sum.Client.MergeFigures(part.Client)
	}
	for second, load := range part.Seconds {
		m.sum.Seconds[second].AddLoad(load)
	}
	for _, fault := range part.Faults {
		m.addFault(fault)
	}
	m.sum.Hosts = append(m.sum.Hosts, part.Hosts...)
	m.sum.Processes = append(m.sum.Processes, part.Processes...)
	m.sum.HostUsages = append(m.sum.HostUsages, part.HostUsages...)
	m.sum.HostRecords = append(m.sum.HostRecords, part.HostRecords...)
	m.sum.RaidSamples = append(m.sum.RaidSamples, part.RaidSamples...)
	m.sum.Failures = append(m.sum.Failures, part.Failures...)
	return nil
}

func isSameRun(first, second plan.Spec) bool {
	encodeSpec := func(spec plan.Spec) []byte {
		spec.LoadStart = spec.LoadStart.UTC()
		encoded, _ := json.Marshal(spec) // A Spec that plan.New accepts is always encodable.
		return encoded
	}
	return bytes.Equal(encodeSpec(first), encodeSpec(second))
}

// addFault joins the records that several hosts have of one event.
func (m *Merger) addFault(fault Fault) {
	index, found := slices.BinarySearchFunc(m.sum.Faults, fault.Event, func(known Fault, event int) int { return known.Event - event })
	if !found {
		fault.Snapshot = maps.Collect(maps.All(fault.Snapshot))
		m.sum.Faults = slices.Insert(m.sum.Faults, index, fault)
		return
	}
	known := &m.sum.Faults[index]
	known.Nodes = slices.Concat(known.Nodes, fault.Nodes)
	for name, placement := range fault.Snapshot { // Two hosts report each stream. An answer from after the fault's start has no sources.
		if other, isKnown := known.Snapshot[name]; !isKnown || len(placement.Sources) > len(other.Sources) {
			known.Snapshot[name] = placement
		}
	}
	known.Start, known.End = min(known.Start, fault.Start), max(known.End, fault.End)
}

// ComputeScheduleLag returns how late the timers of the added workers fired.
func (m *Merger) ComputeScheduleLag() report.Percentiles {
	return m.sum.Client.ScheduleLag.ComputePercentiles()
}

// FormatTimeTable returns the Markdown tables of package timetable. limits may be nil.
func (m *Merger) FormatTimeTable(limits *limit.Report) string {
	input := timetable.Input{Plan: m.plan, Requests: m.sum.Client.Requests, Hosts: m.sum.HostRecords, Limits: limits}
	for _, fault := range m.sum.Faults {
		input.Faults = append(input.Faults, timetable.Fault{Nodes: fault.Nodes, Start: fault.Start, End: fault.End})
	}
	return timetable.FormatTables(input)
}

// WriteFile saves the sum for a further merge.
func (m *Merger) WriteFile(path string) error {
	var summary bytes.Buffer
	if err := m.checker.WriteSummary(&summary, totalHistoryBytes/len(m.plan.Hosts)); err != nil {
		return fmt.Errorf("summarize history: %w", err)
	}
	m.sum.History = summary.Bytes()
	return m.sum.WriteFile(path)
}

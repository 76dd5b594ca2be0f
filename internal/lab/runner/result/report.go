package result

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	// A run is invalid if its workers' timers fire later than these limits.
	maxScheduleLagP99 = 50 * time.Millisecond
	maxScheduleLag    = time.Second
	// maxLateInitialShare is the share of the initial viewers that may still be joining at time 0.
	maxLateInitialShare = 0.01
)

// Outcome is the verdict and the figures of a run.
type Outcome struct {
	Report  *report.Report
	Details Details
}

// Details holds the figures that only a run on real processes gives. It is the "run" key of the
// report's details.
type Details struct {
	HostCount         int  `json:"host_count"`
	WorkerCount       int  `json:"worker_count"`
	CoalesceResponses bool `json:"coalesce_responses"`
	// MeasuredFrom is the instant of time 0.
	MeasuredFrom time.Time           `json:"measured_from"`
	ClockError   report.Milliseconds `json:"clock_error_ms"`
	// MeasuredClockError bounds the difference between any two hosts' clocks, according to their probes.
	MeasuredClockError report.Milliseconds `json:"measured_clock_error_ms"`
	ScheduleLag        report.Percentiles  `json:"schedule_lag_ms"`
	Failures           []string            `json:"failures,omitempty"`

	History        history.Result     `json:"history"`
	FaultIntervals []history.Interval `json:"fault_intervals,omitempty"`

	RetryCounts           map[string]int64 `json:"client_retry_counts"`
	ErrorCounts           map[string]int64 `json:"client_error_counts"`
	AdmittedRefusalCounts map[string]int64 `json:"admitted_viewer_refusals_by_region"`

	Phases    []Phase                    `json:"phases"`
	Faults    []FaultFigures             `json:"faults,omitempty"`
	Roles     map[cluster.Role]RoleUsage `json:"usage_by_role"`
	Processes []ProcessUsage             `json:"processes"`
	Hosts     []HostUsage                `json:"hosts"`
}

// detailsKey is the key of Details in report.Run.Details.
const detailsKey = "run"

// ReadOutcome loads the report of a run on real processes.
func ReadOutcome(path string) (*Outcome, error) {
	runReport, err := report.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if runReport.Mode != report.ModeRun {
		return nil, fmt.Errorf("report %s has mode %q, expected %q", path, runReport.Mode, report.ModeRun)
	}
	outcome := &Outcome{Report: runReport}
	encoded, _ := json.Marshal(runReport.Details[detailsKey]) // The value was decoded from JSON.
	if err := json.Unmarshal(encoded, &outcome.Details); err != nil {
		return nil, fmt.Errorf("decode details of report %s: %w", path, err)
	}
	return outcome, nil
}

// BuildOutcome checks the merged history and derives the report.
func (m *Merger) BuildOutcome(conditions Conditions) (*Outcome, error) {
	policy, err := m.plan.Policy.ResolvePolicy()
	if err != nil {
		return nil, err
	}
	client, clock, clockError := m.sum.Client, m.plan.NewClock(), conditions.ClockError
	intervals := m.listFaultIntervals(clock, conditions.ExternalFaults)
	details := Details{
		CoalesceResponses: m.plan.CoalesceResponses,
		HostCount:         len(m.plan.Hosts), WorkerCount: m.plan.GetWorkerCount(), MeasuredFrom: clock.ConvertToTime(0).Round(0),
		ClockError: report.ConvertDuration(clockError), ScheduleLag: client.ScheduleLag.ComputePercentiles(), Failures: m.sum.Failures,
		History: m.checker.CheckPromises(history.CheckOptions{Faults: intervals, ClockError: clockError}), FaultIntervals: intervals,
		RetryCounts: client.RetryCounts, ErrorCounts: client.ErrorCounts, AdmittedRefusalCounts: client.AdmittedRefusalCounts,
		Phases: m.listPhases(), Faults: m.listFaultFigures(), Roles: summarizeRoles(m.sum.Processes), Processes: m.sum.Processes,
		Hosts: m.sum.HostUsages, MeasuredClockError: report.ConvertDuration(computeClockError(m.sum.HostUsages)),
	}

	m.describeViewers(details.History.Violations)

	run := policy.NewRun(report.ModeRun)
	run.SegmentBytes = m.plan.SegmentBytes
	run.WallSeconds = (m.plan.GetEndTime() - m.plan.Timeline.LoadStart).Seconds()
	run.CheckedPromises = []string{"saved", "one-content", "order", "freshness", "overload"}
	run.ViolationCount, run.ViolationCounts = int64(details.History.ViolationCount), make(map[string]int64)
	for clause, count := range details.History.ViolationCounts {
		run.ViolationCounts[string(clause)] = int64(count)
	}
	run.InvalidReasons = m.listInvalidReasons(details, conditions)
	run.Details = map[string]any{detailsKey: details}

	measurements := *client.Measurements
	measurements.DroppedViewerCount = int64(details.History.DroppedViewerCount)
	for _, load := range m.sum.Seconds {
		measurements.CopyBytes += load.CopyBytes
	}
	return &Outcome{Report: report.BuildReport(m.plan.Scenario, run, &measurements, m.listClusterSamples()), Details: details}, nil
}

// describeViewers adds the region and the link of its viewer to each violation that names one.
func (m *Merger) describeViewers(violations []history.Violation) {
	violationsByViewer := make(map[uint64][]*history.Violation)
	for index := range violations {
		violation := &violations[index]
		violationsByViewer[violation.ViewerID] = append(violationsByViewer[violation.ViewerID], violation)
	}
	for viewer := range m.plan.Scenario.GenerateViewers() {
		for _, violation := range violationsByViewer[plan.GetViewerID(viewer)] {
			violation.Detail += fmt.Sprintf(" [region %s, slow link %t]", m.plan.Scenario.Regions[viewer.Region].Name, viewer.Slow)
		}
	}
}

// listFaultIntervals returns the times at which the checker excuses skips and dropped viewers. A
// broadcaster's restart excuses nothing.
func (m *Merger) listFaultIntervals(clock plan.Clock, externalFaults []ExternalFault) []history.Interval {
	var intervals []history.Interval
	addInterval := func(start, end time.Duration, isOutage bool) {
		intervals = append(intervals, history.Interval{
			Start: clock.ConvertToTime(start).Round(0), End: clock.ConvertToTime(end).Round(0), IsOutage: isOutage,
		})
	}
	for _, fault := range externalFaults {
		addInterval(fault.Start, fault.End, fault.IsOutage)
	}
	for _, fault := range m.sum.Faults {
		survivors := m.plan.ListNodes(func(node plan.Node) bool {
			return node.Role == cluster.RoleServer && !slices.Contains(fault.Nodes, node.ID)
		})
		addInterval(fault.Start, fault.End, len(survivors) == 0)
	}
	for _, event := range m.plan.Scenario.Events {
		if event.Type == workload.EventLinkDelay {
			addInterval(event.At, event.At+event.For, false)
		}
	}
	return intervals
}

func (m *Merger) listInvalidReasons(details Details, conditions Conditions) []string {
	reasons := slices.Clone(m.sum.Failures)
	addReason := func(isInvalid bool, format string, arguments ...any) {
		if isInvalid {
			reasons = append(reasons, fmt.Sprintf(format, arguments...))
		}
	}
	client, lag := m.sum.Client, details.ScheduleLag
	addReason(lag.P99 > report.ConvertDuration(maxScheduleLagP99) || lag.Max > report.ConvertDuration(maxScheduleLag),
		"the load generator was behind its schedule by %v ms at p99 and %v ms at most, expected at most %v and %v",
		lag.P99, lag.Max, maxScheduleLagP99, maxScheduleLag)
	addReason(client.ResourceFailureCount > 0,
		"the load generator had no file descriptor or port for %d requests", client.ResourceFailureCount)
	addReason(float64(client.LateInitialViewerCount) > maxLateInitialShare*float64(m.plan.Scenario.Scaling.ViewerCount),
		"%d of %d initial viewers had no segment when the measured period began",
		client.LateInitialViewerCount, m.plan.Scenario.Scaling.ViewerCount)
	var missingHosts []int
	for host := range m.plan.Hosts {
		// An external fault may destroy a host, but the history of its workers cannot be replaced.
		isRequired := len(conditions.ExternalFaults) == 0 || len(m.plan.ListWorkers(host)) > 0
		if isRequired && !slices.Contains(m.sum.Hosts, host) {
			missingHosts = append(missingHosts, host)
		}
	}
	addReason(len(missingHosts) > 0, "hosts %v have no result", missingHosts)
	addReason(details.History.AcknowledgementCount == 0, "no upload was acknowledged")
	for index, event := range m.plan.Scenario.Events {
		isApplied := slices.ContainsFunc(m.sum.Faults, func(fault Fault) bool { return fault.Event == index })
		addReason(plan.HasNodeTarget(event) && !isApplied, "the %s at %v hit no node", event.Type, event.At)
	}
	return reasons
}

func (m *Merger) listClusterSamples() []report.ClusterSample {
	samples := make([]report.ClusterSample, len(m.sum.Seconds))
	var raid RaidSample
	remaining := m.sum.RaidSamples
	for second, load := range m.sum.Seconds {
		for len(remaining) > 0 && remaining[0].Second <= second {
			raid, remaining = remaining[0], remaining[1:]
		}
		samples[second] = report.ClusterSample{
			Second: second, ViewerCount: load.ViewerCount, ReplicaCount: load.ReplicaCount, BusiestServerShare: load.ReservedShare,
			RaidViewerCount: raid.ViewerCount, RaidReplicaCount: raid.ReplicaCount,
		}
	}
	return samples
}

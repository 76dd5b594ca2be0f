package result

import (
	"encoding/json"
	"fmt"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/plan"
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

	History        history.Result  `json:"history"`
	FaultIntervals []history.Fault `json:"fault_intervals,omitempty"`

	RetryCounts           map[string]int64 `json:"client_retry_counts"`
	ErrorCounts           map[string]int64 `json:"client_error_counts"`
	AdmittedRefusalCounts map[string]int64 `json:"admitted_viewer_refusals_by_region"`

	RaidJoins       *JoinBreakdown `json:"raid_join_breakdown,omitempty"`
	BackgroundJoins *JoinBreakdown `json:"background_join_breakdown,omitempty"`

	Phases []Phase        `json:"phases"`
	Faults []FaultFigures `json:"faults,omitempty"`
	// LongestRepair is the highest age of a repair that any server has reported.
	LongestRepair report.Milliseconds        `json:"longest_repair_ms,omitzero"`
	Roles         map[cluster.Role]RoleUsage `json:"usage_by_role"`
	Processes     []ProcessUsage             `json:"processes"`
	Hosts         []HostUsage                `json:"hosts"`
	HostOutliers  *HostOutliers              `json:"host_outliers,omitempty"`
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
	intervals := m.listCheckedFaults(conditions.ExternalFaults)
	details := Details{
		CoalesceResponses: m.plan.CoalesceResponses,
		HostCount:         len(m.plan.Hosts), WorkerCount: m.plan.GetWorkerCount(), MeasuredFrom: clock.ConvertToTime(0).Round(0),
		ClockError: report.ConvertDuration(clockError), ScheduleLag: m.ComputeScheduleLag(),
		History: m.checker.CheckPromises(history.CheckOptions{Faults: intervals, ClockError: clockError}), FaultIntervals: intervals,
		RetryCounts: client.RetryCounts, ErrorCounts: client.ErrorCounts, AdmittedRefusalCounts: client.AdmittedRefusalCounts,
		Phases: m.listPhases(), Faults: m.listFaultFigures(), LongestRepair: m.findLongestRepair(), Processes: m.sum.Processes,
		Roles:     summarizeRoles(m.sum.Processes, m.summarizePeriod(0, len(m.sum.Seconds)).deliveryCount),
		RaidJoins: m.buildBreakdown(client.RaidJoins), BackgroundJoins: m.buildBreakdown(client.BackgroundJoins),
		Hosts: m.listHosts(), MeasuredClockError: report.ConvertDuration(computeClockError(m.sum.HostUsages)),
	}

	m.describeViewers(details.History.Violations)
	details.HostOutliers = m.findHostOutliers(details.History)

	run := policy.NewRun(report.ModeRun)
	run.Access, run.SegmentBytes = m.plan.Access, m.plan.SegmentBytes
	run.WallSeconds = (m.plan.GetEndTime() - m.plan.Timeline.LoadStart).Seconds()
	run.CheckedPromises = []string{"saved", "one-content", "order", "freshness", "overload", "isolation"}
	run.ExcusedViolationCount = int64(details.History.ExcusedViolationCount)
	run.ViolationCount, run.ViolationCounts = int64(details.History.ViolationCount), make(map[string]int64)
	for clause, count := range details.History.ViolationCounts {
		run.ViolationCounts[string(clause)] = int64(count)
	}
	details.Failures = m.listFailures(details, conditions)
	run.InvalidReasons = m.listInvalidReasons(details)
	run.Details = map[string]any{detailsKey: details}

	measurements := *client.Measurements
	measurements.DroppedViewerCount = int64(details.History.DroppedViewerCount)
	for _, load := range m.sum.Seconds {
		measurements.CopyBytes += load.CopyBytes
		measurements.InterRegionCopyBytes += load.InterRegionCopyBytes
		measurements.IntercontinentalBytes += load.IntercontinentalBytes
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
			AudienceSize: load.AudienceSize, RaidViewerCount: raid.ViewerCount, RaidReplicaCount: raid.ReplicaCount,
			BusiestServerReplicaCount: load.ServerReplicaCount, CopyBytes: load.CopyBytes,
		}
	}
	return samples
}

package result

import (
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/plan"
)

const (
	// A run is invalid if its workers' timers fire later than these limits.
	maxScheduleLagP99 = 50 * time.Millisecond
	maxScheduleLag    = time.Second
	// maxLateInitialShare is the share of the initial viewers that may still be joining at time 0.
	maxLateInitialShare = 0.01
)

type reasonList []string

func (r *reasonList) addReason(applies bool, format string, arguments ...any) {
	if applies {
		*r = append(*r, fmt.Sprintf(format, arguments...))
	}
}

// listInvalidReasons returns details.Failures, and what distorts the figures.
func (m *Merger) listInvalidReasons(details Details) []string {
	reasons := reasonList(slices.Clone(details.Failures))
	addReason := reasons.addReason
	client, lag := m.sum.Client, details.ScheduleLag
	addReason(lag.P99 > report.ConvertDuration(maxScheduleLagP99) || lag.Max > report.ConvertDuration(maxScheduleLag),
		"the load generator was behind its schedule by %v ms at p99 and %v ms at most, expected at most %v and %v",
		lag.P99, lag.Max, maxScheduleLagP99, maxScheduleLag)
	addReason(client.ResourceFailureCount > 0,
		"the load generator had no file descriptor or port for %d requests", client.ResourceFailureCount)
	addReason(float64(client.LateInitialViewerCount) > maxLateInitialShare*float64(m.plan.Scenario.Scaling.ViewerCount),
		"%d of %d initial viewers had no segment when the measured period began",
		client.LateInitialViewerCount, m.plan.Scenario.Scaling.ViewerCount)
	addReason(client.MissingEntryListCount > 0, "%d viewers arrived before any node had served an entry list", client.MissingEntryListCount)
	addReason(details.History.UndecidedCount > 0,
		"%d failures during a fault are undecided, because its snapshot lacks their streams or the history their servers", details.History.UndecidedCount)
	return reasons
}

// listFailures returns the crashes, and each part of the workload that has not run or was not checked.
func (m *Merger) listFailures(details Details, conditions Conditions) []string {
	reasons := reasonList(slices.Clone(m.sum.Failures))
	addReason := reasons.addReason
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

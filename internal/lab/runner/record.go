package runner

import (
	"cmp"
	"path/filepath"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/runner/timetable"
	"bitlark.example/bitlark/internal/lab/workload"
)

// assignProfile returns the profile of the node or the worker with index, or nil if it is not profiled.
func (h *host) assignProfile(supervised *supervisedProcess, index int) *telemetry.Profile {
	stride := h.options.ProfileStride
	profile := &telemetry.Profile{
		PathPrefix: filepath.Join(cmp.Or(h.options.LogDirectory, h.directory), supervised.name),
		Start:      h.clock.ConvertToTime(0), End: h.clock.ConvertToTime(h.plan.Scenario.Duration),
	}
	switch {
	case h.options.Profile:
		return profile
	case stride == 0 || (index%stride != 0 && supervised.role != cluster.RoleMetadata): // etcd's leader differs from the others.
		return nil
	}
	profile.Start = h.plan.LoadStart
	for _, phase := range timetable.ListPhases(h.plan)[2:] {
		profile.Splits = append(profile.Splits, h.clock.ConvertToTime(phase.From))
	}
	supervised.profile = profile
	return profile
}

// buildRecord sums the measurements of this host by phase, once its workers have exited.
func (h *host) buildRecord(machine timetable.Machine, faults []result.Fault) *timetable.HostRecord {
	phases := timetable.ListPhases(h.plan)
	record := timetable.NewHostRecord(h.options.HostIndex, phases)
	record.Machine = machine
	start := timetable.Request{
		StartedAt: h.clock.ConvertToElapsed(h.nodesStartedAt), Latency: h.nodesReadyAt.Sub(h.nodesStartedAt), Server: workload.None,
	}
	if len(h.fleet.nodes) > 0 {
		record.Requests.RecordRequest(phases, record.Host, timetable.KindStart, start, nil)
	}
	for _, supervised := range h.processes {
		record.AddSamples(phases, h.clock, supervised.role, supervised.series.ListAllSamples())
		if supervised.profile != nil {
			record.AddProfiles(phases, supervised.role, supervised.profile)
		}
	}
	for _, fault := range faults {
		for _, id := range fault.Nodes {
			if node := h.fleet.nodesByID[id]; node != nil && node.Role == cluster.RoleServer && fault.End > fault.Start {
				record.AddReturn(phases, h.clock, fault.End, node.series.ListAllSamples())
			}
		}
	}
	record.TrimFunctions()
	return record
}

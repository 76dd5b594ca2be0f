package result

import (
	"cmp"
	"slices"

	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
)

// HostOutliers tells the effects of a slow host from those of the product. It has no effect on the verdict.
// Its keys are host names.
type HostOutliers struct {
	// ViolationsByServerHost lacks the violations that name no server.
	ViolationsByClientHost telemetry.Counts `json:"violations_by_client_host,omitempty"`
	ViolationsByServerHost telemetry.Counts `json:"violations_by_server_host,omitempty"`
	MaxScheduleLag         telemetry.Counts `json:"max_schedule_lag_ms"`
	StolenSeconds          telemetry.Counts `json:"stolen_core_seconds"`
	// UndisturbedRaidJoins omits unserved joins, and the viewers of the tenth of the hosts with the most stolen time.
	UndisturbedRaidJoins report.Percentiles `json:"undisturbed_raid_join_ms"`
}

// findHostOutliers returns nil for a run on one host.
func (m *Merger) findHostOutliers(verdict history.Result) *HostOutliers {
	if len(m.plan.Hosts) == 1 {
		return nil
	}
	outliers := &HostOutliers{ViolationsByClientHost: verdict.CountsBySource}
	for _, node := range m.plan.Nodes {
		if count := verdict.CountsByServer[node.GetAddress(plan.PortPublic)]; count > 0 {
			outliers.ViolationsByServerHost.AddCount(node.HostName, count)
		}
	}
	for _, usage := range m.sum.HostUsages {
		var total telemetry.HostSample
		for _, sample := range usage.Seconds {
			total.AddScaled(sample, 1)
		}
		outliers.StolenSeconds.AddCount(m.plan.Hosts[usage.Host], int(total.StolenCores))
		outliers.MaxScheduleLag.AddCount(m.plan.Hosts[usage.Host], int(usage.ScheduleLag.Max))
	}
	hosts := slices.SortedFunc(slices.Values(m.sum.Hosts), func(a, b int) int {
		return cmp.Or(outliers.StolenSeconds[m.plan.Hosts[b]]-outliers.StolenSeconds[m.plan.Hosts[a]], a-b)
	})
	joins := make(bucketCounts)
	for _, host := range hosts[len(hosts)/10:] {
		addCounts(joins, m.sum.Client.RaidJoins.ByLoadHost[host])
	}
	outliers.UndisturbedRaidJoins = joins.computePercentiles()
	return outliers
}

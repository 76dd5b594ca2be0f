package result

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/lab/report"
)

const maxListedGroups = 5

// JoinBreakdown says where the time of served joins went.
type JoinBreakdown struct {
	MeanStages map[string]report.Milliseconds `json:"mean_stage_ms"`
	// The other fields are for the slowest 1%, and the joins within 1% of the time of its fastest.
	SlowestCount      int64                          `json:"slowest_count"`
	SlowestMeanStages map[string]report.Milliseconds `json:"slowest_mean_stage_ms"`
	// Each list has the groups with the most of the slowest joins.
	LoadHosts   []JoinGroup `json:"slowest_by_load_host"`
	ServerHosts []JoinGroup `json:"slowest_by_server_host"`
	Servers     []JoinGroup `json:"slowest_by_server"`
}

// JoinGroup counts the joins of one host or server.
type JoinGroup struct {
	Name         string `json:"name"`
	SlowestCount int64  `json:"slowest_count"`
	Count        int64  `json:"count"`
}

// buildBreakdown returns nil without samples.
func (m *Merger) buildBreakdown(samples JoinSamples) *JoinBreakdown {
	var all, slowest stageSums
	for _, sums := range samples.Stages {
		all = all.addSums(sums)
	}
	if all.Count == 0 {
		return nil
	}
	var firstSlowBucket int
	for _, bucket := range slices.Backward(slices.Sorted(maps.Keys(samples.Stages))) {
		if 100*slowest.Count < all.Count {
			firstSlowBucket, slowest = bucket, slowest.addSums(samples.Stages[bucket])
		}
	}
	getHostName := func(host int) string { return m.plan.Hosts[host] }
	return &JoinBreakdown{
		MeanStages: all.computeMeans(), SlowestCount: slowest.Count, SlowestMeanStages: slowest.computeMeans(),
		LoadHosts:   samples.ByLoadHost.listSlowestGroups(firstSlowBucket, getHostName),
		ServerHosts: m.groupByServerHost(samples).listSlowestGroups(firstSlowBucket, getHostName),
		Servers:     samples.ByServer.listSlowestGroups(firstSlowBucket, func(node int) string { return string(m.plan.Nodes[node].ID) }),
	}
}

func (m *Merger) groupByServerHost(samples JoinSamples) groupedCounts {
	hosts := make(groupedCounts)
	for server, counts := range samples.ByServer {
		hosts.addBuckets(m.plan.Nodes[server].Host, counts)
	}
	return hosts
}

func (s stageSums) computeMeans() map[string]report.Milliseconds {
	means := make(map[string]report.Milliseconds)
	for stage := range stageCount {
		means[stage.String()] = report.ConvertDuration(time.Duration(s.Microseconds[stage]/s.Count) * time.Microsecond)
	}
	return means
}

func (g groupedCounts) listSlowestGroups(firstSlowBucket int, getName func(group int) string) []JoinGroup {
	var groups []JoinGroup
	for _, index := range slices.Sorted(maps.Keys(g)) {
		group := JoinGroup{Name: getName(index)}
		for bucket, count := range g[index] {
			if group.Count += count; bucket >= firstSlowBucket {
				group.SlowestCount += count
			}
		}
		if group.SlowestCount > 0 {
			groups = append(groups, group)
		}
	}
	slices.SortStableFunc(groups, func(a, b JoinGroup) int { return cmp.Compare(b.SlowestCount, a.SlowestCount) })
	return groups[:min(len(groups), maxListedGroups)]
}

func formatStages(means map[string]report.Milliseconds) string {
	var parts []string
	for stage := range stageCount {
		parts = append(parts, fmt.Sprint(stage, means[stage.String()]))
	}
	return strings.Join(parts, ", ") + " ms"
}

func formatGroups(groups []JoinGroup) string {
	var parts []string
	for _, group := range groups[:min(len(groups), maxPrintedNodes)] {
		parts = append(parts, fmt.Sprintf("%s %d of %d", group.Name, group.SlowestCount, group.Count))
	}
	return strings.Join(parts, ", ")
}

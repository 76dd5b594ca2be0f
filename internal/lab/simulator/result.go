package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
)

// joinRecord is one completed join, for the breakdown.
type joinRecord struct {
	// stages are in milliseconds, in the order of the fields of breakdown.
	stages                       [4]float32
	latency                      float32
	redirectCount                int16
	isRaid, isSpilled, isRefused bool
}

// finishJoin records v.join, whose first segment came from region current and arrived at time at,
// or workload.Never.
func (v *viewer) finishJoin(current *region, at time.Duration) {
	j, scenario := v.join, current.simulation.scenario
	if v.join = nil; j == nil || j.arrivedAt < 0 {
		return
	}
	current.finishedJoinCount++
	latency := workload.Never
	if at != workload.Never {
		latency = at - j.arrivedAt
	}
	if j.lostServer != nil {
		if v.stream.location.Live {
			report.RecordLatency(latency, &current.measurements.DisplacedResume)
		}
		return
	}
	outcome := report.Join{
		ArrivedAt: j.arrivedAt, Latency: latency, Region: v.region.index,
		RedirectCount: int(j.redirectCount), Refused: j.isRefused, Raid: j.isRaid, Slow: v.isSlow,
	}
	if at != workload.Never {
		if current != v.region {
			path := linksim.Path{RoundTrip: getClientRoundTrip(v.region, v.region.findRegionWithRoom(current)), RateBps: linksim.ReferenceRateBps}
			outcome.SpillFloor = linksim.ComputeJoinFloor(getClientRoundTrip(v.region, v.region), path, v.stream.segmentBytes)
		}
		convertDuration := func(duration time.Duration) float32 { return float32(report.ConvertDuration(duration)) }
		current.joins = append(current.joins, joinRecord{
			stages: [4]float32{
				convertDuration(j.admittedAt - j.arrivedAt), convertDuration(j.segmentReadyAt - j.admittedAt),
				convertDuration(j.grantedAt - j.segmentReadyAt), convertDuration(at - j.grantedAt),
			},
			latency: convertDuration(outcome.Latency), redirectCount: int16(j.redirectCount),
			isRaid: j.isRaid, isSpilled: current != v.region, isRefused: j.isRefused,
		})
	}
	current.measurements.RecordJoin(scenario, outcome)
}

// breakdown has the mean stage durations of a group of completed joins.
type breakdown struct {
	Group string `json:"group"`
	Count int    `json:"count"`
	// RoutingMs lasts until admission: the lookup, redirects, refusals and retries.
	RoutingMs float64 `json:"routing_ms"`
	// ReplicaWaitMs lasts until a new replica has its first segment.
	ReplicaWaitMs float64 `json:"replica_wait_ms"`
	// QueueWaitMs lasts until the egress scheduler's grant.
	QueueWaitMs float64 `json:"queue_wait_ms"`
	// TransferMs lasts until the last byte: slow start and the share of the link.
	TransferMs    float64 `json:"transfer_ms"`
	RedirectCount float64 `json:"mean_redirect_count"`
	SpilledShare  float64 `json:"spilled_share"`
	RefusedShare  float64 `json:"refused_share"`
}

// breakdownKey is the key of a []breakdown in the report's details.
const breakdownKey = "join_breakdown"

// FormatBreakdown returns the join stages of a report of SimulateWorkload as lines for a terminal.
func FormatBreakdown(result *report.Report) string {
	text := "  mean ms by stage          routing  replica    queue transfer redirects spilled refused\n"
	breakdowns, _ := result.Details[breakdownKey].([]breakdown)
	for _, b := range breakdowns {
		text += fmt.Sprintf("  %-24s %8.0f %8.0f %8.0f %8.0f %9.2f %6.1f%% %6.1f%%\n", b.Group,
			b.RoutingMs, b.ReplicaWaitMs, b.QueueWaitMs, b.TransferMs, b.RedirectCount, 100*b.SpilledShare, 100*b.RefusedShare)
	}
	return text
}

func computeBreakdown(group string, joins []joinRecord) breakdown {
	mean, weight := breakdown{Group: group, Count: len(joins)}, 1/float64(len(joins))
	for _, record := range joins {
		for index, total := range []*float64{&mean.RoutingMs, &mean.ReplicaWaitMs, &mean.QueueWaitMs, &mean.TransferMs} {
			*total += weight * float64(record.stages[index])
		}
		mean.RedirectCount += weight * float64(record.redirectCount)
		if record.isSpilled {
			mean.SpilledShare += weight
		}
		if record.isRefused {
			mean.RefusedShare += weight
		}
	}
	return mean
}

func (s *simulation) listBreakdowns() []breakdown {
	groups := make(map[bool][]joinRecord)
	for _, r := range s.regions {
		for _, record := range r.joins {
			groups[record.isRaid] = append(groups[record.isRaid], record)
		}
	}
	var breakdowns []breakdown
	for index, name := range []string{"raid", "background"} {
		joins := groups[index == 0]
		if len(joins) == 0 {
			continue
		}
		slices.SortFunc(joins, func(a, b joinRecord) int { return cmp.Compare(b.latency, a.latency) })
		breakdowns = append(breakdowns, computeBreakdown(name+", all", joins),
			computeBreakdown(name+", slowest 1%", joins[:1+len(joins)/100]),
			computeBreakdown(name+", slowest 0.1%", joins[:1+len(joins)/1000]))
	}
	return breakdowns
}

// sampleCluster runs at a barrier.
func (s *simulation) sampleCluster() report.ClusterSample {
	sample := report.ClusterSample{Second: int(s.now/time.Second) - 1}
	raidStream := s.scenario.FindRaidStream()
	for _, r := range s.regions {
		for _, holder := range r.servers {
			load := holder.budget.GetLoad()
			sample.ViewerCount += load.ViewerCount
			sample.ReplicaCount += len(holder.replicas)
			sample.BusiestServerShare = max(sample.BusiestServerShare, float64(load.ViewerBps)/float64(holder.member.CapacityBps))
			if held := holder.replicas[raidStream]; held != nil {
				sample.RaidReplicaCount++
				sample.RaidViewerCount += len(held.slots)
			}
		}
	}
	return sample
}

func (s *simulation) buildReport(wallTime time.Duration) *report.Report {
	unservedInitialCount := 0
	for _, v := range s.viewers {
		if v.join != nil && v.join.arrivedAt < 0 {
			unservedInitialCount++
		}
		v.finishJoin(v.region, workload.Never)
		for _, missed := range v.switches {
			v.startJoin(v.region, &join{arrivedAt: missed.At, isRaid: true})
			v.finishJoin(v.region, workload.Never)
		}
	}
	measurements := report.NewMeasurements(s.scenario)
	var lateDeliveryCount int64
	var control controlCounts
	for _, r := range s.regions {
		measurements.MergeMeasurements(r.measurements)
		lateDeliveryCount += r.lateDeliveryCount
		control.ReportCount += r.controlCounts.ReportCount
		control.ReplicaReportCount += r.controlCounts.ReplicaReportCount
		control.CommandCount += r.controlCounts.CommandCount
		control.ReplicaStartCount += r.controlCounts.ReplicaStartCount
	}
	run := s.options.Policy.NewRun(report.ModeSim)
	run.WallSeconds, run.SegmentBytes, run.CheckedPromises = wallTime.Seconds(), int(s.streams[0].segmentBytes), []string{}
	// Freshness under a fault depends on proofs and gap markers, which are not modeled.
	if !s.hasFaults {
		run.CheckedPromises, run.ViolationCount = []string{"freshness"}, lateDeliveryCount
		run.ViolationCounts = map[string]int64{"freshness": lateDeliveryCount}
	}
	run.Details = map[string]any{
		breakdownKey: s.listBreakdowns(), "control_counts": control, "unserved_initial_viewer_count": unservedInitialCount,
		"directories_per_region": s.options.DirectoryCount, "unmodeled_events": s.unmodeledEvents,
	}
	return report.BuildReport(s.scenario, run, measurements, s.samples)
}

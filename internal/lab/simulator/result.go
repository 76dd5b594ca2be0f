package simulator

import (
	"time"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
)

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

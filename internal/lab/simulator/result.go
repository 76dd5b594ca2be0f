package simulator

import (
	"cmp"
	"time"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
)

// finishJoin records v.join, whose first segment came from region source and arrived at time at. For a
// viewer that was never served, at is workload.Never.
func (v *viewer) finishJoin(at time.Duration, source *region, stages stageTimes) {
	j, r := v.join, v.region
	if v.join = nil; j == nil || j.arrivedAt < 0 {
		return
	}
	r.pendingJoinCount--
	latency := workload.Never
	if at != workload.Never {
		latency = at - j.arrivedAt
	}
	if j.isResume {
		if v.stream.location.Live {
			report.RecordLatency(latency, &r.measurements.DisplacedResume)
		}
		return
	}
	outcome := report.Join{
		ArrivedAt: j.arrivedAt, Latency: latency, Region: r.index,
		RedirectCount: int(j.redirectCount), Refused: j.isRefused, Raid: j.isRaid, Slow: v.isSlow,
	}
	if j.hasFailedRegion {
		outcome.FailedRegionFloor = v.computeRemoteFloor(0, r.findRegionWithRoom(false, cmp.Or(source, r))) // r may have recovered since.
	} else if at != workload.Never && source != r {
		outcome.SpillFloor = v.computeRemoteFloor(getClientRoundTrip(r, r), r.findRegionWithRoom(true, source))
	}
	if at != workload.Never {
		convertDuration := func(duration time.Duration) float32 { return float32(report.ConvertDuration(duration)) }
		r.joins = append(r.joins, joinRecord{
			stages: [4]float32{
				convertDuration(stages.admittedAt - j.arrivedAt), convertDuration(stages.segmentReadyAt - stages.admittedAt),
				convertDuration(stages.grantedAt - stages.segmentReadyAt), convertDuration(at - stages.grantedAt),
			},
			latency: convertDuration(outcome.Latency), redirectCount: int16(j.redirectCount),
			isRaid: j.isRaid, isSpilled: source != r, isRefused: j.isRefused,
		})
	}
	r.measurements.RecordJoin(r.simulation.scenario, outcome)
}

// computeRemoteFloor returns the shortest join at target.
func (v *viewer) computeRemoteFloor(redirectRoundTrip time.Duration, target *region) time.Duration {
	access := v.region.simulation.options.Access
	return linksim.ComputeJoinFloor(redirectRoundTrip, linksim.Path{
		RoundTrip: getClientRoundTrip(v.region, target), RateBps: linksim.ReferenceRateBps,
		InitialWindow: access.InitialWindow, TLS: access.UsesTLS(),
	}, v.stream.segmentBytes)
}

// countConnection records that a viewer of r has begun to open a connection to a running or paused node.
func (r *region) countConnection(at time.Duration) {
	if r.simulation.isMeasured(at) {
		r.measurements.Seconds[at/time.Second].ConnectionCount++
	}
}

// sampleCluster runs at a barrier.
func (s *simulation) sampleCluster() report.ClusterSample {
	sample := report.ClusterSample{Second: int(s.now/time.Second) - 1}
	raidStream := s.scenario.FindRaidStream()
	for _, r := range s.regions {
		sample.CopyBytes += r.measurements.CopyBytes - r.sampledCopyBytes
		r.sampledCopyBytes = r.measurements.CopyBytes
		for _, candidate := range r.servers {
			load := candidate.budget.GetLoad()
			sample.ViewerCount += load.ViewerCount
			sample.ReplicaCount += len(candidate.replicas)
			sample.BusiestServerReplicaCount = max(sample.BusiestServerReplicaCount, len(candidate.replicas))
			sample.BusiestServerShare = max(sample.BusiestServerShare, float64(load.ViewerBps)/float64(candidate.member.CapacityBps))
			if held := candidate.replicas[raidStream]; held != nil {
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
		v.finishJoin(workload.Never, nil, stageTimes{})
		for _, missed := range v.switches {
			v.join = &join{arrivedAt: missed.At, isRaid: true}
			v.finishJoin(workload.Never, nil, stageTimes{})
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
		control.StallCount += r.controlCounts.StallCount
	}
	run := s.options.Policy.NewRun(report.ModeSim)
	run.Access = s.options.Access
	run.WallSeconds, run.SegmentBytes, run.CheckedPromises = wallTime.Seconds(), int(s.streams[0].segmentBytes), []string{}
	// Freshness under a fault depends on proofs and gap markers, which are not modeled.
	if !s.hasFaults {
		run.CheckedPromises, run.ViolationCount = []string{"freshness"}, lateDeliveryCount
		run.ViolationCounts = map[string]int64{"freshness": lateDeliveryCount}
	}
	run.Details = map[string]any{
		breakdownKey: s.listBreakdowns(), "control_counts": control, "unserved_initial_viewer_count": unservedInitialCount,
		"directories_per_region": s.options.DirectoryCount, "unmodeled_events": s.unmodeledEvents,
		"backbone": s.computeBackboneFigures(), "peers": s.computePeerFigures(),
	}
	return report.BuildReport(s.scenario, run, measurements, s.samples)
}

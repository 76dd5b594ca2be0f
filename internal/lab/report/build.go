package report

import (
	"math"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/lab/workload"
)

const goodputWindowSeconds = 10

// BuildReport derives the report of a run. samples are ascending by Second and may have gaps.
func BuildReport(scenario *workload.Scenario, run Run, m *Measurements, samples []ClusterSample) *Report {
	var background Histogram
	background.MergeSamples(&m.BackgroundJoinInSurge)
	background.MergeSamples(&m.BackgroundJoinQuiet)
	r := &Report{
		Workload: scenario.Name, Scale: scenario.Scale, Seed: scenario.Seed, Scaling: scenario.Scaling,
		Run: run, Valid: len(run.InvalidReasons) == 0,
		RaidJoin: m.RaidJoin.ComputePercentiles(), RaidJoinByRegion: make(map[string]Percentiles),
		SpilledJoinAboveFloor: m.SpilledJoinAboveFloor.ComputePercentiles(), BackgroundJoin: background.ComputePercentiles(),
		BackgroundJoinInSurge: m.BackgroundJoinInSurge.ComputePercentiles(), BackgroundJoinQuiet: m.BackgroundJoinQuiet.ComputePercentiles(),
		RefusedShare: computeRatio(m.RefusedJoinCount, m.JoinCount), RefusedRaidJoinCount: m.RefusedRaidJoinCount,
		SkippedSegmentCount: m.SkippedSegmentCount, DroppedViewerCount: m.DroppedViewerCount,
		MovedViewerCount: m.MovedViewerCount, SlowViewerSkippedSegmentCount: m.SlowViewerSkippedSegmentCount,
		SlowViewerJoinCount: m.SlowViewerJoinCount, SlowViewerUnservedCount: m.SlowViewerUnservedCount,
		SavedToDelivered: m.SavedToDelivered.ComputePercentiles(), UploadAcknowledgement: m.UploadAcknowledgement.ComputePercentiles(),
		FailoverAcknowledgement: m.FailoverAcknowledgement.ComputePercentiles(), DisplacedResume: m.DisplacedResume.ComputePercentiles(),
		EncodedToDelivered: m.EncodedToDelivered.ComputePercentiles(), FailedRegionJoinAboveFloor: m.FailedRegionJoinAboveFloor.ComputePercentiles(),
		KeyRequest: m.KeyRequest.ComputePercentiles(), FirstSave: m.FirstSave.ComputePercentiles(),
		Lookup: m.Lookup.ComputePercentiles(), ReplicaFigures: computeReplicaFigures(scenario, run.ViewersPerReplica, samples),
	}
	for index, region := range scenario.Regions {
		percentiles := m.RaidJoinByRegion[index].ComputePercentiles()
		r.RaidJoinByRegion[region.Name] = percentiles
		r.RaidJoinWorstRegionP99 = max(r.RaidJoinWorstRegionP99, percentiles.P99)
	}
	var cumulativeCount int64
	for redirectCount, joinCount := range m.RedirectCounts {
		if cumulativeCount += joinCount; 100*cumulativeCount >= 99*m.JoinCount {
			r.RedirectsPerJoinP99 = redirectCount
			break
		}
	}
	r.InterRegionCopyGbps = ComputeGbps(m.InterRegionCopyBytes, scenario.Duration)
	r.IntercontinentalGbps = ComputeGbps(m.IntercontinentalBytes, scenario.Duration)
	r.addSeries(scenario, m, samples)
	r.AfterFault = computeFaultFigures(scenario, r.Series)
	return r
}

// ComputeGbps returns the mean rate of byteCount bytes during duration.
func ComputeGbps(byteCount int64, duration time.Duration) float64 {
	return 8 * float64(byteCount) / 1e9 / duration.Seconds()
}

func computeRatio(numerator, denominator int64) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}

// addSeries adds the time series and the figures that derive from it. A second without a cluster
// sample repeats the previous one.
func (r *Report) addSeries(scenario *workload.Scenario, m *Measurements, samples []ClusterSample) {
	var sample ClusterSample
	var deliveredBytes, windowBytes int64
	windowSeconds := min(goodputWindowSeconds, len(m.Seconds))
	windowCapacityBytes := scenario.ComputeCapacityBps(scenario.Regions...) / 8 * int64(windowSeconds)
	for index := range m.Seconds {
		for len(samples) > 0 && samples[0].Second <= index {
			sample, samples = samples[0], samples[1:]
		}
		sample.Second = index
		measured := &m.Seconds[index]
		second := Second{
			ClusterSample: sample, RaidJoin: measured.RaidJoin.ComputePercentiles(), BackgroundJoin: measured.BackgroundJoin.ComputePercentiles(),
			RefusedJoinCount: measured.RefusedJoinCount, DeliveryCount: measured.DeliveryCount, ConnectionCount: measured.ConnectionCount,
		}
		r.Series = append(r.Series, second)
		r.RaidJoinWorstSecondP99 = max(r.RaidJoinWorstSecondP99, second.RaidJoin.P99)
		r.InitialSlotCount, r.PeakSlotCount = r.Series[0].ViewerCount, max(r.PeakSlotCount, sample.ViewerCount)
		r.DeliveryCount += measured.DeliveryCount
		deliveredBytes += measured.DeliveredBytes
		windowBytes += measured.DeliveredBytes
		if index >= windowSeconds {
			windowBytes -= m.Seconds[index-windowSeconds].DeliveredBytes
		}
		r.PeakGoodputShare = max(r.PeakGoodputShare, computeRatio(windowBytes, windowCapacityBytes))
	}
	r.CopyBytesPerDeliveredByte = computeRatio(m.CopyBytes, deliveredBytes)
}

// ReplicaFigures describe the replica counts over time.
type ReplicaFigures struct {
	MeanReplicaCount float64 `json:"mean_replica_count"`
	// PeakServerReplicaCount is the most replicas that one server has had.
	PeakServerReplicaCount int `json:"peak_server_replica_count"`
	PeakRaidReplicaCount   int `json:"peak_raid_replica_count"`
	FinalRaidReplicaCount  int `json:"final_raid_replica_count"`
	// RaidReplicaReversalCount is the number of seconds in which the raid stream lost replicas
	// while a raid on it was arriving and its audience grew.
	RaidReplicaReversalCount int `json:"raid_replica_reversal_count"`
	// RaidReplicaShrinkTime is from the end of the raid stream's last leave event until it has at
	// most 1.5 times the replicas that its remaining audience would get afresh.
	RaidReplicaShrinkTime Milliseconds `json:"raid_replica_shrink_ms,omitzero"`
}

func computeReplicaFigures(scenario *workload.Scenario, viewersPerReplica int, samples []ClusterSample) ReplicaFigures {
	var figures ReplicaFigures
	raidStream := scenario.FindRaidStream()
	for index, sample := range samples {
		figures.MeanReplicaCount += float64(sample.ReplicaCount) / float64(len(samples))
		figures.PeakRaidReplicaCount = max(figures.PeakRaidReplicaCount, sample.RaidReplicaCount)
		figures.PeakServerReplicaCount = max(figures.PeakServerReplicaCount, sample.BusiestServerReplicaCount)
		figures.FinalRaidReplicaCount = sample.RaidReplicaCount
		at := time.Duration(sample.Second) * time.Second
		isArriving := slices.ContainsFunc(scenario.Events, func(event workload.Event) bool {
			return event.Type == workload.EventRaid && event.Stream == raidStream && at >= event.At && at < event.At+event.Over
		})
		previous := samples[max(index-1, 0)]
		if isArriving && sample.RaidViewerCount > previous.RaidViewerCount && sample.RaidReplicaCount < previous.RaidReplicaCount {
			figures.RaidReplicaReversalCount++
		}
	}
	for _, event := range scenario.Events {
		if event.Type == workload.EventLeave && event.Stream == raidStream && viewersPerReplica > 0 && len(samples) > 0 {
			figures.RaidReplicaShrinkTime = computeShrinkTime(scenario, viewersPerReplica, samples, event.At+event.Over)
		}
	}
	return figures
}

// computeShrinkTime takes the remaining audience to be the smallest one after leftAt, because
// silent viewers keep their slots until they expire.
func computeShrinkTime(scenario *workload.Scenario, viewersPerReplica int, samples []ClusterSample, leftAt time.Duration) Milliseconds {
	getEndTime := func(sample ClusterSample) time.Duration { return time.Duration(sample.Second+1) * time.Second }
	samples = slices.DeleteFunc(slices.Clone(samples), func(sample ClusterSample) bool { return getEndTime(sample) <= leftAt })
	remainingCount := math.MaxInt
	for _, sample := range samples {
		remainingCount = min(remainingCount, sample.RaidViewerCount)
	}
	freshCount := 0.0
	for _, region := range scenario.Regions {
		freshCount += min(float64(region.ServerCount), math.Ceil(float64(remainingCount)*region.ViewerShare/float64(viewersPerReplica)))
	}
	for _, sample := range samples {
		// The owner and the backup hold the stream even without an audience.
		if float64(sample.RaidReplicaCount) <= 1.5*max(freshCount, 2) {
			return ConvertDuration(getEndTime(sample) - leftAt)
		}
	}
	return Milliseconds(math.Inf(1))
}

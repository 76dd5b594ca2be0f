package result

import (
	"math"
	"time"

	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	// normalSeconds before a shortage define the normal figures.
	normalSeconds = 8
	// Rates are taken over whole segment durations, because large streams deliver in bursts.
	segmentSeconds = int(workload.SegmentDuration / time.Second)
	// A figure has recovered once it stays normal for stableSeconds, or until the run ends.
	stableSeconds         = 2 * segmentSeconds
	normalDeliveryShare   = 0.95
	normalJoinMedianRatio = 1.2
)

// ShortageFigures describes the whole fleet during and after one cpu_limit event.
type ShortageFigures struct {
	// CPUShare and DeliveryShare compare the nodes' CPU time and the deliveries with the normal ones.
	CPUShare             float64 `json:"measured_cpu_share"`
	DeliveryShare        float64 `json:"delivery_share"`
	ConnectionsPerViewer float64 `json:"new_connections_per_viewer"`
	// DeliveryRecovery is from the end of the shortage until 95% of the viewers get each segment.
	DeliveryRecovery report.Milliseconds `json:"delivery_recovery_ms"`
	// JoinRecovery is from the end until no join is refused, and their median is within 20% of normal.
	JoinRecovery report.Milliseconds `json:"join_recovery_ms"`
}

// periodFigures holds the means for each second of a period, and its joins.
type periodFigures struct {
	viewerCount, deliveryCount, connectionCount, nodeCores float64
	joins                                                  report.Histogram
	refusedJoinCount                                       int64
}

func (m *Merger) summarizePeriod(fromSecond, toSecond int) (period periodFigures) {
	toSecond = min(toSecond, len(m.sum.Seconds))
	weight := 1 / float64(toSecond-fromSecond)
	for second := fromSecond; second < toSecond; second++ {
		load, measured := m.sum.Seconds[second], &m.sum.Client.Measurements.Seconds[second]
		period.viewerCount += weight * float64(load.AudienceSize)
		period.connectionCount += weight * float64(measured.ConnectionCount)
		period.nodeCores += weight * load.NodeCPUTime.Seconds()
		period.deliveryCount += weight * float64(measured.DeliveryCount)
		period.refusedJoinCount += measured.RefusedJoinCount
		period.joins.MergeSamples(&measured.BackgroundJoin)
		period.joins.MergeSamples(&measured.RaidJoin)
	}
	return period
}

// computeShortageFigures returns nil if no deliveries were measured before event.
func (m *Merger) computeShortageFigures(event workload.Event) *ShortageFigures {
	start, end := int(event.At/time.Second), int(math.Ceil((event.At + event.For).Seconds()))
	normal, shortage := m.summarizePeriod(max(start-normalSeconds, start%segmentSeconds), start), m.summarizePeriod(start, end)
	if normal.deliveryCount == 0 || normal.viewerCount == 0 || normal.nodeCores == 0 {
		return nil
	}
	computeRecovery := func(isNormal func(periodFigures) bool) report.Milliseconds {
		recoveredAt, lastStart := end, len(m.sum.Seconds)-segmentSeconds
		for second := end; second <= min(recoveredAt+stableSeconds-segmentSeconds, lastStart); second++ {
			if !isNormal(m.summarizePeriod(second, second+segmentSeconds)) {
				recoveredAt = second + 1
			}
		}
		if recoveredAt > lastStart {
			return report.Milliseconds(math.Inf(1))
		}
		return report.ConvertDuration(time.Duration(recoveredAt)*time.Second - event.At - event.For)
	}
	return &ShortageFigures{
		CPUShare: shortage.nodeCores / normal.nodeCores, DeliveryShare: shortage.deliveryCount / normal.deliveryCount,
		ConnectionsPerViewer: shortage.connectionCount * float64(end-start) / normal.viewerCount,
		DeliveryRecovery: computeRecovery(func(period periodFigures) bool {
			return period.deliveryCount >= normalDeliveryShare*period.viewerCount*normal.deliveryCount/normal.viewerCount
		}),
		JoinRecovery: computeRecovery(func(period periodFigures) bool {
			return period.refusedJoinCount == 0 && period.joins.ComputeQuantile(0.5) <= normalJoinMedianRatio*normal.joins.ComputeQuantile(0.5)
		}),
	}
}

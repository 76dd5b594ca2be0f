package timetable

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/timing"
)

// Thresholds of the causes, against the median host.
const (
	minExtraStolenShare = 0.1
	minExtraBusyShare   = 0.15
	minExtraLossShare   = 0.01
	slowLatencyFactor   = 1.5
)

type hostFinish struct {
	host int
	hostRequests
}

// listFinishes returns the hosts in the order in which they completed the requests of group.
func listFinishes(group *requestGroup) []hostFinish {
	var finishes []hostFinish
	for host, requests := range group.Hosts {
		finishes = append(finishes, hostFinish{host, requests})
	}
	slices.SortFunc(finishes, func(a, b hostFinish) int {
		return cmp.Or(cmp.Compare(a.Last.getEndTime(), b.Last.getEndTime()), a.host-b.host)
	})
	return finishes
}

// findQuantileIndex returns the index of the nearest-rank quantile among count sorted values.
func findQuantileIndex(quantile float64, count int) int {
	return int(timing.ComputeRank(quantile, int64(count))) - 1
}

// findBulkEnd returns when 90% of the hosts had finished the clients' requests of a phase, at most its end.
func (f *formatter) findBulkEnd(index int) time.Duration {
	phase := f.phases[index]
	end := phase.From
	for _, kind := range phase.kinds {
		if finishes := listFinishes(f.requests.getGroup(index, kind)); len(finishes) > 0 && kind != KindRepair && kind != KindReturn {
			end = max(end, finishes[findQuantileIndex(0.9, len(finishes))].Last.getEndTime())
		}
	}
	if end == phase.From {
		return phase.To
	}
	return min(end, phase.To)
}

func (f *formatter) writeFinishes() {
	f.beginTable("Phases",
		"Seconds from the phase's start until the hosts had finished their served requests. The limit is the workload's schedule plus the fastest request.",
		"Phase", "Requests", "Hosts", "Limit", "Half", "90%", "Last", "Why the last tenth were last", "The last request", "Unserved")
	for index, phase := range f.phases {
		for _, kind := range phase.kinds {
			group := f.requests.getGroup(index, kind)
			finishes := listFinishes(group)
			if len(finishes) == 0 {
				continue
			}
			fastest, causes := workload.Never, telemetry.Counts{}
			var count, unservedCount int64
			for rank, finish := range finishes {
				count, unservedCount = count+finish.Count, unservedCount+finish.UnservedCount
				fastest = min(fastest, finish.Fastest)
				if rank >= min(findQuantileIndex(0.9, len(finishes))+1, len(finishes)-1) {
					causes.AddCount(f.findCause(group, finish), 1)
				}
			}
			// A slow request can complete just after its timeout, which makes a resume of no duration. A real one is a join.
			if fastestJoin := f.requests.getGroup(index, KindJoin).Latency.ComputeQuantile(0); kind == KindResume && !fastestJoin.IsInfinite() {
				fastest = max(fastest, time.Duration(float64(fastestJoin)*float64(time.Millisecond)))
			}
			formatQuantile := func(quantile float64) string {
				return formatSeconds(finishes[findQuantileIndex(quantile, len(finishes))].Last.getEndTime(), -phase.From)
			}
			f.writeRow(phase.formatLabel(), kind, len(finishes), formatSeconds(fastest, phase.Schedule),
				formatQuantile(0.5), formatQuantile(0.9), formatQuantile(1), causes.FormatLargest(), f.describeLast(phase, finishes[len(finishes)-1]),
				fmt.Sprintf("%d of %d", unservedCount, count))
		}
	}
}

func formatSeconds(duration, offset time.Duration) string {
	if duration == workload.Never {
		return "never"
	}
	return fmt.Sprintf("%.2f", (duration + offset).Seconds())
}

// hostCondition holds shares of a host's time and of its packets.
type hostCondition struct{ stolen, busy, lost float64 }

// measureCondition covers the time of request, up to faultEffectTime.
func (f *formatter) measureCondition(host int, request Request) hostCondition {
	sum, _ := f.sumMachine(host, request.StartedAt, request.StartedAt+min(request.Latency, faultEffectTime))
	return hostCondition{
		stolen: sum.computeShare(sum[columnStolen]), busy: sum.computeShare(sum.getBusyTime()),
		lost: divide(float64(sum[columnLosses]), float64(sum[columnPackets])),
	}
}

func (f *formatter) measureMedianCondition(request Request) hostCondition {
	var stolen, busy, lost []float64
	for host := range f.machines {
		condition := f.measureCondition(host, request)
		stolen, busy, lost = append(stolen, condition.stolen), append(busy, condition.busy), append(lost, condition.lost)
	}
	findMedian := func(shares []float64) float64 {
		if slices.Sort(shares); len(shares) == 0 {
			return 0
		}
		return shares[findQuantileIndex(0.5, len(shares))]
	}
	return hostCondition{findMedian(stolen), findMedian(busy), findMedian(lost)}
}

// findCause compares the host of the last request, and the host that served it, with the median host at that time.
func (f *formatter) findCause(group *requestGroup, finish hostFinish) string {
	last := finish.Last
	worst, median := f.measureCondition(finish.host, last), f.measureMedianCondition(last)
	if last.Server != workload.None {
		serving := f.measureCondition(f.Plan.Nodes[last.Server].Host, last)
		worst = hostCondition{max(worst.stolen, serving.stolen), max(worst.busy, serving.busy), max(worst.lost, serving.lost)}
	}
	switch {
	case group.Kind == KindRepair && f.isHitByFault(finish):
		return "fault"
	case last.Latency != workload.Never && 1000*last.Latency.Seconds() <= slowLatencyFactor*float64(group.Latency.ComputeQuantile(0.5)):
		return "usual duration"
	case worst.stolen >= median.stolen+minExtraStolenShare:
		return "slower machine"
	case f.isHitByFault(finish):
		return "fault"
	case worst.busy >= median.busy+minExtraBusyShare:
		return "more work"
	case worst.lost >= median.lost+minExtraLossShare:
		return "lost packets"
	}
	return "waiting for others"
}

// isHitByFault reports whether a fault was in effect during the last request at its server or, for a host's own operation, at its nodes.
func (f *formatter) isHitByFault(finish hostFinish) bool {
	last := finish.Last
	var involved []cluster.NodeID
	for index, node := range f.Plan.Nodes {
		if index == last.Server || (last.Server == workload.None && node.Host == finish.host) {
			involved = append(involved, node.ID)
		}
	}
	return slices.ContainsFunc(f.Faults, func(fault Fault) bool {
		isActive := fault.Start < last.getEndTime() && (fault.End > last.StartedAt || fault.End == fault.Start)
		return isActive && slices.ContainsFunc(involved, func(id cluster.NodeID) bool { return slices.Contains(fault.Nodes, id) })
	})
}

func (f *formatter) describeLast(phase Phase, finish hostFinish) string {
	last := finish.Last
	describeHost := func(host int) string {
		condition := f.measureCondition(host, last)
		return fmt.Sprintf("host %d (%.0f%% busy, %.0f%% stolen)", host, 100*condition.busy, 100*condition.stolen)
	}
	text := fmt.Sprintf("Began at %s, on %s", formatSeconds(last.StartedAt, -phase.From), describeHost(finish.host))
	if last.Server != workload.None {
		text += "; served by " + describeHost(f.Plan.Nodes[last.Server].Host)
	}
	return text
}

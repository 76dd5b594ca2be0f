package simulator

import (
	"math/bits"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/placement/backbone"
)

// boundSampleInterval is the time between two samples of the lower bound of intercontinental traffic.
const boundSampleInterval = 4 * time.Second

// regionLink is the first-in, first-out queue that all copies and saves from one region to another share.
// The sending region owns it.
type regionLink struct {
	capacityBps        int64 // 0 is unlimited.
	idleAt             time.Duration
	isIntercontinental bool
	// These cover the measured period. measuredBytes includes saveBytes.
	measuredBytes, saveBytes int64
	saveDelays               report.Histogram
}

// crossLink returns when a segment that has left a server of r at time at has also left the link to destination.
func (r *region) crossLink(destination *region, at time.Duration, byteCount int64) time.Duration {
	if destination == r {
		return at
	}
	link := &r.links[destination.index]
	if r.simulation.isMeasured(at) {
		link.measuredBytes += byteCount
		if r.measurements.InterRegionCopyBytes += byteCount; link.isIntercontinental {
			r.measurements.IntercontinentalBytes += byteCount
		}
	}
	if link.capacityBps == 0 {
		return at
	}
	// The segments of one step are not ordered by time, so the queue counts from the step's start.
	sendDuration := time.Duration(8 * float64(byteCount) / float64(link.capacityBps) * float64(time.Second))
	link.idleAt = max(link.idleAt, r.now) + sendDuration
	return max(link.idleAt, at+sendDuration)
}

// sendSave charges the link to the backup for one segment. Its delay is measured, and does not postpone the save.
func (r *region) sendSave(backup *region, at time.Duration, byteCount int64) {
	if sentAt := r.crossLink(backup, at, byteCount); r.simulation.isMeasured(at) {
		r.links[backup.index].saveBytes += byteCount
		r.links[backup.index].saveDelays.RecordDuration(sentAt-at, 1)
	}
}

// chooseRegionWithinLinks returns preferred, unless owner has used up its share of that link. It runs at a barrier.
func (s *simulation) chooseRegionWithinLinks(target *stream, owner *server, preferred *region) *region {
	candidates := []cluster.NodeID{preferred.servers[0].member.ID}
	for _, neighbor := range owner.region.neighbors[:min(2*backupRegionCount, len(owner.region.neighbors))] {
		candidates = append(candidates, neighbor.servers[0].member.ID)
	}
	backbone.SortBackups(s.roster, owner.member.ID, candidates, func(name string) int64 {
		saveBps := target.location.BitrateBps
		for _, held := range owner.replicas {
			if held.isOwner && held.stream != target && held.stream.backup.region.name == name {
				saveBps += held.stream.location.BitrateBps
			}
		}
		return saveBps
	})
	return s.serversByID[candidates[0]].region
}

// proposeSources is setSources, after a probe if the first of ids is in another region.
func (r *replica) proposeSources(at time.Duration, ids []cluster.NodeID) {
	own := r.server.region
	proposed, previous := own.simulation.serversByID[ids[0]], r.source
	if proposed.region == own || previous == nil {
		r.setSources(at, ids)
		return
	}
	delay := own.getRoundTrip(proposed.region) / 2
	own.scheduleCall(proposed.region, at+delay, func(at time.Duration) {
		if held := proposed.replicas[r.stream.index]; proposed.state == nodeRunning && held != nil && held.isCurrent {
			proposed.region.scheduleCall(own, at+delay, func(at time.Duration) {
				if !r.isRemoved && r.source == previous {
					r.setSources(at, ids)
				}
			})
		}
	})
}

// recordTransit follows the arrival of segment number from another region.
func (r *replica) recordTransit(at time.Duration, number int32) {
	own, savedAt := r.server.region, r.getSaveTime(number)
	roundTrip := max(own.getRoundTrip(r.source.region), min(own.getRoundTrip(r.stream.owner.region), own.getRoundTrip(r.stream.backup.region)))
	// A server dates a save too early by the one-way delay of the path.
	if isLate := backbone.IsTransitLate(at-savedAt+roundTrip/2, roundTrip); savedAt >= r.subscribedAt && isLate != r.isLate {
		r.isLate = isLate
		r.markChanged()
	}
}

// sampleIntercontinentalBound records the least traffic with which each stream reaches every continent that
// has one of its viewers and none of its origins. It runs at a barrier.
func (s *simulation) sampleIntercontinentalBound() {
	viewerContinents, originContinents := make([]uint8, len(s.streams)), make([]uint8, len(s.streams))
	for _, r := range s.regions {
		continent := uint8(1) << s.scenario.Regions[r.index].GetContinent()
		for _, holder := range r.servers {
			for index, held := range holder.replicas {
				if held.isOrigin {
					originContinents[index] |= continent
				} else if len(held.slots) > 0 {
					viewerContinents[index] |= continent
				}
			}
		}
	}
	var boundBps int64
	for index, continents := range viewerContinents {
		boundBps += int64(bits.OnesCount8(continents&^originContinents[index])) * s.streams[index].location.BitrateBps
	}
	s.boundSamplesBps = append(s.boundSamplesBps, boundBps)
}

// backboneFigures are means over the measured period.
type backboneFigures struct {
	BusiestLinkGbps float64 `json:"busiest_link_gbps"`
	// IntercontinentalGbps has copies only. The saves at backups depend on no audience.
	IntercontinentalGbps      float64 `json:"intercontinental_copy_gbps"`
	IntercontinentalBoundGbps float64 `json:"intercontinental_lower_bound_gbps"`
	// SaveLinkDelay is the time for which a save waits for, and occupies, the link to its backup.
	SaveLinkDelay report.Percentiles `json:"save_link_delay_ms"`
	// MeanSubscriberServerCount is the number of servers to which a server has sent copies during the run.
	MeanSubscriberServerCount float64 `json:"mean_subscriber_server_count"`
}

func (s *simulation) computeBackboneFigures() backboneFigures {
	var figures backboneFigures
	var saveDelays report.Histogram
	for _, r := range s.regions {
		for index := range r.links {
			rateGbps := report.ComputeGbps(r.links[index].measuredBytes, s.scenario.Duration)
			figures.BusiestLinkGbps = max(figures.BusiestLinkGbps, rateGbps)
			if r.links[index].isIntercontinental {
				figures.IntercontinentalGbps += rateGbps - report.ComputeGbps(r.links[index].saveBytes, s.scenario.Duration)
			}
			saveDelays.MergeSamples(&r.links[index].saveDelays)
		}
		for _, sender := range r.servers {
			figures.MeanSubscriberServerCount += float64(len(sender.connections)) / float64(len(s.serversByID))
		}
	}
	for _, boundBps := range s.boundSamplesBps {
		figures.IntercontinentalBoundGbps += float64(boundBps) / 1e9 / float64(len(s.boundSamplesBps))
	}
	figures.SaveLinkDelay = saveDelays.ComputePercentiles()
	return figures
}

package simulator

import (
	"math/bits"
	"time"

	"bitlark.example/bitlark/internal/lab/report"
)

// boundSampleInterval is the time between two samples of the lower bound of intercontinental traffic.
const boundSampleInterval = 4 * time.Second

// regionLink is the first-in, first-out queue that all copies and saves from one region to another share.
// The sending region owns it.
type regionLink struct {
	capacityBps int64 // 0 is unlimited.
	idleAt      time.Duration
	// measuredBytes and saveDelays cover the measured period.
	measuredBytes int64
	saveDelays    report.Histogram
}

// crossLink returns when a segment that has left a server of r at time at has also left the link to destination.
func (r *region) crossLink(destination *region, at time.Duration, byteCount int64) time.Duration {
	if destination == r {
		return at
	}
	link := &r.links[destination.index]
	if r.simulation.isMeasured(at) {
		link.measuredBytes += byteCount
		r.measurements.InterRegionCopyBytes += byteCount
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
		r.links[backup.index].saveDelays.RecordDuration(sentAt-at, 1)
	}
}

// sampleIntercontinentalBound records the least traffic with which each stream reaches every continent that
// has one of its viewers or origins. It runs at a barrier.
func (s *simulation) sampleIntercontinentalBound() {
	continentSets := make([]uint8, len(s.streams))
	for _, r := range s.regions {
		continent := uint8(1) << s.scenario.Regions[r.index].GetContinent()
		for _, holder := range r.servers {
			for index, held := range holder.replicas {
				if held.isOrigin || len(held.slots) > 0 {
					continentSets[index] |= continent
				}
			}
		}
	}
	var boundBps int64
	for index, continents := range continentSets {
		boundBps += int64(max(bits.OnesCount8(continents)-1, 0)) * s.streams[index].location.BitrateBps
	}
	s.boundSamplesBps = append(s.boundSamplesBps, boundBps)
}

// backboneFigures are means over the measured period, and include the saves at backups.
type backboneFigures struct {
	BusiestLinkGbps           float64 `json:"busiest_link_gbps"`
	IntercontinentalGbps      float64 `json:"intercontinental_gbps"`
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
			if s.scenario.Regions[index].GetContinent() != s.scenario.Regions[r.index].GetContinent() {
				figures.IntercontinentalGbps += rateGbps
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

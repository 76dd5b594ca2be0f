package placement

import (
	"math"
	"sync/atomic"
)

const (
	// shareScale is the fixed-point representation of 1 in atomic integers.
	shareScale = 1 << 16
	// demandDecay is the share of the moving sums that survives one PlanInterval.
	demandDecay = 0.7
	// priorRedirectCount is the strength of the assumption that viewers follow redirects.
	priorRedirectCount = 4
	// maxStreamCapacityShare limits the share of a server's capacity that one replica is planned
	// to use, which matters on servers that are small relative to the bitrate.
	maxStreamCapacityShare = 0.1
	minViewersPerReplica   = 10
	// negligibleSum is the moving sum of viewers below which a stream needs no further planning round.
	negligibleSum = 1.5
)

// demand estimates the audience of one stream in this region.
type demand struct {
	surge surgeDetector

	// Lookups use these without a lock.
	redirectCount         atomic.Int32 // This node's redirects in the current PlanInterval.
	previousRedirectCount atomic.Int32
	// spillCount is a moving sum of this node's redirects to servers of other regions.
	spillCount atomic.Int32
	// weight is the region's admissions per redirect of this node, in parts per shareScale. It is
	// near the number of directory nodes in a raid, and near 0 if nobody follows the redirects.
	weight atomic.Int32
	// replicaTarget is the replica count that reported viewers and their trend justify.
	replicaTarget atomic.Int32

	// Only the serialized methods use these.
	viewerCount int
	redirectSum float32 // Moving sum of the redirects whose viewers have had time to be reported.
	admittedSum float32 // Moving sum of the reported admissions.
	growthSum   float32 // Moving sum of the changes to viewerCount.
}

// updateForecast closes one PlanInterval and returns the forecast viewer count.
func (d *demand) updateForecast(settings *Settings, directoryCount int) int {
	d.redirectSum += float32(d.previousRedirectCount.Swap(d.redirectCount.Swap(0)))
	weight := (d.admittedSum + priorRedirectCount) / (d.redirectSum + priorRedirectCount)
	d.weight.Store(int32(min(weight, float32(directoryCount)) * shareScale))
	growthPerInterval := float64(max(d.growthSum, 0)) * (1 - demandDecay)
	d.spillCount.Store(int32(float64(d.spillCount.Load()) * demandDecay))
	d.redirectSum *= demandDecay
	d.admittedSum *= demandDecay
	d.growthSum *= demandDecay
	return d.viewerCount + int(growthPerInterval*float64(settings.ForecastHorizon)/float64(PlanInterval))
}

// resetIfIdle clears the moving sums and returns true if they no longer affect any decision.
func (d *demand) resetIfIdle() bool {
	if d.previousRedirectCount.Load() > 0 || d.spillCount.Load() > 0 || max(d.redirectSum, d.admittedSum, d.growthSum) > negligibleSum {
		return false
	}
	d.redirectSum, d.admittedSum, d.growthSum = 0, 0, 0
	d.weight.Store(shareScale)
	return true
}

// computeSpeculativeTarget returns the replica count that this node's recent redirects justify.
// It reacts within a few lookups, long before a report can.
func (d *demand) computeSpeculativeTarget(settings *Settings, redirectsPerReplica float64) int {
	recentCount := int64(d.redirectCount.Load() + d.previousRedirectCount.Load())
	followedCount := float64(recentCount * int64(min(d.weight.Load(), shareScale)) / shareScale)
	return min(1+int(followedCount/redirectsPerReplica), int(d.replicaTarget.Load())+settings.MaxSpeculativeReplicas)
}

// computeSpillSpread returns the number of servers of one other region over which the stream's
// spilled viewers are spread.
func (d *demand) computeSpillSpread(redirectsPerReplica float64) int {
	return max(int(d.replicaTarget.Load()), 1+int(float64(d.spillCount.Load())/redirectsPerReplica))
}

// computeReplicaCount returns the replicas that viewerCount viewers of bitrateBps need on servers
// of capacityBps.
func computeReplicaCount(settings *Settings, viewerCount float64, bitrateBps, capacityBps int64) int {
	capacityLimit := max(maxStreamCapacityShare*float64(capacityBps)/float64(bitrateBps), minViewersPerReplica)
	return int(math.Ceil(viewerCount / min(float64(settings.ViewersPerReplica), capacityLimit)))
}

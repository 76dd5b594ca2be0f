package placement

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// instant is the time since a policy's first call. Unlike time.Time it fits an atomic integer,
// and unlike Unix time it is monotonic.
type instant = time.Duration

const (
	// redirectTransitTime estimates how long a redirected viewer takes to reach its server.
	redirectTransitTime = 60 * time.Millisecond
	// ampleCapacityShare is the free share of capacity above which unconfirmed redirects alone
	// never make a server count as full.
	ampleCapacityShare = 0.05
	// drawSampleSize bounds the candidates that one weighted draw examines.
	drawSampleSize = 8
)

// budget is this node's estimate of one server's free capacity. Lookups use it without a lock.
type budget struct {
	capacityBps      atomic.Int64
	expiresAt        atomic.Int64 // An instant. The server gets no viewers from then on.
	contendedUntil   atomic.Int64 // An instant. The server has refused a viewer recently.
	newViewerFreeBps atomic.Int64
	displacedFreeBps atomic.Int64
	pendingBps       atomic.Int64 // Redirected to the server and not yet in its report.
	isSlow           atomic.Bool  // The server is in Policy.GetSlowServers of its region.
}

func (b *budget) isAvailable(now instant) bool {
	return now < instant(b.expiresAt.Load()) && b.capacityBps.Load() > 0
}

// isConnected reports whether the server has an open report session and is not draining.
func (b *budget) isConnected() bool { return b.isAvailable(0) }

func (b *budget) isUsable(now instant, acceptsLateReport bool) bool {
	return b.isAvailable(now) || acceptsLateReport && b.isConnected()
}

func (b *budget) isEligible(now instant, mode estimateMode) bool {
	return b.isUsable(now, mode.acceptsLateReport) && (!mode.excludesSlowServers || !b.isSlow.Load())
}

func (b *budget) isContended(now instant) bool { return now < instant(b.contendedUntil.Load()) }

// estimateMode selects how cautious an estimate of free capacity is.
type estimateMode struct {
	kind       ViewerKind
	bitrateBps int64
	// reserveShare of the server's capacity counts as taken.
	reserveShare float64
	// lenient lets a server with ample reported capacity take a viewer whatever is pending.
	lenient bool
	// acceptsLateReport uses the last report of a connected server whatever its age.
	acceptsLateReport bool
	// excludesSlowServers makes a slow server count as full.
	excludesSlowServers bool
}

// estimateFreeBps returns the capacity left for a viewer, or 0 if the viewer does not fit.
func (b *budget) estimateFreeBps(now instant, mode estimateMode) int64 {
	reportedBps, capacityBps := b.newViewerFreeBps.Load(), float64(b.capacityBps.Load())
	if mode.kind == ViewerDisplaced {
		reportedBps = b.displacedFreeBps.Load()
	}
	if reportedBps < mode.bitrateBps || !b.isEligible(now, mode) {
		return 0
	}
	if freeBps := reportedBps - b.pendingBps.Load() - int64(mode.reserveShare*capacityBps); freeBps >= mode.bitrateBps {
		return freeBps
	}
	if mode.lenient && float64(reportedBps) > ampleCapacityShare*capacityBps && !b.isContended(now) {
		return mode.bitrateBps
	}
	return 0
}

// settlePending keeps the part of pendingBps that a report cannot include yet, assuming a
// constant rate of redirects during the elapsed time since the previous report.
func (b *budget) settlePending(elapsed time.Duration) {
	settledShare := float64(elapsed) / float64(elapsed+redirectTransitTime)
	b.pendingBps.Add(-int64(math.Ceil(float64(b.pendingBps.Load()) * settledShare)))
}

// drawWeighted returns an index below count with a probability that grows with its weight, or -1
// if every weight is 0. It examines a random sample, and all indexes only if the sample fails.
func drawWeighted(random *rand.Rand, count int, getWeight func(index int) int64) int {
	chosenIndex, totalWeight := -1, int64(0)
	consider := func(index int) {
		if weight := getWeight(index); weight > 0 {
			totalWeight += weight
			if weight == totalWeight || random.Int64N(totalWeight) < weight {
				chosenIndex = index
			}
		}
	}
	if count > drawSampleSize {
		for range drawSampleSize {
			consider(random.IntN(count))
		}
	}
	if chosenIndex < 0 {
		for index := range count {
			consider(index)
		}
	}
	return chosenIndex
}

// mixHashes returns the rendezvous score of two precomputed hashes (the SplitMix64 finalizer).
func mixHashes(first, second uint64) uint64 {
	mixed := first ^ second
	mixed = (mixed ^ mixed>>30) * 0xbf58476d1ce4e5b9
	mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
	return mixed ^ mixed>>31
}

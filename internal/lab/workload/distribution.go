package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

const (
	maxZipfExponent = 8
	// smallStreamViewers is the size under which a stream counts as small in the Zipf refit.
	smallStreamViewers = 10
)

func sumValues(values []float64) float64 {
	sum := 0.0
	for _, value := range values {
		sum += value
	}
	return sum
}

// normalizeWeights returns weights scaled to a sum of 1, or defaults if weights is empty.
func normalizeWeights(weights, defaults []float64) []float64 {
	if len(weights) == 0 {
		weights = defaults
	}
	shares, sum := slices.Clone(weights), sumValues(weights)
	for index := range shares {
		shares[index] /= sum
	}
	return shares
}

// apportionCount splits total in proportion to weights by largest remainder.
func apportionCount(total int, weights []float64) []int {
	counts, remainders, order := make([]int, len(weights)), make([]float64, len(weights)), make([]int, len(weights))
	sum, unassigned := sumValues(weights), total
	if sum == 0 {
		return counts
	}
	for index, weight := range weights {
		whole, remainder := math.Modf(float64(total) * weight / sum)
		counts[index], remainders[index], order[index] = int(whole), remainder, index
		unassigned -= counts[index]
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(remainders[b], remainders[a]) })
	for _, index := range order[:unassigned] {
		counts[index]++
	}
	return counts
}

// findMinimumIndex returns the first index below count with the lowest cost.
func findMinimumIndex(count int, computeCost func(index int) float64) int {
	best, bestCost := 0, math.Inf(1)
	for index := range count {
		if cost := computeCost(index); cost < bestCost {
			best, bestCost = index, cost
		}
	}
	return best
}

// computeZipfSizes returns the viewers per stream by rank. No size exceeds limit, and the sizes
// add up to viewerCount if the limit allows it.
func computeZipfSizes(streamCount, viewerCount, limit int, exponent float64) []int {
	weights, suffixSums := make([]float64, streamCount), make([]float64, streamCount+1)
	for index := streamCount - 1; index >= 0; index-- {
		weights[index] = math.Pow(float64(index+1), -exponent)
		suffixSums[index] = suffixSums[index+1] + weights[index]
	}
	var sizes []int
	for index := 0; index < streamCount && float64(viewerCount)*weights[index]/suffixSums[index] >= float64(limit); index++ {
		sizes = append(sizes, limit)
		viewerCount -= limit
	}
	return append(sizes, apportionCount(viewerCount, weights[len(sizes):])...)
}

func computeSmallStreamShare(sizes []int) float64 {
	largeCount := sort.Search(len(sizes), func(index int) bool { return sizes[index] < smallStreamViewers })
	return 1 - float64(largeCount)/float64(len(sizes))
}

// refitZipfExponent returns an exponent at which expectedShare of the streams are small.
func refitZipfExponent(streamCount, viewerCount, limit int, exponent, expectedShare float64) float64 {
	computeShare := func(exponent float64) float64 {
		return computeSmallStreamShare(computeZipfSizes(streamCount, viewerCount, limit, exponent))
	}
	if math.Abs(computeShare(exponent)-expectedShare) < 0.005 {
		return exponent
	}
	low, high := 0.0, float64(maxZipfExponent)
	for range 14 {
		if middle := (low + high) / 2; computeShare(middle) <= expectedShare {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// sampler holds cumulative weights.
type sampler []float64

func newSampler(weights []float64) sampler {
	cumulative, sum := make(sampler, len(weights)), 0.0
	for index, weight := range weights {
		sum += weight
		cumulative[index] = sum
	}
	return cumulative
}

// drawIndex returns an index with probability proportional to its weight.
func (s sampler) drawIndex(random *rand.Rand) int {
	point := random.Float64() * s[len(s)-1]
	return sort.Search(len(s)-1, func(index int) bool { return s[index] > point })
}

// drawEndTime returns start plus an exponential lifetime, or Never if mean is 0 or the result is
// not before horizon.
func drawEndTime(random *rand.Rand, start, mean, horizon time.Duration) time.Duration {
	lifetime := random.ExpFloat64() * float64(mean)
	if mean == 0 || lifetime >= float64(horizon-start) {
		return Never
	}
	return start + time.Duration(lifetime)
}

// ComputePeakSpread returns the time over which uniform arrivals have the event's peak rate.
func (e *Event) ComputePeakSpread() time.Duration {
	switch e.Shape {
	case ShapeStep:
		return 0
	case ShapeFrontLoaded:
		return time.Duration((1 - math.Exp(-4)) * float64(e.Over) / 4)
	default:
		return e.Over
	}
}

// drawOffset returns the time from the start of an event to one of its arrivals.
func drawOffset(random *rand.Rand, shape Shape, over time.Duration) time.Duration {
	switch shape {
	case ShapeStep:
		return 0
	case ShapeFrontLoaded:
		// Exponential decay with time constant over/4, truncated at over.
		return time.Duration(-math.Log(1-random.Float64()*(1-math.Exp(-4))) * float64(over) / 4)
	default:
		return time.Duration(random.Float64() * float64(over))
	}
}

package timing

import (
	"math"
	"time"
)

// ComputeRank returns the position, from 1, of the nearest-rank quantile among sampleCount samples.
func ComputeRank(quantile float64, sampleCount int64) int64 {
	const roundingError = 1e-9 // 0.07 * 100 is above 7 in floating point.
	return max(1, int64(math.Ceil(quantile*float64(sampleCount)-roundingError)))
}

// GetQuantile returns the nearest-rank quantile of ascending, which must not be empty.
func GetQuantile(ascending []time.Duration, quantile float64) time.Duration {
	return ascending[ComputeRank(quantile, int64(len(ascending)))-1]
}

package timing

import (
	"math"
	"time"
)

// ComputeDecay returns the share of a value that remains after elapsed, in an exponential decay
// with timeConstant.
func ComputeDecay(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / timeConstant.Seconds())
}

package idle

import (
	"math/rand/v2"
	"runtime"
)

// meanCallsPerYield makes yields rare, because each one wakes another thread.
const meanCallsPerYield = 8

// YieldSometimes is called by each goroutine of a chain in which one wakes the next. The chain would
// otherwise keep its processor until it ends.
func YieldSometimes() {
	if rand.N(meanCallsPerYield) == 0 {
		runtime.Gosched()
	}
}

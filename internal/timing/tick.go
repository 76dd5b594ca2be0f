package timing

import (
	"context"
	"time"
)

// tickOrigin differs between processes, so the nodes of a fleet do not wake together.
var tickOrigin = time.Now()

// GetTimeUntilTick returns the time until the next multiple of interval since the start of the process.
// Periodic loops that use it share their thread wake-ups, which cost more than most iterations
// (journal/background-cost.md). It returns interval under a virtual clock that precedes that start.
func GetTimeUntilTick(interval time.Duration) time.Duration {
	return interval - max(time.Since(tickOrigin), 0)%interval
}

// WaitForTick is SleepFor with the duration GetTimeUntilTick(interval).
func WaitForTick(ctx context.Context, interval time.Duration) bool {
	return SleepFor(ctx, GetTimeUntilTick(interval))
}

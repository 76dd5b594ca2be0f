// Package timing provides delays that a context can interrupt.
package timing

import (
	"context"
	"time"
)

// SleepFor returns true after duration, or false as soon as ctx ends.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

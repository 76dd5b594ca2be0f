// Package timing provides delays that a context can interrupt, comparisons of instants, and
// quantiles of durations.
package timing

import (
	"context"
	"time"
)

// SleepFor returns true after duration, or false as soon as ctx ends.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	return WaitForChange(ctx, nil, duration) == nil
}

// WaitForChange returns nil once changed is closed or timeout has elapsed, and ctx.Err() if ctx
// has ended.
func WaitForChange(ctx context.Context, changed <-chan struct{}, timeout time.Duration) error {
	if timeout <= 0 { // Under synctest, an expired timer can crash the race detector (journal/bug-flaky-unit-tests.md).
		return ctx.Err()
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-changed:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}

package admin

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestConcurrentCallersShareOneComputation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache cachedValue[int32]
		var computationCount atomic.Int32
		getValue := func(delay time.Duration) int32 {
			time.Sleep(delay)
			ctx, cancel := context.WithCancel(t.Context())
			cancel() // A caller that has left must not spoil the result for the others.
			return cache.getValue(ctx, cacheLifetime, func(ctx context.Context) int32 {
				if time.Sleep(2 * cacheLifetime); ctx.Err() != nil {
					return -1
				}
				return computationCount.Add(1)
			})
		}
		actual := mapConcurrently([]time.Duration{0, 3 * cacheLifetime / 2, 5 * cacheLifetime / 2, 4 * cacheLifetime}, getValue)
		if expected := []int32{1, 1, 1, 2}; !slices.Equal(actual, expected) {
			t.Errorf("values = %v, expected %v", actual, expected)
		}
	})
}

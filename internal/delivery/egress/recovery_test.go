package egress

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepairLeavesAnIdleLinkBeyondItsPace(t *testing.T) {
	const duration = 10 * time.Second
	for reservedBps, expectedBps := range map[int64]float64{1e6: 200e6, 1e9: 1.6e9} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := New(Options{CapacityBps: capacityBps})
			scheduler.SetReservedRates(0, reservedBps)
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var grantCount atomic.Int64
			var fetches sync.WaitGroup
			for range 8 {
				fetches.Go(func() {
					for scheduler.AcquireGrant(ctx, ClassRepair, segmentBytes, time.Now().Add(time.Minute)) == nil && ctx.Err() == nil {
						if grantCount.Add(1) > capacityBps/8/segmentBytes { // Virtual time would not advance.
							cancel()
						}
					}
				})
			}
			fetches.Wait()
			if actualBps := float64(8*segmentBytes*grantCount.Load()) / duration.Seconds(); actualBps < 0.98*expectedBps || actualBps > 1.02*expectedBps {
				t.Errorf("with a reservation of %d bit/s the repair got %.0f, expected %.0f", reservedBps, actualBps, expectedBps)
			}
		})
	}
}

func TestDeferredCatchUpAndPacedRepairBlockNoOtherClass(t *testing.T) {
	queue := NewQueue[string](capacityBps)
	queue.DeferCatchUp(time.Second)
	queue.LimitRepair(0, 4*segmentBytes)
	pushBatch(queue, 0, ClassRepair, 2, farDeadline)
	popAll(queue, 0)
	for _, class := range []Class{ClassCatchUp, ClassWindow, ClassLive} {
		pushBatch(queue, 0, class, 1, farDeadline)
	}
	end, grants := drainQueue(queue, 0, 0)
	var actual []Class
	for _, grant := range grants {
		actual = append(actual, grant.Item.Class)
	}
	if expected := []Class{ClassLive, ClassWindow, ClassCatchUp, ClassRepair}; !slices.Equal(actual, expected) || end != 2*time.Second {
		t.Errorf("grants = %v until %v, expected %v until 2s", actual, end, expected)
	}
}

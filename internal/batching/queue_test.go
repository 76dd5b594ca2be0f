package batching_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/batching"
)

func TestGoodputStaysAtCapacityInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCost, overloadFactor, duration = 10 * time.Millisecond, 5, 20 * time.Second
		store := make(chan struct{}, 1) // Like etcd, it applies one batch at a time, and cancels none.
		limits := batching.Limits{Delay: time.Millisecond, MaxBatchSize: 8, MaxInFlightCount: 4}
		queue := batching.NewQueue(limits, func(_ context.Context, inputs []int) ([]int, error) {
			store <- struct{}{}
			time.Sleep(requestCost * time.Duration(len(inputs)))
			<-store
			return inputs, nil
		})
		var successCount atomic.Int64
		var calls sync.WaitGroup
		const capacity = int64(duration / requestCost)
		for index := range int(overloadFactor * capacity) {
			time.Sleep(requestCost / overloadFactor)
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if output, err := queue.SubmitRequest(ctx, batching.Request[int]{Input: index, Size: 1}); err == nil && output == index {
					successCount.Add(1)
				}
			})
		}
		calls.Wait()
		time.Sleep(time.Second)
		if actual := successCount.Load(); actual < capacity || len(store) > 0 {
			t.Errorf("%d requests succeeded and %d batches still run, expected at least %d and 0", actual, len(store), capacity)
		}
	})
}

func TestRequestNeverFollowsAWriteOfItsComparedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batchSizes []int
		limits := batching.Limits{Delay: time.Millisecond, MaxBatchSize: 8, MaxInFlightCount: 1}
		queue := batching.NewQueue(limits, func(_ context.Context, inputs []string) ([]string, error) {
			batchSizes = append(batchSizes, len(inputs))
			return inputs, nil
		})
		var calls sync.WaitGroup
		for _, key := range []string{"a", "a", "a", "b", "b", "c"} {
			calls.Go(func() {
				if _, err := queue.SubmitRequest(t.Context(), batching.Request[string]{Size: 1, ComparedKeys: []string{key}, WrittenKeys: []string{key, "shared"}}); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
		if expected := []int{3, 2, 1}; !slices.Equal(batchSizes, expected) {
			t.Errorf("batch sizes = %v, expected %v", batchSizes, expected)
		}
	})
}

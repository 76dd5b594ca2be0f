package cpu

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestProcessorCountFollowsLoadAndDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cpuTime atomic.Int64
		var hasOne, isCollectionNear atomic.Bool
		queue := NewQueue()
		ctx, cancel := context.WithCancel(t.Context())
		collectGarbage := func() {
			if hasOne.Load() || !isCollectionNear.Load() {
				t.Errorf("a collection has started with one processor = %t and a forecast = %t", hasOne.Load(), isCollectionNear.Load())
			}
			time.Sleep(3 * sampleInterval)
			isCollectionNear.Store(false)
		}
		readCPUTime := func() time.Duration { return time.Duration(cpuTime.Load()) }
		go queue.scaleProcessors(ctx, readCPUTime, isCollectionNear.Load, collectGarbage, func(needsAll bool) { hasOne.Store(!needsAll) })
		checkCount := func(cause string, expectsOne bool) {
			t.Helper()
			if synctest.Wait(); hasOne.Load() != expectsOne {
				t.Errorf("after %s: uses one processor = %t, expected %t", cause, !expectsOne, expectsOne)
			}
		}
		applyLoad := func(coreCount float64, delay time.Duration) {
			for range 3 * sampleInterval / time.Millisecond {
				cpuTime.Add(int64(coreCount * float64(time.Millisecond)))
				queue.RecordDelay(delay)
				time.Sleep(time.Millisecond)
				if delay >= MinQueueDelay {
					checkCount("a delay", false)
				}
			}
		}
		applyLoad(0.5, MinQueueDelay/2)
		checkCount("a light load", true)
		applyLoad(0.9, 0)
		checkCount("a high load", false)
		applyLoad(0.1, 0)
		checkCount("the end of that load", true)
		applyLoad(0.1, MinQueueDelay)
		applyLoad(0.1, 0)
		checkCount("the end of the delays", true)
		isCollectionNear.Store(true)
		applyLoad(0.1, 0)
		checkCount("the approach of a garbage collection", false)
		applyLoad(0.1, 0)
		applyLoad(0.1, 0)
		checkCount("that collection", true)
		cancel()
		checkCount("the end of the context", false)
	})
}

func TestBacklogOfShortTasksCountsAsDelay(t *testing.T) {
	queue := NewQueue()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = queue.Run(t.Context()) })
	var submitDelivery func()
	submitDelivery = func() { queue.SubmitTask(ClassDelivery, submitDelivery) }
	submitDelivery()
	select {
	case <-queue.delayed:
	case <-time.After(10 * time.Second):
		t.Error("a queue that was never empty recorded no delay")
	}
}

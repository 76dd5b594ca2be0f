package egress

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func addSegment(scheduler *Scheduler, changed chan struct{}, size int) {
	added := &segment.Segment{Body: make([]byte, size)}
	added.SavedAt = time.Now()
	close(changed)
	scheduler.ResumeWaiters(changed, added)
}

func checkWaiterCount(scheduler *Scheduler, expected int) error {
	scheduler.mu.Lock()
	defer scheduler.mu.Unlock()
	if len(scheduler.timeouts)+len(scheduler.deferrable) != expected || len(scheduler.waitlists)+scheduler.queue.itemCount > expected {
		return fmt.Errorf("%d timeouts, %d waitlists and %d transfers, expected %d waiters",
			len(scheduler.timeouts), len(scheduler.waitlists), scheduler.queue.itemCount, expected)
	}
	return nil
}

func TestParkedRequestsWakeWithGrantsInTheirOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, size = 60, 50_000
		scheduler, changed, indexes := New(Options{CapacityBps: slowLinkBps}), make(chan struct{}), make(chan int)
		for index := range requestCount {
			timeout := time.Hour
			if index%3 == 0 {
				timeout = time.Second
			}
			go func() {
				if grantedBytes, _ := scheduler.WaitForChange(t.Context(), Wait{Changed: changed, Deadline: time.Now().Add(timeout), NeedsGrant: true}); grantedBytes == size {
					indexes <- index
				}
			}()
			synctest.Wait()
		}
		time.Sleep(2 * time.Second)
		changedAt := time.Now()
		addSegment(scheduler, changed, size)
		for expected := range requestCount {
			if expected%3 == 0 {
				continue
			}
			if actual := <-indexes; actual != expected {
				t.Errorf("request %d woke, expected %d", actual, expected)
			}
		}
		if err := checkWaiterCount(scheduler, 0); err != nil || time.Since(changedAt).Round(time.Second) != 2*time.Second {
			t.Errorf("2s of link time were granted in %v: %v", time.Since(changedAt), err)
		}
	})
}

func TestParkedRequestWakesWithoutAGrant(t *testing.T) {
	const changeDelay, timeout = time.Second, 2 * time.Second
	for name, test := range map[string]struct {
		change               func(*Scheduler, chan struct{})
		grantDelay, expected time.Duration
	}{
		"no change":  {func(*Scheduler, chan struct{}) {}, 0, timeout},
		"no segment": {func(s *Scheduler, changed chan struct{}) { close(changed); s.ResumeWaiters(changed, nil) }, 0, changeDelay},
		"too early":  {func(s *Scheduler, changed chan struct{}) { addSegment(s, changed, 1) }, timeout, changeDelay},
		"busy link":  {func(s *Scheduler, changed chan struct{}) { s.ChargeBytes(2_000_000); addSegment(s, changed, 1) }, 0, timeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			scheduler, changed, now := New(Options{CapacityBps: slowLinkBps}), make(chan struct{}), time.Now()
			time.AfterFunc(changeDelay, func() { test.change(scheduler, changed) })
			grantedBytes, err := scheduler.WaitForChange(t.Context(), Wait{Changed: changed, Deadline: now.Add(timeout), NeedsGrant: true, GrantFrom: now.Add(test.grantDelay)})
			if err = errors.Join(err, checkWaiterCount(scheduler, 0)); grantedBytes != 0 || err != nil || time.Since(now) != test.expected {
				t.Errorf("%s: %d bytes and error %v after %v, expected neither after %v", name, grantedBytes, err, time.Since(now), test.expected)
			}
		})
	}
}

func TestCanceledOrOutdatedRequestIsNotKept(t *testing.T) {
	scheduler, changed, deadline := New(Options{CapacityBps: slowLinkBps}), make(chan struct{}), time.Now().Add(time.Hour)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := scheduler.WaitForChange(ctx, Wait{Changed: changed, Deadline: deadline}); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected the context's", err)
	}
	close(changed)
	_, err := scheduler.WaitForChange(t.Context(), Wait{Changed: changed, Deadline: deadline})
	if err = errors.Join(err, checkWaiterCount(scheduler, 0)); err != nil {
		t.Error(err)
	}
}

func TestGrantedBytesDoNotWaitAgain(t *testing.T) {
	for chunkCount, expected := range map[int]time.Duration{1: 0, 2: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			scheduler, now := New(Options{CapacityBps: slowLinkBps}), time.Now()
			scheduler.ChargeBytes(1_000_000)
			transfer := Transfer{Class: ClassLive, Deadline: now.Add(time.Minute), GrantedBytes: minChunkSize}
			err := scheduler.WriteTransfer(t.Context(), httptest.NewRecorder(), transfer, make([]byte, chunkCount*minChunkSize))
			if err != nil || time.Since(now).Round(time.Second) != expected {
				t.Errorf("%d chunks took %v with error %v, expected %v", chunkCount, time.Since(now), err, expected)
			}
		})
	}
}

func TestDeferrableWaitEndsWithoutAnIdleProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cpuQueue, deadline := cpu.NewQueue(), time.Now().Add(time.Second)
		cpuQueue.SubmitTask(cpu.ClassDelivery, func() {})
		scheduler := New(Options{CapacityBps: slowLinkBps, CPUQueue: cpuQueue})
		wait := Wait{Pending: &segment.Segment{Body: []byte("body")}, Deadline: deadline, NeedsGrant: true, CanDefer: true}
		grantedBytes, err := scheduler.WaitForChange(t.Context(), wait)
		if delay := time.Since(deadline); grantedBytes != 0 || err != nil || delay < MaxTimeoutDelay || delay > MaxTimeoutDelay+batchInterval {
			t.Errorf("%d bytes and error %v, %v after the deadline; expected neither after %v", grantedBytes, err, delay, MaxTimeoutDelay)
		}
	})
}

func TestOnlyOneBatchWakesUntilAProcessorIsIdle(t *testing.T) {
	const requestCount = 10 * batchSize
	cpuQueue, changed, deadline := cpu.NewQueue(), make(chan struct{}), time.Now().Add(time.Hour)
	scheduler := New(Options{CapacityBps: slowLinkBps, CPUQueue: cpuQueue})
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	for range requestCount {
		goroutines.Go(func() {
			_, _ = scheduler.WaitForChange(t.Context(), Wait{Changed: changed, Deadline: deadline, NeedsGrant: true})
		})
	}
	testwait.WaitUntil(t, time.Minute, func() error { return checkWaiterCount(scheduler, requestCount) })
	addSegment(scheduler, changed, 1)
	// A first segment needs no idle processor, and none is idle before Run.
	if err := errors.Join(scheduler.AcquireGrant(t.Context(), ClassFirst, 1, deadline), checkWaiterCount(scheduler, requestCount-batchSize)); err != nil {
		t.Error(err)
	}
	goroutines.Go(func() { _ = cpuQueue.Run(t.Context()) })
	testwait.WaitUntil(t, time.Minute, func() error { return checkWaiterCount(scheduler, 0) })
}

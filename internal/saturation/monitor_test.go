package saturation

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/idle"
	"bitlark.example/bitlark/internal/testwait"
)

func TestOnlySustainedDelayIsSaturation(t *testing.T) {
	monitor := NewMonitor(slog.New(slog.DiscardHandler), idle.NewQueue())
	// runPeriods records periods of 2 s that start with one burst each.
	runPeriods := func(periodCount int, burst time.Duration) {
		for range periodCount {
			monitor.recordProbe(burst)
			for range (2*time.Second - burst) / probeInterval {
				monitor.recordProbe(time.Millisecond)
			}
		}
	}
	checkState := func(cause string, expected bool) {
		t.Helper()
		if actual := monitor.IsSaturated(); actual != expected {
			t.Fatalf("IsSaturated after %s = %t, expected %t", cause, actual, expected)
		}
	}
	runPeriods(10, 50*time.Millisecond)
	monitor.recordProbe(time.Minute)
	checkState("one long stall", false)
	runPeriods(10, 200*time.Millisecond)
	checkState("bursts of a tenth of the time", false)
	runPeriods(3, 200*time.Millisecond)
	for range 9 {
		monitor.recordProbe(100 * time.Millisecond)
	}
	checkState("continuous delay", true)
	for range time.Second / probeInterval {
		monitor.recordProbe(0)
	}
	checkState("an idle second", false)
}

func TestRunnableGoroutinesSaturateTheProcess(t *testing.T) {
	monitor := NewMonitor(slog.New(slog.DiscardHandler), idle.NewQueue())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	goroutines.Go(func() { _ = monitor.Run(ctx) })
	for range 4 * runtime.GOMAXPROCS(0) {
		goroutines.Go(func() {
			for ctx.Err() == nil { //nolint:revive // The loop is the load.
			}
		})
	}
	testwait.WaitUntil(t, 15*time.Second, func() error {
		if !monitor.IsSaturated() {
			return errors.New("process is not saturated")
		}
		return nil
	})
}

func TestLongBurstsInAnOrderedQueueAreSaturation(t *testing.T) {
	for burst, expected := range map[time.Duration]bool{time.Second: false, 1400 * time.Millisecond: true} {
		var elapsed time.Duration
		monitor := NewMonitor(slog.New(slog.DiscardHandler), nil)
		for ; elapsed < 21*time.Second; elapsed += probeInterval {
			if monitor.queue = idle.NewQueue(); elapsed%(2*time.Second) < burst {
				monitor.queue.SubmitTask(idle.ClassDelivery, func() {})
			}
			monitor.recordProbe(0)
		}
		if actual := monitor.IsSaturated(); actual != expected {
			t.Errorf("IsSaturated with a burst of %v every 2s = %t, expected %t", burst, actual, expected)
		}
	}
}

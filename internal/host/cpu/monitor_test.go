package cpu

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/testwait"
)

func newTestMonitor() *Monitor {
	return NewMonitor(slog.New(slog.DiscardHandler), NewQueue(), func(time.Time) {})
}

func TestOnlySustainedDelayIsSaturation(t *testing.T) {
	monitor := newTestMonitor()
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
	monitor := newTestMonitor()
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
		monitor := newTestMonitor()
		for ; elapsed < 21*time.Second; elapsed += probeInterval {
			if monitor.queue = NewQueue(); elapsed%(2*time.Second) < burst {
				monitor.queue.SubmitTask(ClassDelivery, func() {})
			}
			monitor.recordProbe(0)
		}
		if actual := monitor.IsSaturated(); actual != expected {
			t.Errorf("IsSaturated with a burst of %v every 2s = %t, expected %t", burst, actual, expected)
		}
	}
}

func TestHandshakesUseSpareCPUTimeWithoutCausingSaturation(t *testing.T) {
	const probeCount = 200
	for _, spareCount := range []int64{0, 3, 50, 1000} { // More handshakes in one interval make the next probe late.
		monitor, handshakeCount := newTestMonitor(), int64(0)
		for probeIndex := -windowLength; probeIndex < probeCount; probeIndex++ {
			if probeIndex >= 0 {
				handshakeCount += monitor.handshakeLimit
			}
			monitor.recordProbe(map[bool]time.Duration{true: MinQueueDelay}[monitor.handshakeLimit > spareCount])
		}
		if mean := handshakeCount / probeCount; mean < max(spareCount/2, 1) || mean > max(2*spareCount, 1) || monitor.IsSaturated() != (spareCount == 0) {
			t.Errorf("CPU time for %d handshakes in each interval admitted %d, with IsSaturated %t", spareCount, mean, monitor.IsSaturated())
		}
	}
}

package saturation

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/notify"
)

func TestTimelyRequestsPrecedeOverdueOnes(t *testing.T) {
	now, queue := time.Now(), &backlog{enqueued: make(chan struct{}, 1)}
	overdue := queue.addRequest(now.Add(-time.Millisecond))
	var timely []<-chan struct{}
	for range releaseBatchSize + 1 {
		timely = append(timely, queue.addRequest(now.Add(time.Second)))
	}
	queue.releaseBatch(now)
	for index, released := range append(timely, overdue) {
		if actual, expected := notify.IsClosed(released), index < releaseBatchSize; actual != expected {
			t.Errorf("request %d is released = %t after one batch, expected %t", index, actual, expected)
		}
	}
	if queue.releaseBatch(now); !notify.IsClosed(overdue) || queue.length.Load() != 0 {
		t.Errorf("%d requests wait after two batches, expected 0", queue.length.Load())
	}
}

func TestOnlyACPUQueueDelaysRequestsAndHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for isSaturated, expected := range map[bool]time.Duration{false: 0, true: time.Second + minCountedDelay} {
			monitor := NewMonitor(slog.New(slog.DiscardHandler), func() bool { return false })
			monitor.isSaturated.Store(isSaturated) // Without Run, no processor becomes idle.
			startedAt := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			monitor.YieldProcessor(ctx, startedAt)
			cancel()
			if monitor.DelayHandshake(); time.Since(startedAt) != expected {
				t.Errorf("delay with isSaturated %t = %v, expected %v", isSaturated, time.Since(startedAt), expected)
			}
		}
	})
}

func TestRunReleasesEveryRequest(t *testing.T) {
	monitor := NewMonitor(slog.New(slog.DiscardHandler), func() bool { return false })
	var last <-chan struct{}
	for range 100 * releaseBatchSize {
		last = monitor.backlog.addRequest(time.Time{})
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	goroutines.Go(func() { _ = monitor.Run(ctx) })
	select {
	case <-last:
	case <-ctx.Done():
		t.Errorf("%d requests still wait, expected 0", monitor.backlog.length.Load())
	}
}

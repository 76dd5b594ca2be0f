package cpu

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// MinQueueDelay is the shortest wait for a processor that is not the normal jitter of a timer.
	MinQueueDelay = 10 * time.Millisecond
	// maxSingleProcessorUse is the highest mean number of busy cores, over sampleInterval, that one processor serves.
	maxSingleProcessorUse = 0.75
	sampleInterval        = 100 * time.Millisecond
)

// processorLimit is read before ScaleProcessors can change it.
var processorLimit = runtime.GOMAXPROCS(0)

// GetProcessorLimit returns the GOMAXPROCS with which the process started.
func GetProcessorLimit() int { return processorLimit }

// RecordDelay reports how long work has waited for a processor.
func (q *Queue) RecordDelay(delay time.Duration) {
	if delay >= MinQueueDelay {
		q.RequestProcessors()
	}
}

// RequestProcessors makes ScaleProcessors use all processors for at least sampleInterval.
func (q *Queue) RequestProcessors() { notify.SendSignal(q.delayed) }

// ScaleProcessors sets GOMAXPROCS to 1 while that is enough, until ctx ends. With a second processor, each
// goroutine that becomes runnable wakes a thread, which rarely finds work (journal/background-cost.md).
// A garbage collection on one processor would delay every request for up to 100 ms (journal/remaining-join-targets.md),
// so a process on one processor takes all, collects at once, and returns to one.
func (q *Queue) ScaleProcessors(ctx context.Context) error {
	forecast := newCollectionForecast()
	// Without a second processor, an early collection gains nothing.
	isCollectionNear := func() bool { return processorLimit > 1 && forecast.isCollectionNear() }
	q.scaleProcessors(ctx, ReadUsedTime, isCollectionNear, runtime.GC, setProcessors)
	return nil
}

func (q *Queue) scaleProcessors(
	ctx context.Context, readCPUTime func() time.Duration, isCollectionNear func() bool, collectGarbage func(), setProcessors func(needsAll bool),
) {
	defer setProcessors(true)
	timer := time.NewTimer(sampleInterval)
	defer timer.Stop()
	for hasAll := true; ; {
		startedAt, cpuTime, needsAll := time.Now(), readCPUTime(), true
		var needsCollection bool
		timer.Reset(timing.GetTimeUntilTick(sampleInterval))
		select {
		case <-ctx.Done():
			return
		case <-q.delayed:
		case <-timer.C:
			isBusy := float64(readCPUTime()-cpuTime) > maxSingleProcessorUse*float64(time.Since(startedAt))
			needsCollection = isCollectionNear() && !isBusy
			needsAll = isBusy || needsCollection
		}
		if needsAll != hasAll {
			setProcessors(needsAll)
		}
		if needsCollection { // Go would start it after up to a third of the time between two collections.
			collectGarbage()
		}
		if hasAll = needsAll; hasAll {
			timing.WaitForTick(ctx, sampleInterval) // The next sample covers a whole interval.
		}
	}
}

func setProcessors(needsAll bool) {
	switch {
	case !needsAll:
		runtime.GOMAXPROCS(1)
	case os.Getenv("GOMAXPROCS") == "":
		runtime.SetDefaultGOMAXPROCS() // It follows changes of the CPU quota.
	default:
		runtime.GOMAXPROCS(processorLimit)
	}
}

// ReadUsedTime returns the CPU time of the process.
func ReadUsedTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

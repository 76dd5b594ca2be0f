package load

import (
	"context"
	"runtime"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	// lagProbeInterval is how often a worker measures the delay of its own timers.
	lagProbeInterval = 20 * time.Millisecond
	// Each probe that is later than maxProbeLag adds a processor, until none has been for processorHoldTime.
	maxProbeLag       = 10 * time.Millisecond
	processorHoldTime = time.Second
	// joinMemoryFactor multiplies the memory of a worker whose joins are measured. With clientMemoryBytes alone, a raid's
	// handshakes cause a garbage collection in its last second. See journal/background-joins.md.
	joinMemoryFactor = 2
)

// tuneRuntime controls the memory and the processors of Go's runtime until the load ends.
func (w *worker) tuneRuntime(ctx context.Context, clientCount int) {
	ctx, cancel := context.WithDeadline(ctx, w.clock.ConvertToTime(w.plan.GetEndTime()))
	defer cancel()
	if w.isJoinWorker() {
		clientCount *= joinMemoryFactor
	}
	reserveMemory(clientCount)
	if w.plan.IsArrivalWorker(w.config.Index) {
		emptyHeap() // It removes the random fill.
	}
	w.clients.Go(func() { w.probeLag(ctx) })
	if w.plan.IsRaidWorker(w.config.Index) {
		w.clients.Go(func() { w.emptyHeapBeforeRaids(ctx) })
	}
	raiseMemoryLimit(ctx)
}

// isJoinWorker reports whether this is a raid worker or an arrival worker.
func (w *worker) isJoinWorker() bool { return w.config.Index >= w.plan.BackgroundWorkers.Count }

// emptyHeapBeforeRaids lets the viewers of each raid join without a garbage collection of their worker.
func (w *worker) emptyHeapBeforeRaids(ctx context.Context) {
	const leadTime = 3 * time.Second
	for _, event := range w.scenario.Events {
		if at := event.At - leadTime; event.Type == workload.EventRaid && !w.scenario.IsSurgeActive(at) && w.clock.SleepUntil(ctx, at) {
			emptyHeap()
		}
	}
}

// probeLag shows an overloaded worker even while no arrival is scheduled. It keeps the worker on one processor
// while that causes no lag, because each batch of deliveries wakes all threads. See journal/load-generator-cpu.md.
func (w *worker) probeLag(ctx context.Context) {
	// runtime.GOMAXPROCS blocks during a garbage collection, so the probe does not call it.
	requests := make(chan int)
	defer close(requests)
	w.clients.Go(func() {
		for processorCount := range requests {
			runtime.GOMAXPROCS(processorCount)
		}
	})
	processorLimit, processorCount, laggedAt := runtime.GOMAXPROCS(0), 1, w.clock.GetElapsed()
	for at := laggedAt; at < w.scenario.Duration && w.clock.SleepUntil(ctx, at); at += lagProbeInterval {
		w.meter.recordLag(at)
		switch now := w.clock.GetElapsed(); {
		case w.plan.IsArrivalWorker(w.config.Index) || w.hasRaidJoins(at) || w.hasResumes(at):
			processorCount = processorLimit
		case now-at > maxProbeLag:
			processorCount, laggedAt = processorCount+1, now
		case isCollectionNear():
			processorCount = max(processorCount, 2)
		case now-laggedAt > processorHoldTime:
			processorCount = 1
		}
		select {
		case requests <- min(processorCount, processorLimit):
		default: // The next probe repeats the request.
		}
	}
	requests <- processorLimit
}

// hasRaidJoins reports whether viewers of this worker may join a raid within processorHoldTime of at.
func (w *worker) hasRaidJoins(at time.Duration) bool {
	return slices.ContainsFunc(w.scenario.Events, func(event workload.Event) bool {
		return event.Type == workload.EventRaid && (w.isJoinWorker() || event.FromStream != workload.None) &&
			at >= event.At-processorHoldTime && at <= event.At+event.Over+processorHoldTime
	})
}

// hasResumes reports whether an outage may displace viewers within processorHoldTime of at. All of them then dial at once.
func (w *worker) hasResumes(at time.Duration) bool {
	return slices.ContainsFunc(w.scenario.Events, func(event workload.Event) bool {
		return isOutage(&event) && at >= event.At-processorHoldTime && at <= event.At+event.RestartAfter+2*outageEffectTime
	})
}

func isOutage(event *workload.Event) bool {
	return event.Type == workload.EventKill || event.Type == workload.EventPause
}

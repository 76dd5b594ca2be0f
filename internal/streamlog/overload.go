package streamlog

import (
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
)

const (
	// The node runs one event at a time, so it can be full while processors are idle. Its utilization is a mean over
	// about utilizationPeriod. A broadcast that has started stays, so starts end before the saves become late.
	maxUtilization    = 0.85
	utilizationPeriod = 2 * time.Second
	// With fewer than minOverloadStreamCount streams, a lack of CPU time has another cause, which refused starts would not remove.
	minOverloadStreamCount = 128
	// The retry hint of a refused start grows with the duration of the overload. A pause of under maxStartRetryDelay does not end that.
	minStartRetryDelay = 4 * time.Second
	maxStartRetryDelay = 30 * time.Second
)

// overloadState decides what a server without spare time omits. Only ticks call observeTick.
type overloadState struct {
	refusesStartsSince atomic.Pointer[time.Time] // Nil while starts are accepted.

	utilization float64
	busyTime    time.Duration
	observedAt  time.Time
	// startedAt and overloadedAt are the first and the last tick of the latest overload.
	startedAt, overloadedAt time.Time
	hasSkippedTick          bool
}

// observeTick takes eventQueue.getBusyTime, and reports whether the node must run its timers. They visit every stream,
// so without CPU time the saves gain more from every other tick than the timers lose.
func (o *overloadState) observeTick(now time.Time, busyTime time.Duration, lacksCPU bool, streamCount int) (runsTimers bool) {
	if elapsed := now.Sub(o.observedAt); elapsed > 0 {
		weight := min(float64(elapsed)/float64(utilizationPeriod), 0.25) // One stall, however long, is no overload.
		o.utilization += weight * (float64(busyTime-o.busyTime)/float64(elapsed) - o.utilization)
		o.busyTime, o.observedAt = busyTime, now
	}
	var since *time.Time
	if (lacksCPU && streamCount >= minOverloadStreamCount) || o.utilization > maxUtilization {
		if now.Sub(o.overloadedAt) > maxStartRetryDelay {
			o.startedAt = now
		}
		o.overloadedAt, since = now, new(o.startedAt)
	}
	o.refusesStartsSince.Store(since)
	o.hasSkippedTick = lacksCPU && !o.hasSkippedTick
	return !o.hasSkippedTick
}

// checkStart returns the refusal of a stream without holders, or nil.
func (o *overloadState) checkStart(stream string) *api.Problem {
	since := o.refusesStartsSince.Load()
	if since == nil {
		return nil
	}
	return api.NewStartRefusal(stream, min(minStartRetryDelay+2*max(time.Since(*since), 0), maxStartRetryDelay))
}

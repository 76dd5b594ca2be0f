package streamlog

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

const (
	// The node runs one event at a time, so it can be full while processors are idle. Its utilization is a mean over
	// about utilizationPeriod. A broadcast that has started stays, so starts end before the saves become late.
	maxUtilization    = 0.85
	utilizationPeriod = 2 * time.Second
	// Until maxStartRetryDelay after an overload, cautiousStartRate broadcasts start each second. The utilization then
	// follows the load, whereas all waiting publishers at once would exceed the capacity for as long as they broadcast.
	cautiousStartRate = 10
	// With fewer than minOverloadStreamCount streams, a lack of CPU time has another cause, which refused starts would not remove.
	minOverloadStreamCount = 128
	// The retry hint of a refused start grows with the duration of the overload.
	minStartRetryDelay = 4 * time.Second
	maxStartRetryDelay = 30 * time.Second
)

// overloadState decides what a server without spare time omits. Only ticks call observeTick.
type overloadState struct {
	limitedSince atomic.Pointer[time.Time] // Nil while all starts are accepted.
	// startCount is the number of starts that are accepted until the next tick, while they are limited.
	startCount atomic.Int64

	utilization    float64
	busyTime       time.Duration
	observedAt     time.Time
	overloadedAt   time.Time
	hasSkippedTick bool
}

// observeTick takes eventQueue.getBusyTime, and reports whether the node must run its timers. They visit every stream,
// so without CPU time the saves gain more from every other tick than the timers lose.
func (o *overloadState) observeTick(now time.Time, busyTime time.Duration, lacksCPU bool, streamCount int) (runsTimers bool) {
	if elapsed := now.Sub(o.observedAt); elapsed > 0 {
		weight := min(float64(elapsed)/float64(utilizationPeriod), 0.25) // One stall, however long, is no overload.
		o.utilization += weight * (float64(busyTime-o.busyTime)/float64(elapsed) - o.utilization)
		o.busyTime, o.observedAt = busyTime, now
	}
	switch {
	case (lacksCPU && streamCount >= minOverloadStreamCount) || o.utilization > maxUtilization:
		o.overloadedAt = now
		o.startCount.Store(0)
		o.limitedSince.CompareAndSwap(nil, &now)
	case now.Sub(o.overloadedAt) > maxStartRetryDelay:
		o.limitedSince.Store(nil)
	default:
		o.startCount.Store(min(max(o.startCount.Load(), 0)+int64(cautiousStartRate*ownership.TickInterval/time.Second), cautiousStartRate))
	}
	o.hasSkippedTick = lacksCPU && !o.hasSkippedTick
	return !o.hasSkippedTick
}

// checkStart returns the refusal of a stream without holders, or nil.
func (o *overloadState) checkStart(stream string) *api.Problem {
	since := o.limitedSince.Load()
	if since == nil || o.startCount.Add(-1) >= 0 {
		return nil
	}
	return api.NewStartRefusal(stream, min(minStartRetryDelay+2*max(time.Since(*since), 0), maxStartRetryDelay))
}

// admitStart returns the refusal of a request whose stream has no known holders, or nil. A restarted server knows no holders,
// and a lookup can fail, so only the record shows that the request is a start. Holders that it finds enter the route cache.
func (s *Service) admitStart(ctx context.Context, stream string) error {
	refusal := s.overload.checkStart(stream)
	if refusal == nil {
		return nil
	}
	readContext, cancel := context.WithTimeout(ctx, getMetadataTimeout(s.options.Metadata, metadataTimeout))
	defer cancel()
	record, err := s.options.Metadata.GetStream(readContext, stream)
	s.metrics.countMetadataCall("read", err)
	if err != nil {
		if s.locateRoute(ctx, stream).GetOwner() != "" {
			return nil
		}
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable, "the holders of stream %q are unknown: %v", stream, err)
	}
	if s.routes.mergeRoute(stream, logpb.EncodeRoute(record)).GetOwner() != "" {
		return nil
	}
	s.metrics.refusedStarts.Inc()
	return refusal
}

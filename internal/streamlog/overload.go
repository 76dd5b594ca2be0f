package streamlog

import (
	"context"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

const (
	// The node runs one event at a time, so it can be full while processors are idle. Its utilization is a mean over
	// about utilizationPeriod. A broadcast that has started stays, so starts end before the saves become late.
	maxUtilization    = 0.85
	utilizationPeriod = 2 * time.Second
	// maxCPUShare is the same limit for the process. The rest is for failovers, and for the catch-up after a stall.
	maxCPUShare = 0.8
	// startCPUTime is the one-time cost of a new stream at each holder. It does not count, or a fleet's start would slow itself.
	startCPUTime = 1500 * time.Microsecond
	// Until maxStartRetryDelay after an overload, starts would need startFillTime to use the spare capacity. The utilization then
	// follows the load, whereas all waiting publishers at once would exceed the capacity for as long as they broadcast.
	startFillTime = 2 * utilizationPeriod
	// cautiousStartRate broadcasts start each second instead if the streams are too few to show the cost of one.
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

	// startFraction is the part of a start that the ticks have not yet added to startCount.
	startFraction float64
	// growthRate is the mean rise of streamCount in a second, over about utilizationPeriod.
	growthRate     float64
	streamCount    int
	utilization    float64
	busyTime       time.Duration
	observedAt     time.Time
	overloadedAt   time.Time
	hasSkippedTick bool
}

// serverLoad is the state of the server at a tick.
type serverLoad struct {
	// busyTime is the result of eventQueue.getBusyTime.
	busyTime time.Duration
	// lacksCPU, isSaturated and usage are the results of ownership.Node.LacksCPU, Options.IsSaturated and Options.GetCPUUsage.
	lacksCPU, isSaturated bool
	usage                 cpu.Usage
	streamCount           int
}

// observeTick reports whether the node must run its timers. They visit every stream,
// so without CPU time the saves gain more from every other tick than the timers lose.
func (o *overloadState) observeTick(now time.Time, load serverLoad) (runsTimers bool) {
	if elapsed := now.Sub(o.observedAt); elapsed > 0 {
		weight := min(float64(elapsed)/float64(utilizationPeriod), 0.25) // One stall, however long, is no overload.
		o.utilization += weight * (float64(load.busyTime-o.busyTime)/float64(elapsed) - o.utilization)
		o.growthRate += weight * (float64(max(load.streamCount-o.streamCount, 0))/elapsed.Seconds() - o.growthRate)
		o.busyTime, o.streamCount, o.observedAt = load.busyTime, load.streamCount, now
	}
	cpuShare := (load.usage.UsedCores - o.growthRate*startCPUTime.Seconds()) / load.usage.MaxCores
	isProcessFull := load.lacksCPU || load.isSaturated || cpuShare > maxCPUShare
	switch {
	case (isProcessFull && load.streamCount >= minOverloadStreamCount) || o.utilization > maxUtilization:
		o.overloadedAt = now
		o.startCount.Store(0)
		o.limitedSince.CompareAndSwap(nil, &now)
	case now.Sub(o.overloadedAt) > maxStartRetryDelay:
		o.limitedSince.Store(nil)
	default:
		rate := o.computeStartRate(cpuShare)
		var addedCount float64
		addedCount, o.startFraction = math.Modf(o.startFraction + rate*ownership.TickInterval.Seconds())
		o.startCount.Store(min(max(o.startCount.Load(), 0)+int64(addedCount), int64(math.Ceil(rate))))
	}
	o.hasSkippedTick = load.lacksCPU && !o.hasSkippedTick
	return !o.hasSkippedTick
}

// computeStartRate returns the starts per second after an overload. It attributes all of the load to the streams.
func (o *overloadState) computeStartRate(cpuShare float64) float64 {
	if o.streamCount < minOverloadStreamCount {
		return cautiousStartRate
	}
	const holderCount, minUsedShare = 2, 0.1 // Each start elsewhere can make this server a backup.
	usedShare := max(cpuShare/maxCPUShare, o.utilization/maxUtilization, minUsedShare)
	spareStreamCount := float64(o.streamCount) * (1/usedShare - 1)
	return spareStreamCount / holderCount / startFillTime.Seconds()
}

// checkStart returns the refusal of a stream without holders, or nil.
func (o *overloadState) checkStart(stream string) *api.Problem {
	since := o.limitedSince.Load()
	if since == nil || o.startCount.Add(-1) >= 0 {
		return nil
	}
	return api.NewStartRefusal(stream, min(minStartRetryDelay+2*max(time.Since(*since), 0), maxStartRetryDelay))
}

// admitStart returns the refusal of a request whose stream has no known holders, or the server that is to start it instead of
// this one, if any. The request ends with endStart.
func (s *Service) admitStart(
	ctx context.Context, request *logpb.SubmitRequest, mayDelegate bool,
) (delegate string, endStart func(), err error) {
	stream, bitrateBps, declaredBps := request.Stream, s.estimateStartBitrate(request), s.getDeclaredBitrate(request)
	endStart, refusal := func() {}, s.overload.checkStart(stream)
	lacksCPU := refusal != nil
	if !lacksCPU {
		endStart, refusal = s.checkLink(ctx, stream, bitrateBps, declaredBps)
	}
	if refusal == nil {
		return "", endStart, nil
	}
	if hasHolders, err := s.hasHolders(ctx, stream); hasHolders || err != nil {
		return "", endStart, err
	}
	if mayDelegate && lacksCPU {
		if endStart, refusal := s.checkLink(ctx, stream, bitrateBps, declaredBps); refusal == nil { // Forwarding needs the link too.
			if delegate := s.findDelegate(ctx, stream, declaredBps); delegate != "" {
				return delegate, endStart, nil
			}
			endStart()
		}
	}
	s.metrics.refusedStarts.Inc()
	return "", endStart, refusal
}

// hasHolders returns a 503 if the answer is unknown. A restarted server knows no holders, and a lookup can fail,
// so only the record shows that a request is a start. Holders that it finds enter the route cache.
func (s *Service) hasHolders(ctx context.Context, stream string) (bool, error) {
	readContext, cancel := context.WithTimeout(ctx, getMetadataTimeout(s.options.Metadata, metadataTimeout))
	defer cancel()
	record, err := s.readRecord(readContext, stream)
	s.metrics.countMetadataCall("read", err)
	if err != nil {
		if s.locateRoute(ctx, stream).GetOwner() != "" {
			return true, nil
		}
		return false, api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
			"the holders of stream %q are unknown: %v", stream, err)
	}
	return s.routes.mergeRoute(stream, logpb.EncodeRoute(record)).GetOwner() != "", nil
}

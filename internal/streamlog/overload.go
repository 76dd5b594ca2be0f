package streamlog

import (
	"math/rand/v2"
	"net/http"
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
	// A refused start is repeated at the same node after one to two minStartRetryDelay.
	minStartRetryDelay = 5 * time.Second
)

// overloadState decides what a server without spare time omits. Only ticks call its methods.
type overloadState struct {
	refusesStarts atomic.Bool

	utilization    float64
	busyTime       time.Duration
	observedAt     time.Time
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
	o.refusesStarts.Store((lacksCPU && streamCount >= minOverloadStreamCount) || o.utilization > maxUtilization)
	o.hasSkippedTick = lacksCPU && !o.hasSkippedTick
	return !o.hasSkippedTick
}

// newOverloadProblem refuses a stream without holders, so that the running broadcasts keep the CPU time.
func newOverloadProblem(stream string) *api.Problem {
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemNoCapacity,
		"stream %q cannot start, because this server lacks CPU time for its running broadcasts", stream,
	).WithRetryAfter(minStartRetryDelay + rand.N(minStartRetryDelay))
}

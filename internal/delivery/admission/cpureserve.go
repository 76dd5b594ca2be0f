package admission

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// journal/recovery-order.md explains the rule in this file.
const (
	// maxSteadyCPUShare of the server's processors may go to work that recurs. The rest is for the resumes after a failure.
	maxSteadyCPUShare = 0.75
	// joinCPUTime is a high estimate of a join's one-time cost: its handshake, its lookup and its first body.
	joinCPUTime = 2 * time.Millisecond
)

// CPUSample is the state of the server's process.
type CPUSample struct {
	// UsedTime is the total CPU time of the process.
	UsedTime time.Duration
	// ProcessorCount is the number of cores that the process may use, which a quota can make a fraction.
	ProcessorCount float64
	// RefusedHandshakeCount is the total of refusals on a new connection. Those on an open one recur, so they are steady load.
	RefusedHandshakeCount uint64
}

// cpuReserve keeps new viewers out of the CPU time that a failure needs.
type cpuReserve struct {
	isReached bool
	// samples cover at least one period of the load, the oldest first.
	samples []steadyCPUTime
}

// steadyCPUTime is the CPU time until at, without that of joins.
type steadyCPUTime struct {
	at       time.Time
	usedTime time.Duration
}

// ObserveCPUUse must be called twice a second. Joins do not count, or a raid would close the servers that have room for it.
func (b *Budget) ObserveCPUUse(now time.Time, sample CPUSample) {
	r := &b.reserve
	usedTime := sample.UsedTime - time.Duration(b.load.AdmittedCount+sample.RefusedHandshakeCount)*joinCPUTime
	r.samples = append(r.samples, steadyCPUTime{now, usedTime})
	// Timers are not exact, so the sample of one period ago may be slightly younger.
	const minAge = timeouts.SegmentDuration * 9 / 10
	for len(r.samples) > 1 && now.Sub(r.samples[1].at) >= minAge {
		r.samples = r.samples[1:]
	}
	elapsed := now.Sub(r.samples[0].at)
	r.isReached = elapsed >= minAge &&
		float64(usedTime-r.samples[0].usedTime) > maxSteadyCPUShare*float64(elapsed)*sample.ProcessorCount
}

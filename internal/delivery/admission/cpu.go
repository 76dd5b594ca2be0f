package admission

import (
	"time"

	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

// journal/bug-cpu-shortage.md explains the rules in this file.
const (
	// minSaturatedViewerCount viewers are too few to saturate a core, so a refusal would free no CPU time.
	minSaturatedViewerCount = 200
	// Each call of ObserveCPUBacklog without a backlog makes room for one in growthDivisor viewers.
	growthDivisor = 100
	// The viewers that wait for CPU time ask, together, as often as all admitted ones would with this interval.
	// It is also the longest hint, and below timeouts.SlotLease, after which a viewer has left.
	retryInterval = 4 * timeouts.SegmentDuration
	// maxLinkRetryDelay is the longest hint on a server that has CPU time. A refused viewer then asks as often as a served
	// one, and within placement.DisplacedPriorityDuration, so the admission hold lasts.
	maxLinkRetryDelay = timeouts.SegmentDuration
)

// cpuLimit bounds the viewers of a server that lacks CPU time. It lasts only as long as the saturation.
type cpuLimit struct {
	isSaturated bool
	// limitsDisplaced is true once deliveries alone have needed more CPU time than exists.
	limitsDisplaced bool
	maxViewerCount  int
}

// SetSaturated records whether the server lacks CPU time. It then accepts only displaced viewers.
func (b *Budget) SetSaturated(isSaturated bool) {
	b.cpu.isSaturated = isSaturated
	if !isSaturated {
		b.cpu = cpuLimit{}
	}
}

// ObserveCPUBacklog must be called twice a second, with the time for which deliveries have waited for a
// processor without a break. If that is a whole period of the load, a further viewer would make others late.
// Displaced viewers are then refused too, and afterwards return only as fast as the backlog would show an excess.
func (b *Budget) ObserveCPUBacklog(backlog time.Duration) {
	if backlog >= timeouts.SegmentDuration {
		b.cpu.limitsDisplaced, b.cpu.maxViewerCount = b.cpu.isSaturated, 0
	} else {
		b.cpu.maxViewerCount = b.load.ViewerCount + b.load.ViewerCount/growthDivisor
	}
}

func (b *Budget) lacksCPU(kind placement.ViewerKind) bool {
	switch {
	case b.load.ViewerCount < minSaturatedViewerCount:
		return false
	case kind == placement.ViewerDisplaced:
		return b.cpu.limitsDisplaced && b.load.ViewerCount >= b.cpu.maxViewerCount
	}
	return b.cpu.isSaturated || b.reserve.isReached
}

// ScheduleRetry returns the hint for the refusal of a displaced viewer. A refusal can cost as much CPU time and as
// many packets as a delivery, so the hint grows with the number of waiting viewers.
func (b *Budget) ScheduleRetry(now time.Time) time.Duration {
	maxDelay := maxLinkRetryDelay
	if b.cpu.limitsDisplaced {
		maxDelay = retryInterval
	}
	delay := min(max(b.nextRetryAt.Sub(now), timeouts.ResumeAllowance), maxDelay)
	b.nextRetryAt = now.Add(delay + retryInterval/time.Duration(max(b.load.ViewerCount, minSaturatedViewerCount)))
	if !b.cpu.limitsDisplaced { // Retry-After rounds up.
		return delay.Truncate(time.Second)
	}
	return delay
}

// moveLimit bounds the planned moves to a server that has lacked the CPU time for its handshakes. A moved viewer needs
// one only seconds after its reservation, so congestion shows an excess too late. The limit therefore rises linearly.
type moveLimit struct {
	wasCongested bool
	// admittedCount and maxCount apply to the time since the last ObserveCongestion.
	admittedCount, maxCount int
}

// ObserveCongestion must be called twice a second. isCongested is true if handshakes have had to wait for CPU time.
func (b *Budget) ObserveCongestion(isCongested bool) {
	b.moves.admittedCount, b.moves.maxCount = 0, b.moves.maxCount+1
	if isCongested {
		b.moves = moveLimit{wasCongested: true}
	}
}

func (l *moveLimit) excludes(kind placement.ViewerKind) bool {
	return kind == placement.ViewerMoving && l.wasCongested && l.admittedCount >= l.maxCount
}

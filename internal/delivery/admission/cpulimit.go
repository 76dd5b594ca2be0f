package admission

import (
	"math"
	"time"
)

const (
	// minSaturatedViewerCount viewers are too few to saturate a core, so a refusal would free no CPU time.
	minSaturatedViewerCount = 200
	// saturatedPercent of the viewers remain allowed, so those that leave are not all replaced.
	saturatedPercent = 95
	// The limit grows with the square of the time since the last saturation, and has doubled after
	// limitDoublingTime. Lifting it at once would admit all waiting viewers before the next signal.
	limitDoublingTime = 20 * time.Second
)

// cpuLimit bounds the rate of viewers that a server accepts after it has lacked CPU time. The zero
// value has no bound. journal/overload-recovery.md explains it.
type cpuLimit struct {
	saturatedAt  time.Time
	saturatedBps int64 // The limit at saturatedAt.
	limitBps     int64 // 0 is unlimited.
}

// UpdateCPULimit records whether the server lacks CPU time at now. It then accepts only displaced
// viewers, and afterwards a slowly growing number of others.
func (b *Budget) UpdateCPULimit(now time.Time, isSaturated bool) {
	limit := &b.cpuLimit
	if isSaturated && b.load.ViewerCount >= minSaturatedViewerCount {
		limit.saturatedAt, limit.saturatedBps = now, b.load.ViewerBps*saturatedPercent/100
	}
	growth := math.Pow(now.Sub(limit.saturatedAt).Seconds()/limitDoublingTime.Seconds(), 2)
	limit.limitBps = int64(min(float64(limit.saturatedBps)*(1+growth), float64(b.capacityBps)))
}

package cpu

import (
	"context"
	"io/fs"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// journal/cpu-capacity.md explains the rules in this file.
const (
	capacityInterval = timeouts.SegmentDuration / 4
	// capacitySampleCount samples span one period of the load.
	capacitySampleCount = int(timeouts.SegmentDuration/capacityInterval) + 1
	// quotaInterval is the time after which a changed quota applies.
	quotaInterval = 10 * time.Second
)

// Usage describes the last segment duration.
type Usage struct {
	// UsedCores is the mean CPU use of the process, and MaxCores the limit of its processors, its cores and its quota.
	// MaxCores is positive. It ignores other processes, because their use does not show how much the scheduler would give this one.
	UsedCores, MaxCores float64
}

type capacitySample struct {
	at       time.Time
	usedTime time.Duration
}

// CapacityMeter measures the Usage of the process while Run is active.
type CapacityMeter struct {
	root    fs.FS
	usage   atomic.Pointer[Usage]
	samples []capacitySample // The oldest first.
}

// NewCapacityMeter returns a CapacityMeter that reports no use until Run has measured one segment duration.
func NewCapacityMeter() *CapacityMeter {
	meter := &CapacityMeter{root: os.DirFS("/")}
	meter.usage.Store(&Usage{MaxCores: float64(processorLimit)})
	return meter
}

// GetUsage never blocks.
func (m *CapacityMeter) GetUsage() Usage { return *m.usage.Load() }

// Run returns nil when ctx ends.
func (m *CapacityMeter) Run(ctx context.Context) error {
	var maxCores float64
	var quotaReadAt time.Time
	for timing.WaitForTick(ctx, capacityInterval) {
		if time.Since(quotaReadAt) >= quotaInterval {
			maxCores, quotaReadAt = min(float64(min(processorLimit, runtime.NumCPU())), readQuota(m.root)), time.Now()
		}
		m.recordSample(capacitySample{at: time.Now(), usedTime: ReadUsedTime()}, maxCores)
	}
	return nil
}

func (m *CapacityMeter) recordSample(newest capacitySample, maxCores float64) {
	m.samples = append(m.samples[max(len(m.samples)+1-capacitySampleCount, 0):], newest)
	oldest := m.samples[0]
	elapsed := newest.at.Sub(oldest.at).Seconds()
	usage := Usage{MaxCores: maxCores}
	if len(m.samples) == capacitySampleCount && elapsed > 0 {
		usage.UsedCores = (newest.usedTime - oldest.usedTime).Seconds() / elapsed
	}
	m.usage.Store(&usage)
}

package cpu

import (
	"context"
	"io/fs"
	"math"
	"os"
	"runtime"
	"slices"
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
	// A process that uses less than minContendingCores would free no CPU time by refusing work. It does not read the cores' times.
	minContendingCores = 0.05
	// quotaInterval is the time after which a changed quota applies.
	quotaInterval = 10 * time.Second
)

// Usage describes the last segment duration.
type Usage struct {
	// UsedCores is the mean CPU use of the process, and MaxCores the limit of its processors, its cores and its quota.
	UsedCores, MaxCores float64
	// AvailableCores is the part of MaxCores that other processes leave. Both are positive.
	AvailableCores float64
}

// coreTimes describes the cores on which the process may run.
type coreTimes struct {
	count int
	// spareTime is the total time for which they were idle, or ran processes with a lowered priority.
	spareTime time.Duration
}

type capacitySample struct {
	at       time.Time
	usedTime time.Duration
	// cores is zero while the process uses less than minContendingCores.
	cores coreTimes
}

// CapacityMeter measures the Usage of the process while Run is active.
type CapacityMeter struct {
	monitor *Monitor
	root    fs.FS
	usage   atomic.Pointer[Usage]
	samples []capacitySample // The oldest first.
}

// NewCapacityMeter returns a CapacityMeter that takes the use of other processes into account while monitor finds contention.
func NewCapacityMeter(monitor *Monitor) *CapacityMeter {
	meter := &CapacityMeter{monitor: monitor, root: os.DirFS("/")}
	meter.usage.Store(&Usage{MaxCores: float64(processorLimit), AvailableCores: float64(processorLimit)})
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
		var cores coreTimes
		if m.GetUsage().UsedCores >= minContendingCores {
			cores = readCoreTimes()
		}
		m.recordSample(capacitySample{at: time.Now(), usedTime: ReadUsedTime(), cores: cores}, maxCores, m.monitor.hasContention.Load())
	}
	return nil
}

func (m *CapacityMeter) recordSample(newest capacitySample, maxCores float64, hasContention bool) {
	m.samples = append(m.samples[max(len(m.samples)+1-capacitySampleCount, 0):], newest)
	oldest := m.samples[0]
	elapsed := newest.at.Sub(oldest.at).Seconds()
	if len(m.samples) < capacitySampleCount || elapsed <= 0 {
		m.usage.Store(&Usage{MaxCores: maxCores, AvailableCores: maxCores})
		return
	}
	usage := Usage{UsedCores: (newest.usedTime - oldest.usedTime).Seconds() / elapsed, MaxCores: maxCores, AvailableCores: maxCores}
	if hasContention {
		usage.AvailableCores = min(maxCores, m.estimateSharedCores())
	}
	m.usage.Store(&usage)
}

// estimateSharedCores returns the CPU time that other processes leave to this one, or +Inf if the samples do not tell.
func (m *CapacityMeter) estimateSharedCores() float64 {
	newest := m.samples[len(m.samples)-1]
	// A kernel that reports no spare time at all, as some sandboxes do, tells nothing.
	oldest := m.samples[max(slices.IndexFunc(m.samples, func(sample capacitySample) bool { return sample.cores.spareTime > 0 }), 0)]
	if oldest.cores.spareTime == 0 || oldest.cores.count != newest.cores.count || oldest.usedTime >= newest.usedTime {
		return math.Inf(1)
	}
	elapsed, coreCount := newest.at.Sub(oldest.at).Seconds(), float64(newest.cores.count)
	usedCores := (newest.usedTime - oldest.usedTime).Seconds() / elapsed
	spareCores := max((newest.cores.spareTime-oldest.cores.spareTime).Seconds()/elapsed, 0)
	// The other processes may be nodes that grow as this one does, so it counts only on its part of the last spare core.
	return max(usedCores*coreCount/max(coreCount-spareCores, usedCores), usedCores+spareCores-1)
}

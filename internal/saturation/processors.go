package saturation

import (
	"runtime"
	"syscall"
	"time"
)

// processorGovernor adapts GOMAXPROCS to the load.
type processorGovernor struct {
	maxCount, count int
	sampledAt       time.Time
	cpuTime         time.Duration
	peakCores       float64
	probeCount      int
}

func (g *processorGovernor) recordProbe(hasQueue bool) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	now, cpuTime := time.Now(), time.Duration(usage.Utime.Nano()+usage.Stime.Nano())
	cores := float64(cpuTime-g.cpuTime) / float64(now.Sub(g.sampledAt))
	g.sampledAt, g.cpuTime, g.peakCores = now, cpuTime, max(g.peakCores, cores)
	if g.probeCount++; hasQueue || cores > 0.85*float64(g.count) {
		g.count, g.probeCount = g.maxCount, 0
	} else if g.probeCount == windowLength {
		g.count, g.probeCount, g.peakCores = min(1+int(g.peakCores/0.85), g.maxCount), 0, 0
	}
	runtime.GOMAXPROCS(g.count)
}

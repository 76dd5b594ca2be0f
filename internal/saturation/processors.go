package saturation

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// resizeInterval is how long every probe must be late before the number of processors changes.
const resizeInterval = timeouts.PathAllowance

// processorLimit lowers GOMAXPROCS while the process gets far fewer cores. Otherwise a thread that waits for
// a core would hold locks and saves, while the other processors seemed idle and started more work.
type processorLimit struct {
	maxCount int // 0 unless GOMAXPROCS is lowered.
	// lateSince starts the current interval of late probes, or is zero. cpuTime was read then.
	lateSince time.Time
	cpuTime   time.Duration
}

func (l *processorLimit) recordProbe(now time.Time, isLate, isSaturated bool, readCPUTime func() time.Duration) {
	switch {
	case !isLate && !isSaturated:
		l.lateSince = time.Time{}
		l.restoreCount()
	case l.lateSince.IsZero():
		l.lateSince, l.cpuTime = now, readCPUTime()
	case now.Sub(l.lateSince) >= resizeInterval:
		cpuTime := readCPUTime()
		l.maxCount = max(l.maxCount, runtime.GOMAXPROCS(0))
		// A process that uses half of its processors gets more.
		runtime.GOMAXPROCS(min(int(2*(cpuTime-l.cpuTime)/now.Sub(l.lateSince))+1, l.maxCount))
		l.lateSince, l.cpuTime = now, cpuTime
	}
}

func (l *processorLimit) restoreCount() {
	if l.maxCount == 0 {
		return
	}
	if runtime.GOMAXPROCS(l.maxCount); os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS() // The runtime follows changes of a CPU quota again.
	}
	l.maxCount = 0
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

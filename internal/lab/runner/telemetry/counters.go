package telemetry

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/lab/linksim"
)

// Counters holds amounts by name. Times are in microseconds.
type Counters map[string]int64

// Names in the Counters of a process.
const (
	CounterUserTime     = "user"
	CounterSystemTime   = "system"
	CounterRunQueueTime = "run queue"
	CounterSwitches     = "context switches"
	// CounterWrites and CounterBytes are followed by a class of linksim.Emulator.ListWriteCounts.
	CounterWrites = "writes/"
	CounterBytes  = "bytes/"

	CounterDeliveries     = "deliveries"
	CounterSaves          = "saves"
	CounterCopiedBytes    = "copied bytes"
	CounterAdmissions     = "admissions"
	CounterHandshakes     = "handshakes"
	CounterCommitTime     = "commit time"
	CounterCommits        = "commits"
	CounterFirstQueueTime = "first queue time"
	CounterFirstBodies    = "first bodies"
)

// AddCounters accumulates other.
func (c *Counters) AddCounters(other Counters) {
	if *c == nil {
		*c = make(Counters)
	}
	for name, amount := range other {
		(*c)[name] += amount
	}
}

// SetWriteCounts sets the totals of the process's emulator.
func (c Counters) SetWriteCounts(emulator *linksim.Emulator) {
	for class, count := range emulator.ListWriteCounts() {
		c[CounterWrites+class], c[CounterBytes+class] = count.Writes, count.Bytes
	}
}

// takeIncreases returns how far each of totals exceeds c, and stores totals in c. A total that is absent stays.
func (c Counters) takeIncreases(totals Counters) Counters {
	increases := make(Counters)
	for name, total := range totals {
		if total > c[name] {
			increases[name] = total - c[name]
		}
		c[name] = total
	}
	return increases
}

// readProcessTotals omits what it cannot read.
func readProcessTotals() Counters {
	totals := make(Counters)
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		totals[CounterUserTime] = time.Duration(usage.Utime.Nano()).Microseconds()
		totals[CounterSystemTime] = time.Duration(usage.Stime.Nano()).Microseconds()
		totals[CounterSwitches] = usage.Nvcsw + usage.Nivcsw
	}
	const tasks = "/proc/self/task"
	threads, _ := os.ReadDir(tasks)
	for _, thread := range threads {
		text, _ := os.ReadFile(filepath.Join(tasks, thread.Name(), "schedstat"))
		if fields := strings.Fields(string(text)); len(fields) > 1 {
			nanoseconds, _ := strconv.ParseInt(fields[1], 10, 64)
			totals[CounterRunQueueTime] += time.Duration(nanoseconds).Microseconds()
		}
	}
	return totals
}

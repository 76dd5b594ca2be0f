package ownership_test

import (
	"container/heap"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

var (
	scheduleCount    = flag.Uint64("schedules", 150, "number of fault schedules to simulate")
	violationPattern = flag.String("violation", "", "fail only on a violation that matches this regular expression")
	firstSeed        = flag.Uint64("seed", 1, "seed of the first fault schedule")
)

const (
	streamName = "channel"
	// recoveryTime is the time without faults within which saves and redundancy must return.
	recoveryTime = 60 * time.Second
)

type event struct {
	at       time.Time
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at.Before(q[j].at) || (q[i].at.Equal(q[j].at) && q[i].sequence < q[j].sequence)
}
func (q *eventQueue) Push(item any) { *q = append(*q, item.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// simulation runs real ownership.Nodes against a simulated network, disks, metadata store and
// broadcasters. Its seed determines everything that happens.
type simulation struct {
	random    *rand.Rand
	startedAt time.Time
	now       time.Time
	events    eventQueue
	sequence  int
	// stepWallClock, if not nil, changes the wall clock reading of each event.
	stepWallClock func(time.Time) time.Time

	servers      []*server
	broadcasters []*broadcaster
	roster       *cluster.Roster
	store
	faults
	history

	// hasParts makes the broadcasters upload parts.
	hasParts      bool
	hasRenditions bool
	stopped       bool // The broadcasters have stopped.
	trace         []string
	reasonCounts  map[ownership.Reason]int
	violation     error
	// hasLostHistory is true after an undetected rollback. That hides segments, so only two contents are a violation.
	hasLostHistory bool
	// sentBodyCount counts the segment bodies that servers have sent to each other.
	sentBodyCount int
}

func newSimulation(seed uint64, regionCount, serverCount int) *simulation {
	start := time.Now() // Only differences of its monotonic reading matter.
	sim := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), startedAt: start, now: start,
		hasParts: seed&partsSeedBit != 0, hasRenditions: seed&renditionsSeedBit != 0, history: newHistory(), reasonCounts: make(map[ownership.Reason]int),
	}
	sim.maxDelay = 100 * time.Millisecond
	for index := range serverCount {
		sim.servers = append(sim.servers, newServer(sim, index, index%regionCount))
	}
	for _, s := range sim.servers {
		s.startProcess()
	}
	return sim
}

func (sim *simulation) scheduleEvent(delay time.Duration, run func()) {
	sim.sequence++
	heap.Push(&sim.events, event{sim.now.Add(delay), sim.sequence, run})
}

// runUntil runs events until isDone, a violation or timeout. It reports whether isDone held.
func (sim *simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := sim.now.Add(timeout)
	for sim.violation == nil && len(sim.events) > 0 && !sim.events[0].at.After(deadline) {
		next := heap.Pop(&sim.events).(event)
		sim.now = next.at
		if sim.stepWallClock != nil {
			sim.now = sim.stepWallClock(sim.now)
		}
		next.run()
		if isDone() {
			return true
		}
	}
	sim.now = deadline
	return false
}

func (sim *simulation) runFor(duration time.Duration) {
	sim.runUntil(duration, func() bool { return false })
}

func (sim *simulation) drawChance(probability float64) bool {
	return sim.random.Float64() < probability
}

func (sim *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(sim.random.Int64N(int64(limit))) + 1
}

func (sim *simulation) drawServer() *server { return sim.servers[sim.random.IntN(len(sim.servers))] }

func (sim *simulation) findServer(id cluster.NodeID) *server {
	return sim.servers[slices.IndexFunc(sim.servers, func(s *server) bool { return s.member.ID == id })]
}

func (sim *simulation) logEvent(format string, arguments ...any) {
	sim.trace = append(sim.trace, fmt.Sprintf("%8.3f ", sim.now.Sub(sim.startedAt).Seconds())+fmt.Sprintf(format, arguments...))
}

func (sim *simulation) reportViolation(format string, arguments ...any) {
	if sim.violation == nil && (!sim.hasLostHistory || strings.HasPrefix(format, "two contents")) {
		sim.violation = fmt.Errorf(format, arguments...)
		sim.logEvent("VIOLATION: %v", sim.violation)
	}
}

// runSchedule alternates faults and recovery, and sometimes goes on until the window has expired.
func runSchedule(seed uint64, stepWallClock func(time.Time) time.Time) *simulation {
	shape := rand.New(rand.NewPCG(seed, 1))
	serverCount := 2 + shape.IntN(5)
	sim := newSimulation(seed, min(1+shape.IntN(3), serverCount), serverCount)
	sim.isLossUnlimited, sim.stepWallClock = shape.IntN(3) == 0, stepWallClock
	if seed%4 == 0 { // Outlasts the forced failover, so that retries meet an unresolved range.
		sim.minDowntime = 30 * time.Second
	}
	for index := range 1 + shape.IntN(2) {
		sim.startBroadcaster(index, true)
		sim.broadcasters[index].isPersistent = sim.minDowntime > 0
	}
	sim.startReader()
	for range 1 + shape.IntN(2) {
		sim.injectFaults(sim.minDowntime + 5*time.Second + sim.drawDuration(35*time.Second))
		sim.checkRecovery()
	}
	if shape.IntN(16) == 0 {
		sim.stopped = true
		sim.injectFaults(20 * time.Second)
		sim.runFor(segment.WindowDuration - time.Minute)
		sim.checkCleanup()
	}
	return sim
}

// runSchedules runs the selected seeds in parallel, and returns the sum of their reasonCounts.
func runSchedules(t *testing.T, run func(seed uint64) *simulation) map[ownership.Reason]int {
	var nextOffset atomic.Uint64
	var mu sync.Mutex
	reasonCounts, exposedCount := make(map[ownership.Reason]int), 0
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := nextOffset.Add(1) - 1; offset < *scheduleCount && !t.Failed(); offset = nextOffset.Add(1) - 1 {
				sim := run(*firstSeed + offset)
				mu.Lock()
				if sim.hasReportedViolation() && !t.Failed() {
					t.Errorf("%s\nreproduce with -seed=%d -schedules=1", strings.Join(sim.trace, "\n"), *firstSeed+offset)
				}
				exposedCount += len(sim.exposures)
				for reason, count := range sim.reasonCounts {
					reasonCounts[reason] += count
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d segments, epochs by reason: %v", exposedCount, reasonCounts)
	return reasonCounts
}

func TestFaultSchedules(t *testing.T) {
	reasonCounts := runSchedules(t, func(seed uint64) *simulation { return runSchedule(seed, nil) })
	if !t.Failed() && *scheduleCount >= 1000 && len(reasonCounts) != 8 {
		t.Errorf("epochs by reason = %v, expected all 8 reasons", reasonCounts)
	}
}

func TestSeedDeterminesTheSchedule(t *testing.T) {
	for seed := range uint64(10) {
		if first, second := runSchedule(seed, nil), runSchedule(seed, nil); !slices.Equal(first.trace, second.trace) || first.sequence != second.sequence {
			t.Fatalf("two runs of seed %d differ: %d and %d events", seed, first.sequence, second.sequence)
		}
	}
}

// hasReportedViolation applies the flag -violation, whose default matches every violation.
func (sim *simulation) hasReportedViolation() bool {
	return sim.violation != nil && regexp.MustCompile(*violationPattern).MatchString(sim.violation.Error())
}

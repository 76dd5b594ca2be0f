package fault

import (
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/plan/plantest"
	"bitlark.example/bitlark/internal/lab/runner/result"
)

// busyFleet has one node, which uses coreCount cores unless it is paused.
type busyFleet struct {
	*fakeFleet
	coreCount float64
	isPaused  bool
	cpuTime   time.Duration
	updatedAt time.Time
}

func (f *busyFleet) ReadCPUTime(cluster.NodeID) time.Duration {
	if !f.isPaused {
		f.cpuTime += time.Duration(f.coreCount * float64(time.Since(f.updatedAt)))
	}
	f.updatedAt = time.Now()
	return f.cpuTime
}

func (f *busyFleet) SetPaused(id cluster.NodeID, isPaused bool) error {
	f.ReadCPUTime(id)
	f.isPaused = isPaused
	return nil
}

func TestCPULimitGrantsItsShareWhateverTheDemand(t *testing.T) {
	// The node has used half a core, so it may use 0.2 cores for 10 s.
	for coreCount, expected := range map[float64]time.Duration{0.1: time.Second, 0.5: 2 * time.Second, 32: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p := plantest.NewPlan(t, "at: 5s, type: cpu_limit, share: 0.4, for: 10s")
			clock := p.NewClock()
			clock.SleepUntil(t.Context(), 5*time.Second)
			fleet := &busyFleet{coreCount: coreCount, updatedAt: time.Now()}
			injector := &Injector{Plan: p, Fleet: fleet, activeEvents: make(map[cluster.NodeID][]int)}
			err := injector.limitCPU(t.Context(), clock, result.Fault{Nodes: []cluster.NodeID{"node"}, Start: 5 * time.Second, End: 15 * time.Second})
			if actual := fleet.ReadCPUTime(""); err != nil || (actual-expected).Abs() > expected/50 || fleet.isPaused {
				t.Errorf("demand of %v cores got %v, with error %v and isPaused %t; expected %v", coreCount, actual, err, fleet.isPaused, expected)
			}
		})
	}
}

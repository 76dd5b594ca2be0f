package cpu

import (
	"log/slog"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

// sharedCore models servers on one core. Each process finds its own processor idle, and always has waiting handshakes.
type sharedCore struct {
	monitors       []*Monitor
	handshakeCount int
	// hasResumes is true if each handshake is followed by the request of a displaced viewer.
	hasResumes bool
	// backlog is the CPU time of the work that waits.
	backlog, maxBacklog time.Duration
}

func newSharedCore(serverCount int) *sharedCore {
	core := &sharedCore{}
	for range serverCount {
		core.monitors = append(core.monitors, NewMonitor(slog.New(slog.DiscardHandler), NewQueue(), func(time.Time) {}))
	}
	return core
}

// runProbeInterval runs one probeInterval, in which the served viewers need deliveryTime of the core.
func (c *sharedCore) runProbeInterval(deliveryTime time.Duration) (handshakeCount int) {
	const handshakeTime = 800 * time.Microsecond
	c.handshakeCount = 0
	for _, monitor := range c.monitors {
		countBefore := c.handshakeCount
		for range probeInterval / handshakeTime {
			monitor.queue.SubmitTask(ClassHandshake, func() { c.handshakeCount++ })
			monitor.queue.RunTurn()
		}
		for index := countBefore; c.hasResumes && index < c.handshakeCount; index++ {
			monitor.queue.RecordResume()
		}
	}
	c.backlog = max(c.backlog+deliveryTime+time.Duration(c.handshakeCount)*handshakeTime-probeInterval, 0)
	c.maxBacklog = max(c.maxBacklog, c.backlog)
	for _, monitor := range c.monitors {
		monitor.recordProbe(c.backlog)
	}
	return c.handshakeCount
}

// simulateReturn lets displacedPercent of the viewers wait for a handshake. All viewers together needed loadPercent of the core
// before. It returns when the last viewer is served, and the longest delay of the others' work.
func simulateReturn(t *testing.T, displacedPercent, loadPercent int) (returnTime, maxDelay time.Duration) {
	const serverCount, viewerCount, timeout = 4, 8000, 5 * time.Minute
	core := newSharedCore(serverCount)
	core.hasResumes = true
	for servedCount := viewerCount * (100 - displacedPercent) / 100; servedCount < viewerCount; returnTime += probeInterval {
		if returnTime > timeout {
			t.Fatalf("%d of %d viewers are served after %v at a load of %d%%", servedCount, viewerCount, timeout, loadPercent)
		}
		servedCount += core.runProbeInterval(probeInterval * time.Duration(servedCount*loadPercent) / (viewerCount * 100))
	}
	return returnTime, core.maxBacklog
}

func TestEveryViewerReturnsAfterARestartAtAnyLoad(t *testing.T) {
	for _, loadPercent := range []int{70, 80, 90, 99} {
		returnTime, maxDelay := simulateReturn(t, 100, loadPercent)
		if returnTime > time.Minute || maxDelay > timeouts.SegmentDuration {
			t.Errorf("at a load of %d%%, viewers returned in %v and delayed others by %v", loadPercent, returnTime, maxDelay)
		}
	}
}

func TestViewersReturnWithinTheExcusedTimeAfterARestart(t *testing.T) {
	const excusedTime = 10 * time.Second
	returnTime, _ := simulateReturn(t, 100, 80)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if returnTime > excusedTime {
			t.Errorf("the last viewer returned after %v, expected at most %v", returnTime, excusedTime)
		}
	})
}

// A kill, a pause and a cut all displace a part of the viewers at once.
func TestDisplacedViewersResumeInTimeOnBusyCores(t *testing.T) {
	const displacedPercent, resumeBound = 33, 4 * time.Second
	if returnTime, _ := simulateReturn(t, displacedPercent, 30); returnTime > resumeBound {
		t.Fatalf("the last viewer resumed after %v with spare CPU time, expected at most %v", returnTime, resumeBound)
	}
	returnTime, _ := simulateReturn(t, displacedPercent, 80)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if returnTime > resumeBound {
			t.Errorf("the last viewer resumed after %v, expected at most %v", returnTime, resumeBound)
		}
	})
}

func TestRefusedJoinsDelayNoAdmittedViewerOnBusyCores(t *testing.T) {
	measureDelay := func(loadPercent int) time.Duration {
		core := newSharedCore(6)
		for range 2 * time.Minute / probeInterval {
			core.runProbeInterval(probeInterval * time.Duration(loadPercent) / 100)
		}
		return core.backlog
	}
	if delay := measureDelay(80); delay > timeouts.SegmentDuration {
		t.Fatalf("joins delayed deliveries by %v with spare CPU time, expected at most %v", delay, timeouts.SegmentDuration)
	}
	delay := measureDelay(95)
	if delay > timeouts.SegmentDuration {
		t.Errorf("joins delayed deliveries by %v, expected at most %v", delay, timeouts.SegmentDuration)
	}
}

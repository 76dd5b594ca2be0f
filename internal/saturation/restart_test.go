package saturation

import (
	"log/slog"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/idle"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

// simulateRestart lets every viewer wait for a handshake at one of several servers. These share one core, of which the
// viewers needed loadPercent before, so each process finds its own processor idle. It returns when the last viewer
// is served, and the longest delay of the others' work.
func simulateRestart(t *testing.T, loadPercent int) (returnTime, maxDelay time.Duration) {
	const serverCount, viewerCount, handshakeTime, timeout = 4, 8000, 800 * time.Microsecond, 5 * time.Minute
	var monitors [serverCount]*Monitor
	for index := range monitors {
		monitors[index] = NewMonitor(slog.New(slog.DiscardHandler), idle.NewQueue(), func(time.Time) {})
	}
	var servedCount int
	var backlog time.Duration
	for ; servedCount < viewerCount; returnTime += probeInterval {
		if returnTime > timeout {
			t.Fatalf("%d of %d viewers are served after %v at a load of %d%%", servedCount, viewerCount, timeout, loadPercent)
		}
		backlog += probeInterval * time.Duration(servedCount*loadPercent) / (viewerCount * 100)
		for _, monitor := range monitors {
			for range probeInterval / handshakeTime {
				monitor.queue.SubmitTask(idle.ClassHandshake, func() { servedCount, backlog = servedCount+1, backlog+handshakeTime })
				monitor.queue.RunTurn()
			}
		}
		backlog = max(backlog-probeInterval, 0)
		maxDelay = max(maxDelay, backlog)
		for _, monitor := range monitors {
			monitor.recordProbe(backlog)
		}
	}
	return returnTime, maxDelay
}

func TestEveryViewerReturnsAfterARestartAtAnyLoad(t *testing.T) {
	for _, loadPercent := range []int{70, 80, 90, 99} {
		returnTime, maxDelay := simulateRestart(t, loadPercent)
		if returnTime > time.Minute || maxDelay > timeouts.SegmentDuration {
			t.Errorf("at a load of %d%%, viewers returned in %v and delayed others by %v", loadPercent, returnTime, maxDelay)
		}
	}
}

func TestViewersReturnWithinTheExcusedTimeAfterARestart(t *testing.T) {
	const excusedTime = 10 * time.Second
	returnTime, _ := simulateRestart(t, 80)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if returnTime > excusedTime {
			t.Errorf("the last viewer returned after %v, expected at most %v", returnTime, excusedTime)
		}
	})
}

package cpu

import (
	"log/slog"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
)

func TestEvacuatedViewersDoNotTimeOutAtARunningServer(t *testing.T) {
	const viewerCount = 200
	// Handshakes cost no time here, so only the monitor's limit delays them.
	countTimeouts := func(probeDelay time.Duration) (waitingCount int) {
		monitor := NewMonitor(slog.New(slog.DiscardHandler), NewQueue(), func(time.Time) {})
		for range windowLength {
			monitor.recordProbe(probeDelay)
		}
		waitingCount = viewerCount
		for range client.DefaultStallTimeout / probeInterval {
			for range waitingCount {
				monitor.queue.SubmitTask(ClassHandshake, func() { waitingCount--; monitor.queue.RecordResume() })
				monitor.queue.RunTurn()
			}
			monitor.recordProbe(probeDelay)
		}
		return waitingCount
	}
	if count := countTimeouts(0); count > 0 {
		t.Fatalf("%d of %d viewers timed out at an idle server, expected 0", count, viewerCount)
	}
	count := countTimeouts(MinQueueDelay)
	if count > 0 {
		t.Errorf("%d of %d viewers had no handshake after %v, expected 0", count, viewerCount, client.DefaultStallTimeout)
	}
}

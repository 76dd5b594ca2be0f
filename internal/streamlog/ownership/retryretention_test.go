package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// expectWholeWindow checks that both holders store number 1 until the end of the window that began at acknowledgedAt.
func (sim *simulation) expectWholeWindow(t *testing.T, acknowledgedAt time.Time) {
	t.Helper()
	sim.runFor(acknowledgedAt.Add(segment.WindowDuration).Sub(sim.now))
	for _, holder := range sim.listHolders() {
		if actual := holder.lookUpSegment(1).Status; actual != logpb.ReadStatus_READ_STATUS_STORED {
			t.Errorf("status at %s 300 s after the acknowledgement of the retry = %v, expected the segment", holder.member.ID, actual)
		}
	}
	sim.requireNoViolation(t)
}

func TestFormerHolderThatReturnsKeepsARetriedUpload(t *testing.T) {
	for name, returnDelay := range map[string]time.Duration{"with its copy": 0, "after its copy has expired": 180 * time.Second} {
		t.Run(name, func(t *testing.T) {
			sim := newSimulation(1, 1, 3)
			sim.runFor(time.Second)
			first := sim.servers[0]
			sim.waitForOutcome(first.submitRequest(newRequest("a", 0)))
			sim.runFor(time.Minute)
			sim.waitForOutcome(first.submitRequest(newRequest("a", 1))) // Keeps its state of the stream beyond the expiry of number 1.
			first.pausedUntil = sim.now.Add(4 * time.Second)
			sim.runFor(90 * time.Second)
			if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 0))); outcome.Number != 1 || sim.listHolders()[0] == first {
				t.Fatalf("retry = %+v, expected number 1 from another owner", outcome)
			}
			acknowledgedAt := sim.now
			sim.runFor(returnDelay)
			for _, s := range sim.listHolders() {
				s.startDrain()
				sim.runFor(5 * time.Second)
				s.killProcess(time.Second)
				sim.runFor(5 * time.Second)
			}
			if sim.listHolders()[0] != first {
				t.Fatalf("record = %+v, expected the first owner", sim.record)
			}
			sim.expectWholeWindow(t, acknowledgedAt)
		})
	}
}

func TestLateRetryIsAcknowledgedOnlyOnceTheBackupKeepsItsSegment(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.runFor(time.Minute)
	holders := sim.listHolders()
	sim.cutLinks(holders[:1], sim.servers, sim.now.Add(time.Hour))
	outcome := sim.waitForOutcome(holders[0].submitRequest(newRequest("a", 0)))
	acknowledgedAt := sim.now
	if sim.runFor(5 * time.Second); outcome.Number == 0 {
		outcome = sim.waitForOutcome(holders[1].submitRequest(newRequest("a", 0)))
		acknowledgedAt = sim.now
	}
	if outcome.Number != 1 || sim.listHolders()[0] != holders[1] {
		t.Fatalf("retry = %+v, expected number 1 and a takeover by the backup", outcome)
	}
	sim.expectWholeWindow(t, acknowledgedAt)
}

package ownership_test

import (
	"testing"
	"time"
)

func TestFailuresExtendAnAbandonedBroadcastOnlyByTheirDuration(t *testing.T) {
	// A new owner also allows 6 s for the publisher's failover.
	for name, test := range map[string]struct {
		holderIndex int
		extension   time.Duration
	}{"owner": {0, 8 * time.Second}, "backup": {1, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			sim := startIdleBroadcast(t)
			uploadedAt := sim.now
			for range 2 {
				sim.runFor(40 * time.Second)
				sim.listHolders()[test.holderIndex].crashProcess(20 * time.Second)
			}
			sim.runUntil(3*time.Minute, func() bool { return !sim.record.Live })
			if actual, limit := sim.now.Sub(uploadedAt), 90*time.Second+2*test.extension; actual < 90*time.Second || actual > limit {
				t.Errorf("the broadcast ended %v after its upload, expected 90 s to %v", actual, limit)
			}
			sim.requireNoViolation(t)
		})
	}
}

func TestBroadcastOutlastsAFailoverThatWaitsForTheMetadataStore(t *testing.T) {
	for holderIndex := range 2 {
		sim := startIdleBroadcast(t)
		sim.metadataDownUntil = sim.now.Add(3 * time.Minute)
		sim.listHolders()[holderIndex].crashProcess(time.Hour)
		sim.runFor(3*time.Minute + 30*time.Second)
		if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1))); outcome.Number != 2 {
			t.Errorf("upload after the failure of holder %d = %v, expected number 2", holderIndex, outcome.Problem)
		}
	}
}

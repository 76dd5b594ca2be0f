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

func TestChangeOfOwnerDoesNotProtectAnAbandonedBroadcast(t *testing.T) {
	for name, replaceOwner := range map[string]func(*server){
		"drain": (*server).startDrain, "crash": func(owner *server) { owner.crashProcess(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			sim := startIdleBroadcast(t)
			sim.runFor(20 * time.Second)
			owner := sim.listHolders()[0]
			replaceOwner(owner)
			sim.runUntil(5*time.Second, func() bool { return sim.listHolders()[0] != owner })
			sim.runFor(500 * time.Millisecond)
			if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("b", 0))); outcome.Number != 2 {
				t.Errorf("upload of the next broadcast = %v, expected number 2", outcome.Problem)
			}
		})
	}
}

// The backup coordinates, so it sees none of the uploads that the sealed epoch refuses.
func TestSlowHandoverDoesNotLetACompetitorReplaceTheBroadcast(t *testing.T) {
	sim := startIdleBroadcast(t)
	owner, backup := sim.listHolders()[0], sim.listHolders()[1]
	owner.metadataCutUntil, sim.failsAtNextSwap = sim.now.Add(time.Hour), true
	owner.startDrain()
	backup.startDrain()
	sim.runFor(30 * time.Second)
	sim.metadataDownUntil = sim.now
	if !sim.runUntil(10*time.Second, func() bool { return sim.listHolders()[0] != owner }) {
		t.Fatalf("record = %+v, expected another owner", sim.record)
	}
	sim.runFor(300 * time.Millisecond)
	competitor := sim.listHolders()[0].submitRequest(newRequest("b", 0))
	if sim.runFor(2 * time.Second); sim.record.BroadcastID != "a" {
		t.Errorf("the competitor got %+v, expected it to wait for the running broadcast", *competitor)
	}
}

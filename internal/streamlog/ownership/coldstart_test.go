package ownership_test

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAnEpochWithoutASealStartsAboveTheColdStartMinimum(t *testing.T) {
	checkUpload := func(sim *simulation, target *server, index, expected uint64) {
		t.Helper()
		if actual := sim.waitForOutcome(target.submitRequest(newRequest("a", index))); actual.Number != expected {
			t.Fatalf("upload %d = %+v, expected number %d", index, actual, expected)
		}
		sim.requireNoViolation(t)
	}
	sim := startIdleBroadcast(t)
	minNumber := uint64(sim.now.UnixMicro())
	sim.record.Store.ColdStartMinimum = minNumber
	sim.runFor(2 * time.Second) // The holders confirm their epoch after the cold start.
	sim.listHolders()[0].crashProcess(time.Hour)
	sim.runFor(10 * time.Second)
	checkUpload(sim, sim.listHolders()[0], 1, 2)
	sim.restartHolders(time.Second)
	sim.runFor(10 * time.Second)
	checkUpload(sim, sim.listHolders()[0], 1, 2)
	checkUpload(sim, sim.listHolders()[0], 2, minNumber+1)

	vacant := newSimulation(1, 1, 3)
	vacant.record.Store.ColdStartMinimum = minNumber
	vacant.runFor(time.Second)
	checkUpload(vacant, vacant.servers[0], 0, minNumber+1)
}

// The partner takes over and saves a number. Its pair is then lost, and the metadata store starts from an earlier copy.
func TestPausedHolderReusesNoNumberOfAnEpochThatARollbackHasLost(t *testing.T) {
	for holderIndex := range 2 {
		sim := startIdleBroadcast(t)
		sim.runFor(2 * time.Second)
		holders, copied := sim.listHolders(), sim.storeState
		paused, resumesAt := holders[holderIndex], sim.now.Add(7*time.Second)
		bystander := sim.servers[slices.IndexFunc(sim.servers, func(s *server) bool { return !slices.Contains(holders, s) })]
		paused.pausedUntil, bystander.pausedUntil = resumesAt, resumesAt
		sim.runFor(5 * time.Second)
		lost := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1)))
		sim.cutLinks([]*server{paused, bystander}, sim.listHolders(), sim.now.Add(time.Hour))
		for _, holder := range sim.listHolders() {
			holder.crashProcess(time.Hour)
		}
		sim.storeState, sim.exposures = copied, nil // An undetected rollback hides the lost segments from proofs.
		sim.record.Store.ColdStartMinimum = uint64(sim.now.UnixMicro())
		paused.submitRequest(newRequest("a", 2)) // It arrives before the failover.
		sim.runFor(20 * time.Second)
		actual := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 2)))
		if lost.Number != 2 || actual.Number <= lost.Number {
			t.Errorf("holder %d saved number %d (%v) after the lost number %d, expected a higher one", holderIndex, actual.Number, actual.Problem, lost.Number)
		}
	}
}

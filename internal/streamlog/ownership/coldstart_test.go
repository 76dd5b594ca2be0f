package ownership_test

import (
	"testing"
	"time"
)

func TestOnlyAnEpochWithoutASealStartsAboveTheColdStartMinimum(t *testing.T) {
	const minNumber = 1_800_000_000_000_000
	checkUpload := func(sim *simulation, target *server, index, expected uint64) {
		t.Helper()
		if actual := sim.waitForOutcome(target.submitRequest(newRequest("a", index))); actual.Number != expected {
			t.Fatalf("upload %d = %+v, expected number %d", index, actual, expected)
		}
		sim.requireNoViolation(t)
	}
	sim := startIdleBroadcast(t)
	sim.record.Store.ColdStartMinimum = minNumber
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

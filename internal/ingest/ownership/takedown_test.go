package ownership_test

import (
	"testing"
	"time"
)

// After a cold start of the metadata store, the epoch of a takedown is far above that of the running pair.
func TestTakedownOfALaterEpochSealsARunningHolder(t *testing.T) {
	sim := newSimulation(1, 1, 4)
	sim.startBroadcaster(0, false)
	sim.runFor(5 * time.Second)
	record := sim.record
	backup := sim.findServer(record.Backup.ID).node
	for _, closedEpoch := range []uint64{record.Epoch - 1, record.Epoch + 1000} {
		backup.SealEpoch(sim.now, record.Stream, closedEpoch)
		if isSealed, expected := backup.IsEpochSealed(record.Stream, record.Epoch), closedEpoch >= record.Epoch; isSealed != expected {
			t.Errorf("after SealEpoch(%d), epoch %d is sealed = %t, expected %t", closedEpoch, record.Epoch, isSealed, expected)
		}
	}
}

package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// restartHolderDuringAFence returns the number of the next upload, or 0.
func (sim *simulation) restartHolderDuringAFence(holderIndex int) (number uint64) {
	sim.isFenced = true
	sim.runFor(time.Second)
	holders := sim.listHolders()
	holders[holderIndex].killProcess(time.Second)
	sim.runFor(15 * time.Second)
	return sim.waitForOutcome(holders[1-holderIndex].submitRequest(newRequest("a", 1))).Number
}

func TestBroadcastOutlastsTheRestartOfAHolderDuringAFence(t *testing.T) {
	for holderIndex := range 2 {
		sim := startIdleBroadcast(t)
		actual := sim.restartHolderDuringAFence(holderIndex)
		sim.requireNoViolation(t)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if actual != 2 {
				t.Errorf("upload after the restart of holder %d has number %d, expected 2", holderIndex, actual)
			}
		})
	}
}

package admission

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/placement"
)

func TestRestartReserveExpires(t *testing.T) {
	for name, test := range map[string]struct{ reserveBps, recoverySeconds, expectedSeconds int64 }{
		"first start":       {0, 0, 0},
		"restart":           {900, 0, 30},
		"recovery of 100 s": {900, 100, 130},
	} {
		budget := NewBudget(1000)
		budget.SetRestartReserveBps(test.reserveBps)
		var seconds int64
		for ; seconds < 1000; seconds++ {
			budget.UpdateRestartReserve(time.Unix(seconds, 0), seconds <= test.recoverySeconds)
			if budget.GetFreeBps(placement.ViewerNew) > 0 {
				break
			}
		}
		if seconds != test.expectedSeconds {
			t.Errorf("%s: the reserve ended after %d s, expected %d s", name, seconds, test.expectedSeconds)
		}
	}
}

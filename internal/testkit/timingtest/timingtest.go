// Package timingtest checks the inequalities between the timings of a protocol.
package timingtest

import (
	"testing"
	"time"
)

// Inequality states that Shorter does not exceed Longer.
type Inequality struct{ Shorter, Longer time.Duration }

// CheckInequalities reports each violated inequality. Its key says what depends on it.
func CheckInequalities(t *testing.T, inequalities map[string]Inequality) {
	t.Helper()
	for reason, inequality := range inequalities {
		if inequality.Shorter > inequality.Longer {
			t.Errorf("%s: %v exceeds %v", reason, inequality.Shorter, inequality.Longer)
		}
	}
}

package selection

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// Allowance is a token bucket that fills at a viewer's reserved rate. The zero value is full.
type Allowance struct{ readyAt time.Time }

// GetReadyTime returns when the reserved rate covers another body. Until then a body may use only
// spare capacity.
func (a Allowance) GetReadyTime() time.Time { return a.readyAt }

// ChargeBody charges size bytes at rateBps. The deficit never exceeds that of one body.
func (a *Allowance) ChargeBody(now time.Time, size int, rateBps int64) {
	credit := min(max(now.Sub(a.readyAt), 0), timeouts.RateCredit)
	a.readyAt = now.Add(timing.ComputeTransferTime(size, rateBps) - credit)
}

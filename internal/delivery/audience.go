package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/replica"
)

// toleratedRatePercent keeps rounding and jitter from changing reservations.
const toleratedRatePercent = 102

// audience is the viewers of one stream. It holds one reference to the replica while it has a slot
// or a pending switch.
type audience struct {
	stream  string
	replica *replica.Replica

	// Guarded by slotTable.mu.
	admittedCount uint64
	slots         map[*slot]struct{}
	// arrivingCount counts the slots that are reserved for a move. Their viewers count on the former server.
	arrivingCount int
	// pendingSwitchCount counts the switches to this stream.
	pendingSwitchCount int
}

func (a *audience) getDeclaredBitrate() int64 { return a.replica.GetSnapshot().Location.BitrateBps }

// computeReservedBitrate returns what admission counts for one viewer: the declared bitrate, or the
// rate of the recent segments if the broadcaster exceeds it.
func (a *audience) computeReservedBitrate() int64 {
	snapshot := a.replica.GetSnapshot()
	var byteCount int
	var duration time.Duration
	for _, recent := range snapshot.Segments {
		byteCount += len(recent.Body)
		duration += recent.Duration
	}
	declaredBps := snapshot.Location.BitrateBps
	measuredBps := int64(float64(byteCount) * 8 / max(duration, time.Millisecond).Seconds())
	if measuredBps <= declaredBps*toleratedRatePercent/100 {
		return declaredBps
	}
	return min(measuredBps, declaredBps*api.MaxRatePercent/100)
}

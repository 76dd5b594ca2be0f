package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/replica"
)

// toleratedRatePercent keeps rounding and jitter from changing reservations.
const toleratedRatePercent = 102

// computeReservedBitrate returns what one viewer of snapshot's stream needs: the declared bitrate,
// or the rate of the recent segments if the broadcaster exceeds it.
func computeReservedBitrate(snapshot *replica.Snapshot) int64 {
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

package selection

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// Estimate is a viewer's throughput estimate: the latest measurement of a body, by the client or by
// the kernel. The zero value is unmeasured.
type Estimate api.TransferReport

// PredictTransferTime returns the expected time for a body of size bytes.
func (e Estimate) PredictTransferTime(size int) time.Duration {
	if e.Size == 0 {
		return timeouts.PathAllowance
	}
	var latency time.Duration
	if size > e.Size { // Round trips dominate the time of a small body, and do not grow with the size.
		latency = min(e.Time, timeouts.PathAllowance)
	}
	return latency + api.ExtrapolateTransferTime(e.Time-latency, e.Size, size)
}

// BoundExtrapolation returns the estimate for a body of size bytes, if e measures a complete one. A short outage
// would be multiplied with the size, so the time grows only as far as the previous estimate agrees.
func (e Estimate) BoundExtrapolation(previous Estimate, size int) Estimate {
	if bound := max(e.Time, previous.PredictTransferTime(size)); e.Size > 0 && bound < e.PredictTransferTime(size) {
		return Estimate{Time: bound, Size: size}
	}
	return e
}

// LimitExtrapolation returns the estimate for a body of size bytes of a stream with bitrateBps. A body of under half that size and half the
// declared one, which took less than timeouts.SegmentDuration, may have included an outage.
// So it does not show that the link is inadequate.
func (e Estimate) LimitExtrapolation(size int, bitrateBps int64) Estimate {
	isSmall := 2*e.Size < size && timing.ComputeTransferTime(2*e.Size, bitrateBps) < timeouts.SegmentDuration
	if isSmall && e.Time < timeouts.SegmentDuration && e.PredictTransferTime(size) > timeouts.SegmentDuration {
		return Estimate{Time: timeouts.SegmentDuration, Size: size}
	}
	return e
}

// HasHeadroom reports whether the link may carry sent faster than it plays, and within timeouts.SegmentDuration.
func (e Estimate) HasHeadroom(sent Candidate) bool {
	return e.Size == 0 || e.PredictTransferTime(sent.Size) < min(sent.Duration, timeouts.SegmentDuration)
}

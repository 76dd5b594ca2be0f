package media

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// bitrateWindow is the media time over which the bitrate is averaged. It is the buffer of a player.
	bitrateWindow = 6 * time.Second
	// bitrateStep is the least factor of a rise, each of which is a write to etcd.
	bitrateStep = 1.2
	// interimStep is the least factor of a rise inside a segment.
	interimStep = 2
)

// BitrateEstimator derives the bitrate that servers reserve for each viewer. It never falls.
type BitrateEstimator struct {
	reservedBps int64
	// windowBits and windowSeconds describe the recent segments.
	windowBits, windowSeconds float64
	// openBytes and openDuration describe the parts of the current segment.
	openBytes    int
	openDuration time.Duration
	// interimBps is the highest bitrate that was declared inside a segment.
	interimBps int64
}

// NewBitrateEstimator returns the estimator of a rendition for which reservedBps is already declared. The zero value has none.
func NewBitrateEstimator(reservedBps int64) (e BitrateEstimator) {
	e.DeclareBitrate(int64(float64(reservedBps) / BitrateMargin))
	e.reservedBps = reservedBps
	return e
}

// DeclareBitrate also fills an empty window, so that an encoder's initial burst does not raise the estimate.
func (e *BitrateEstimator) DeclareBitrate(bitrateBps int64) {
	if e.windowSeconds == 0 {
		e.windowBits, e.windowSeconds = float64(bitrateBps)*bitrateWindow.Seconds(), bitrateWindow.Seconds()
	}
	e.reservedBps = max(e.reservedBps, int64(float64(bitrateBps)*BitrateMargin))
}

// AddPart returns the bitrate to declare with that part. The estimate changes only with a whole segment, because a
// keyframe's part is far above the mean. Inside a segment the result rises only as far as the cluster's rate limit needs.
func (e *BitrateEstimator) AddPart(size int, duration time.Duration, isLast bool) int64 {
	if e.openBytes, e.openDuration = e.openBytes+size, e.openDuration+duration; isLast {
		e.AddSegment(e.openBytes, e.openDuration)
		e.openBytes, e.openDuration = 0, 0
	} else if meanBps := int64(float64(8*e.openBytes) / max(e.openDuration, timeouts.SegmentDuration).Seconds()); meanBps > interimStep*max(e.reservedBps, e.interimBps) {
		e.interimBps = meanBps
	}
	return max(e.reservedBps, e.interimBps)
}

// AddSegment returns the bitrate to declare with that segment.
func (e *BitrateEstimator) AddSegment(size int, duration time.Duration) int64 {
	if remainder := max(bitrateWindow-duration, 0).Seconds(); e.windowSeconds > remainder {
		e.windowBits, e.windowSeconds = e.windowBits*remainder/e.windowSeconds, remainder
	}
	e.windowBits, e.windowSeconds = e.windowBits+float64(8*size), e.windowSeconds+duration.Seconds()
	if measuredBps := e.windowBits / max(e.windowSeconds, 1); measuredBps > float64(e.reservedBps) {
		e.reservedBps = int64(max(measuredBps*BitrateMargin, float64(e.reservedBps)*bitrateStep))
	}
	return e.reservedBps
}

package httpserver

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// sampleInterval separates the measurements of a body that is still in flight.
	sampleInterval = timeouts.ProofInterval
	// minLateSampleCount tells a slow link from a fast one that an outage has interrupted.
	minLateSampleCount = 2
	// firstSampleDelay lets the verdict follow as soon as the link has proved inadequate.
	firstSampleDelay = timeouts.SegmentDuration - minLateSampleCount*sampleInterval
)

// bodyProgress is one measurement of a watched body.
type bodyProgress struct {
	receivedBytes int
	transferTime  time.Duration
	isIncomplete  bool
}

// bodyForecast predicts from successive measurements whether a body will miss its deadline.
type bodyForecast struct {
	previous bodyProgress
	// lateCount is the number of intervals with too little progress since the last one with enough. An
	// interval without any progress says nothing about the link's rate.
	lateCount int
}

// addSample assumes the higher of the mean rate and the latest one, which slow start makes differ.
func (f *bodyForecast) addSample(current bodyProgress, size int, remainingTime time.Duration) {
	previous := f.previous
	if f.previous = current; previous.transferTime == 0 || current.receivedBytes <= previous.receivedBytes {
		return
	}
	bytesPerSecond := max(float64(current.receivedBytes)/current.transferTime.Seconds(),
		float64(current.receivedBytes-previous.receivedBytes)/(current.transferTime-previous.transferTime).Seconds())
	if f.lateCount++; bytesPerSecond*(remainingTime+timeouts.PathAllowance).Seconds() >= float64(size-current.receivedBytes) {
		f.lateCount = 0
	}
}

// isLost is never true on an adequate link, which carries a body within timeouts.SegmentDuration.
func (f *bodyForecast) isLost() bool {
	return f.lateCount >= minLateSampleCount && f.previous.transferTime.Round(sampleInterval/10) >= timeouts.SegmentDuration // The kernel counts ticks.
}

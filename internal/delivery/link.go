package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/token"
)

const (
	// defaultTransferTime is assumed until a viewer has received a segment.
	defaultTransferTime = 300 * time.Millisecond
	// fastTransferTime is the longest transfer after which a slow sample is taken for a pause.
	fastTransferTime = api.SlowTransferTime / 2
	// maxPauseTransferTime caps a slow sample that is probably a pause of the client.
	maxPauseTransferTime = 4500 * time.Millisecond
	// maxSafeTransferTime leaves a fresh segment in time even if it is a quarter larger than the last.
	maxSafeTransferTime = 4500 * time.Millisecond
	// minLinkShare is the lowest share of the declared bitrate that is taken for a link and not a pause.
	minLinkShare = 0.2
	// maxLinkSlowdown is the declared bitrate divided by the rate of the slowest link that is planned for.
	maxLinkSlowdown = 15
	// maxTokenLifetime bounds computeTokenLifetime.
	maxTokenLifetime = 5 * time.Minute
	// maxAdequateTransferTime and adequateTolerance define an adequate link, with room for the
	// round trip that a sample includes.
	maxAdequateTransferTime = 2800 * time.Millisecond
	adequateTolerance       = 250 * time.Millisecond
	// maxSizeRatio bounds the scaling of a fast sample by segment size: it is mostly round trips
	// and the client's own delay, which do not grow with the size.
	maxSizeRatio = 2
	// estimateLifetime lets a viewer that is refused as too slow try its link again.
	estimateLifetime = 20 * time.Second
)

// sampleKind is what the transfer time of a linkEstimate says about the link.
type sampleKind uint8

const (
	// sampleOrdinary is a fast sample, or a slow one that is taken for a pause of the client on a
	// link that an earlier sample or the kernel has seen. A fast bound has this kind too.
	sampleOrdinary sampleKind = iota
	// sampleSlow is a slow sample that is not taken for a pause.
	sampleSlow
	// sampleUninformative is a first sample of a segment that is not significant, so it is a pause.
	sampleUninformative
	// sampleAmbiguous is a first sample or a bound that may include a pause or an outage, but could
	// as well be a link that meets no deadline. checkUnmeasuredLink resolves it.
	sampleAmbiguous
)

// linkEstimate predicts how long a viewer needs for a segment. A write returns when the socket
// buffer has the bytes, so a sample is the time from the start of a transfer to the next request.
type linkEstimate struct {
	// The newest sample, or zero values.
	transferTime time.Duration
	sampleSize   int
	sampledAt    time.Time
	kind         sampleKind

	pending egress.Timeline // The transfer that no request has followed yet, or the zero value.
	// hasBacklog is true if the kernel still had bytes of that transfer after fastTransferTime.
	hasBacklog bool
	// isVisible is true if a slow link would have caused a backlog.
	isVisible bool
}

// newLinkEstimate returns the estimate for a sample that is known to include no pause.
func newLinkEstimate(now time.Time, transferTime time.Duration, size int) linkEstimate {
	estimate := linkEstimate{transferTime: transferTime, sampleSize: size, sampledAt: now}
	if transferTime >= api.SlowTransferTime {
		estimate.kind = sampleSlow
	}
	return estimate
}

// boundLinkEstimate returns the estimate for a link that has carried size bytes in at most limit.
func boundLinkEstimate(limit time.Duration, size int, bitrateBps int64) linkEstimate {
	bound := linkEstimate{transferTime: min(max(limit, defaultTransferTime), maxSafeTransferTime), sampleSize: size}
	switch {
	case !isSignificantSize(size, bitrateBps):
	case limit > maxSafeTransferTime:
		bound.kind = sampleAmbiguous
	case limit >= api.SlowTransferTime:
		bound.kind = sampleSlow // The bound may be the link's true time.
	}
	return bound
}

// isPlausibleLink reports whether size bytes in transferTime are at least minLinkShare of bitrateBps.
func isPlausibleLink(size int, transferTime time.Duration, bitrateBps int64) bool {
	return float64(size)*8/transferTime.Seconds() >= minLinkShare*float64(bitrateBps)
}

// isSignificantSize reports whether the slowest link needs too long for size bytes.
func isSignificantSize(size int, bitrateBps int64) bool {
	return timing.ComputeTransferTime(size, bitrateBps/maxLinkSlowdown) >= maxSafeTransferTime
}

// computeTokenLifetime lets a token outlast the transfer of pendingBytes on the slowest link, during
// which its viewer is not idle and must keep its rank.
func computeTokenLifetime(pendingBytes int, bitrateBps int64) time.Duration {
	return min(max(timing.ComputeTransferTime(pendingBytes, bitrateBps/maxLinkSlowdown), token.Lifetime), maxTokenLifetime)
}

// assumeHalfRateLink returns an estimate with which sample fits while it is fresh.
func assumeHalfRateLink(sample *segment.Segment) linkEstimate {
	return linkEstimate{transferTime: min(2*sample.Duration+defaultTransferTime, maxPauseTransferTime), sampleSize: len(sample.Body)}
}

func (e *linkEstimate) isSlow() bool { return e.kind == sampleSlow }

func (e *linkEstimate) isUnmeasured() bool {
	return e.transferTime == 0 || e.kind == sampleUninformative || e.kind == sampleAmbiguous
}

func (e *linkEstimate) includesPause() bool {
	return !e.isSlow() && e.transferTime >= api.SlowTransferTime
}

// getTrustedSample returns what another server should know, which excludes a pause that it would
// take for a slow link.
func (e *linkEstimate) getTrustedSample() (transferTime time.Duration, size int) {
	if e.transferTime == 0 || e.includesPause() {
		return 0, 0
	}
	return e.transferTime, e.sampleSize
}

func (e *linkEstimate) discardTransfer() { e.pending = egress.Timeline{} }

// observeRequest takes a sample if a transfer is pending.
func (e *linkEstimate) observeRequest(now time.Time, bitrateBps int64) {
	if e.pending.Size == 0 {
		if e.isSlow() && now.Sub(e.sampledAt) > estimateLifetime {
			*e = linkEstimate{}
		}
		return
	}
	// A rate limiter may have saved up its tokens since the headers, so the link's time lies between
	// bodyTime and its sum with the lead. Only an earlier sample justifies less than the upper bound.
	bodyTime := e.pending.ComputeLinkTime(now, defaultTransferTime)
	transferTime := bodyTime + e.pending.HeaderLead
	if e.transferTime != 0 && !e.includesPause() {
		transferTime = min(max(e.predictTransferTime(e.pending.Size), bodyTime), transferTime)
	}
	*e = linkEstimate{transferTime: transferTime, sampleSize: e.pending.Size, sampledAt: now, kind: e.classifySample(transferTime, bitrateBps)}
}

// classifySample returns the kind of the sample transferTime of the pending transfer.
func (e *linkEstimate) classifySample(transferTime time.Duration, bitrateBps int64) sampleKind {
	switch {
	case transferTime < api.SlowTransferTime:
		return sampleOrdinary
	case !e.isPause(transferTime, isPlausibleLink(e.pending.Size, transferTime, bitrateBps)):
		return sampleSlow
	case e.transferTime != 0 || e.isVisible:
		return sampleOrdinary
	case !isSignificantSize(e.pending.Size, bitrateBps):
		return sampleUninformative
	}
	return sampleAmbiguous
}

// isPause guesses whether the client was idle for most of the slow sample transferTime, which
// isPlausible if it implies at least minLinkShare. A first sample that would lead to repeated
// refusals counts as a pause, if an admitted viewer may pause that long.
func (e *linkEstimate) isPause(transferTime time.Duration, isPlausible bool) bool {
	switch {
	case e.hasBacklog:
		return false
	case e.transferTime != 0 && e.transferTime < fastTransferTime:
		return true
	case transferTime >= slotIdleTimeout:
		return !isPlausible
	default:
		return e.transferTime == 0 && (!isPlausible || transferTime > deliveryBudget)
	}
}

// predictTransferTime returns the expected time for a segment of size bytes.
func (e *linkEstimate) predictTransferTime(size int) time.Duration {
	if e.transferTime == 0 {
		return defaultTransferTime
	}
	ratio := float64(size) / float64(max(e.sampleSize, 1))
	if e.isSlow() {
		return time.Duration(min(float64(e.transferTime)*ratio, float64(time.Hour)))
	}
	return min(time.Duration(float64(e.transferTime)*min(max(ratio, 1.0/maxSizeRatio), maxSizeRatio)), maxPauseTransferTime)
}

// isAdequate reports whether the link can carry every segment that is like sample.
func (e *linkEstimate) isAdequate(sample *segment.Segment) bool {
	return e.predictTransferTime(len(sample.Body)) <= min(sample.Duration, maxAdequateTransferTime)+adequateTolerance
}

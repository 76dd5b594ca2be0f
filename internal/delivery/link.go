package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/segment"
)

const (
	// defaultTransferTime is assumed until a viewer has received a segment.
	defaultTransferTime = 300 * time.Millisecond
	// slowTransferTime is the shortest transfer that counts as evidence of a slow link.
	slowTransferTime = 2500 * time.Millisecond
	// maxPauseTransferTime caps a slow sample that is probably a pause of the client.
	maxPauseTransferTime = 4500 * time.Millisecond
	// minLinkShare is the lowest share of the declared bitrate that a first sample can establish.
	// A sample that leads to repeated refusals needs minRefusedLinkShare.
	minLinkShare        = 0.2
	minRefusedLinkShare = 0.25
	// maxSizeRatio bounds the scaling of a fast sample by segment size: it is mostly round trips
	// and the client's own delay, which do not grow with the size.
	maxSizeRatio = 2
	// estimateLifetime lets a viewer that is refused as too slow try its link again.
	estimateLifetime = 20 * time.Second
)

// linkEstimate predicts how long a viewer needs for a segment. A write returns when the socket
// buffer has the bytes, so a sample is the time from the start of a transfer to the next request.
type linkEstimate struct {
	// The newest sample, or zero values.
	transferTime time.Duration
	sampleSize   int
	sampledAt    time.Time
	// isSlow is true if the sample is slow and is not taken for a pause of the client.
	isSlow bool
	// isDoubtful is true, for one request, if a sample that is taken for a pause could also be a
	// link that cannot meet any deadline.
	isDoubtful bool

	pendingSince time.Time // The start of the transfer that no request has followed yet.
	pendingSize  int
}

// restoreLinkEstimate returns the estimate whose getTrustedSample returned transferTime and size.
func restoreLinkEstimate(now time.Time, transferTime time.Duration, size int) linkEstimate {
	return linkEstimate{transferTime: transferTime, sampleSize: size, sampledAt: now, isSlow: transferTime >= slowTransferTime}
}

// assumeHalfRateLink returns a slow estimate with which sample still fits while it is fresh.
func assumeHalfRateLink(sample *segment.Segment) linkEstimate {
	transferTime := min(2*sample.Duration+defaultTransferTime, maxPauseTransferTime)
	return linkEstimate{transferTime: transferTime, sampleSize: len(sample.Body), isSlow: transferTime >= slowTransferTime}
}

// getTrustedSample returns what another server should know, which excludes a pause.
func (e *linkEstimate) getTrustedSample() (transferTime time.Duration, size int) {
	if e.transferTime >= slowTransferTime && !e.isSlow {
		return 0, 0
	}
	return e.transferTime, e.sampleSize
}

func (e *linkEstimate) startTransfer(startedAt time.Time, size int) {
	e.pendingSince, e.pendingSize = startedAt, size
}

func (e *linkEstimate) discardTransfer() { e.pendingSince = time.Time{} }

// observeRequest takes a sample if a transfer is pending. A slow sample is taken for a pause if it
// follows a fast one, or if it is the first and implies a rate far below bitrateBps.
func (e *linkEstimate) observeRequest(now time.Time, bitrateBps int64) {
	if e.pendingSince.IsZero() {
		e.isDoubtful = false
		if e.isSlow && now.Sub(e.sampledAt) > estimateLifetime {
			*e = linkEstimate{}
		}
		return
	}
	transferTime := now.Sub(e.pendingSince)
	linkShare := float64(e.pendingSize) * 8 / transferTime.Seconds() / float64(bitrateBps)
	isPlausible := e.transferTime >= slowTransferTime/2
	if e.transferTime == 0 {
		isPlausible = linkShare >= minRefusedLinkShare || (linkShare >= minLinkShare && transferTime < deliveryBudget)
	}
	*e = linkEstimate{transferTime: transferTime, sampleSize: e.pendingSize, sampledAt: now, isSlow: isPlausible && transferTime >= slowTransferTime}
	e.isDoubtful = !e.isSlow && transferTime > deliveryBudget && linkShare >= minLinkShare
}

// predictTransferTime returns the expected time for a segment of size bytes.
func (e *linkEstimate) predictTransferTime(size int) time.Duration {
	if e.transferTime == 0 {
		return defaultTransferTime
	}
	ratio := float64(size) / float64(max(e.sampleSize, 1))
	if e.isSlow {
		return time.Duration(min(float64(e.transferTime)*ratio, float64(time.Hour)))
	}
	return min(time.Duration(float64(e.transferTime)*min(max(ratio, 1.0/maxSizeRatio), maxSizeRatio)), maxPauseTransferTime)
}

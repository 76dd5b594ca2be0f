package delivery

import "time"

const (
	// defaultTransferTime is assumed until a viewer has received a segment.
	defaultTransferTime = 300 * time.Millisecond
	// slowTransferTime is the shortest transfer that counts as evidence of a slow link.
	slowTransferTime = 2500 * time.Millisecond
	// maxUnconfirmedTransferTime caps a single slow sample, which may be a pause of the client.
	maxUnconfirmedTransferTime = 4500 * time.Millisecond
	// minLinkShare is the lowest share of the declared bitrate that one sample can establish.
	minLinkShare = 0.2
	// maxSizeRatio bounds the scaling by segment size: a sample includes round trips and the
	// client's own delay, which do not grow with the size.
	maxSizeRatio = 2
)

// linkEstimate predicts how long a viewer needs for a segment. A write returns when the socket
// buffer has the bytes, so a sample is the time from the start of a transfer to the next request.
type linkEstimate struct {
	transferTime time.Duration // The newest sample, or 0.
	sampleSize   int           // The segment size of that sample, or 0 if it is unknown.
	slowCount    int           // Consecutive samples of at least slowTransferTime.

	pendingSince time.Time // The start of the transfer that no request has followed yet.
	pendingSize  int
}

func (e *linkEstimate) startTransfer(startedAt time.Time, size int) {
	e.pendingSince, e.pendingSize = startedAt, size
}

func (e *linkEstimate) discardTransfer() { e.pendingSince = time.Time{} }

func (e *linkEstimate) finishTransfer(now time.Time) {
	if e.pendingSince.IsZero() {
		return
	}
	e.transferTime, e.sampleSize = now.Sub(e.pendingSince), e.pendingSize
	e.discardTransfer()
	e.slowCount++
	if e.transferTime < slowTransferTime {
		e.slowCount = 0
	}
}

// isConfirmedSlow reports whether two consecutive samples show a slow link.
func (e *linkEstimate) isConfirmedSlow() bool { return e.slowCount >= 2 }

// isProbablySlow also accepts a single sample, if it implies a link rate near bitrateBps for a
// segment of size bytes. A far lower rate suggests that the client paused.
func (e *linkEstimate) isProbablySlow(size int, bitrateBps int64) bool {
	impliedBps := float64(size) * 8 / e.transferTime.Seconds()
	isPlausible := e.transferTime >= slowTransferTime && e.transferTime < deliveryBudget && impliedBps >= minLinkShare*float64(bitrateBps)
	return isPlausible || e.isConfirmedSlow()
}

// predictTransferTime returns the expected time for a segment of size bytes.
func (e *linkEstimate) predictTransferTime(size int) time.Duration {
	prediction := e.transferTime
	if prediction == 0 {
		return defaultTransferTime
	}
	if e.sampleSize > 0 {
		ratio := float64(size) / float64(e.sampleSize)
		prediction = time.Duration(float64(prediction) * min(max(ratio, 1.0/maxSizeRatio), maxSizeRatio))
	}
	if !e.isConfirmedSlow() {
		return min(prediction, maxUnconfirmedTransferTime)
	}
	return prediction
}

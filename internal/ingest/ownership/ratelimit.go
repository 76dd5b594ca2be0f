package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// A broadcast may exceed its declared bitrate by rateTolerance, and send maxBurst at once.
	rateTolerance = api.MaxRatePercent / 100.0
	maxBurst      = 15 * time.Second
	// maxUploadDelay bounds the backlog that a broadcast may send in addition after a stall or a fault.
	maxUploadDelay = 45 * time.Second
)

// rateLimit charges each segment of a broadcast from the time at which a real-time encoder had it,
// so a delay of any cause uses none of the burst. The zero value assumes maxUploadDelay.
type rateLimit struct {
	// encodedAt is when a real-time encoder had the last accepted segment.
	encodedAt time.Time
	// paidUntil is when the permitted rate has carried all accepted bytes.
	paidUntil time.Time
}

// chargeUpload returns the state of the rate limit that includes request.
func (s *stream) chargeUpload(request *Request) rateLimit {
	now, limit := s.node.now, s.rateLimit
	if request.BroadcastID != s.tail.BroadcastID {
		limit = rateLimit{encodedAt: now}
	}
	limit.encodedAt = timing.GetEarlier(timing.GetLater(limit.encodedAt.Add(request.Duration), now.Add(-maxUploadDelay)), now)
	seconds := float64(8*len(request.Body)) / (rateTolerance * float64(s.getBitrate(request)))
	limit.paidUntil = timing.GetLater(limit.paidUntil, limit.encodedAt).Add(time.Duration(seconds * float64(time.Second)))
	return limit
}

// getBitrate returns the bitrate that the first upload of request's broadcast declared.
func (s *stream) getBitrate(request *Request) int64 {
	if request.BroadcastID == s.record.BroadcastID {
		return s.record.BitrateBps
	}
	return request.BitrateBps
}

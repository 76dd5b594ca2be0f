package ownership

import (
	"net/http"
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
	// A stream may start maxStartBurst broadcasts at once, and then one in each startInterval. Each start
	// rewrites and enlarges its record.
	maxStartBurst = 64
	startInterval = 5 * time.Second
)

// rateLimit charges each segment of one rendition of a broadcast from the time at which a real-time encoder had it,
// so a delay of any cause uses none of the burst. The zero value assumes maxUploadDelay.
type rateLimit struct {
	// encodedAt is when a real-time encoder had the last accepted segment.
	encodedAt time.Time
	// arrivalAt is the theoretical arrival time of the next byte, as in the generic cell rate algorithm.
	arrivalAt time.Time
	// streamArrivalAt is the same for all broadcasts of the stream, at the highest bitrate that one may declare.
	streamArrivalAt time.Time
}

// checkRates returns the reason why request must wait, or nil.
func (q *requestQueue) checkRates(request *Request) *api.Problem {
	s := q.stream
	now, charged := s.node.now, q.chargeUpload(request)
	newProblem := func(excess time.Duration, format string, arguments ...any) *api.Problem {
		return api.NewProblem(http.StatusTooManyRequests, api.ProblemRateExceeded, format, arguments...).WithRetryAfter(excess)
	}
	if excess := charged.arrivalAt.Sub(now) - maxBurst - request.Duration; excess > 0 {
		return newProblem(excess, "a segment of %d bytes exceeds the declared bitrate of %d bit/s", len(request.Body), q.getBitrate(request))
	}
	if excess := charged.streamArrivalAt.Sub(now) - maxBurst - request.Duration; excess > 0 {
		return newProblem(excess, "the broadcasts of stream %q together exceed the bitrate limit of %d bit/s", s.name, s.node.maxBitrateBps)
	}
	if excess := q.startArrivalAt.Sub(now.Add((maxStartBurst - 1) * startInterval)); excess > 0 &&
		request.BroadcastID != s.record.BroadcastID {
		return newProblem(excess, "stream %q may start %d broadcasts at once, and then one every %v", s.name, maxStartBurst, startInterval)
	}
	return nil
}

func (q *requestQueue) chargeBroadcastStart() {
	q.startArrivalAt = timing.GetLater(q.startArrivalAt, q.stream.node.now).Add(startInterval)
}

// chargeUpload returns the state of the rate limit that includes request.
func (q *requestQueue) chargeUpload(request *Request) rateLimit {
	s := q.stream
	index, _ := q.getRenditions(request).FindIndex(request.Rendition)
	now, limit := s.node.now, q.rateLimits[index]
	if request.BroadcastID != s.tail.SelectRenditionTail(request.Rendition).BroadcastID {
		limit.encodedAt, limit.arrivalAt = now, time.Time{}
	}
	limit.encodedAt = timing.GetEarlier(timing.GetLater(limit.encodedAt.Add(request.Duration), now.Add(-maxUploadDelay)), now)
	getCost := func(bitrateBps int64) time.Duration {
		return time.Duration(float64(8*len(request.Body)) / (rateTolerance * float64(bitrateBps)) * float64(time.Second))
	}
	bitrateBps := q.getBitrate(request)
	limit.arrivalAt = timing.GetLater(limit.arrivalAt, limit.encodedAt).Add(getCost(bitrateBps))
	limit.streamArrivalAt = timing.GetLater(limit.streamArrivalAt,
		now.Add(-maxUploadDelay)).Add(getCost(max(bitrateBps, s.node.maxBitrateBps)))
	return limit
}

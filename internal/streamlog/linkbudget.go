package streamlog

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// Saves and forwarded uploads precede all viewers on the link, so this file limits and reserves them (journal/writers-of-the-link.md).

const (
	// A stream may have maxUnsavedBurst of its bitrate forwarded in vain, as by hedged requests, and then unsavedShare of it.
	maxUnsavedBurst = 15 * time.Second
	unsavedShare    = 0.25
)

// linkUsage has the uses of the link that no record of this server declares. It is safe for concurrent use.
type linkUsage struct {
	mu sync.Mutex // Guards the fields below.
	// startingBps has the streams whose first request is in progress, and totalStartingBps their sum.
	startingBps      map[string]int64
	totalStartingBps int64
	// unsavedUntil is when the uploads that were forwarded in vain are paid for, at unsavedShare of their bitrate.
	unsavedUntil   map[uploader]time.Time
	prunedAt       time.Time
	forwardedRates map[cluster.ReplicaKey]forwardedRate
}

type forwardedRate struct {
	bitrateBps int64
	expiresAt  time.Time
	// isDeclared is true if bitrateBps is the declaration for all renditions of a stream whose start this server has delegated.
	isDeclared bool
}

// uploader includes the key, so that requests with a wrong one cost the broadcaster nothing.
type uploader struct{ stream, key string }

// beginStart counts bitrateBps for stream until endStart, and returns the sum of the other starts.
func (u *linkUsage) beginStart(stream string, bitrateBps int64) (otherBps int64, endStart func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if ownBps, isStarting := u.startingBps[stream]; isStarting { // As for each rendition or part.
		return u.totalStartingBps - ownBps, func() {}
	}
	if u.startingBps == nil {
		u.startingBps = make(map[string]int64)
	}
	u.startingBps[stream] = bitrateBps
	u.totalStartingBps += bitrateBps
	return u.totalStartingBps - bitrateBps, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.startingBps, stream)
		u.totalStartingBps -= bitrateBps
	}
}

// getForwardedBps returns the bitrate of the renditions whose uploads this server currently forwards.
func (u *linkUsage) getForwardedBps() (totalBps int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(u.forwardedRates, func(_ cluster.ReplicaKey, rate forwardedRate) bool { return now.After(rate.expiresAt) })
	for _, rate := range u.forwardedRates {
		totalBps += rate.bitrateBps
	}
	return totalBps
}

// recordSavedUpload reserves the bitrate of request, up to maxBps, until its successor is overdue. So a backlog reserves no more.
func (u *linkUsage) recordSavedUpload(request *logpb.SubmitRequest, maxBps int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.forwardedRates == nil {
		u.forwardedRates = make(map[cluster.ReplicaKey]forwardedRate)
	}
	key := cluster.FormatReplicaKey(request.Stream, "")
	rate := u.forwardedRates[key]
	if !rate.isDeclared {
		key, rate.bitrateBps = cluster.FormatReplicaKey(request.Stream, request.Rendition), measureBitrate(request, maxBps)
	}
	rate.expiresAt = getSuccessorDeadline(request)
	u.forwardedRates[key] = rate
}

// recordDelegatedStart reserves declaredBps, as a local start would, for as long as this server forwards the uploads of request's stream.
func (u *linkUsage) recordDelegatedStart(request *logpb.SubmitRequest, declaredBps int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.forwardedRates == nil {
		u.forwardedRates = make(map[cluster.ReplicaKey]forwardedRate)
	}
	u.forwardedRates[cluster.FormatReplicaKey(request.Stream, "")] = forwardedRate{declaredBps, getSuccessorDeadline(request), true}
}

func getSuccessorDeadline(request *logpb.SubmitRequest) time.Time {
	return time.Now().Add(time.Duration(request.DurationNanos) + timeouts.SegmentDuration)
}

func (u *linkUsage) recordUnsavedUpload(sender uploader, byteCount int, bitrateBps int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	if u.unsavedUntil == nil {
		u.unsavedUntil = make(map[uploader]time.Time)
	}
	if now.Sub(u.prunedAt) > maxUnsavedBurst {
		maps.DeleteFunc(u.unsavedUntil, func(_ uploader, until time.Time) bool { return until.Before(now) })
		u.prunedAt = now
	}
	const maxDebt = maxUnsavedBurst * (2 / unsavedShare) // A sender that has stopped regains its priority within half of this.
	cost := min(8*float64(byteCount)/(unsavedShare*float64(bitrateBps)), maxDebt.Seconds())
	until := timing.GetLater(u.unsavedUntil[sender], now).Add(time.Duration(cost * float64(time.Second)))
	u.unsavedUntil[sender] = timing.GetEarlier(until, now.Add(maxDebt))
}

func (u *linkUsage) hasPriority(sender uploader) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return time.Until(u.unsavedUntil[sender]).Seconds()*unsavedShare <= maxUnsavedBurst.Seconds()
}

// getDeclaredBitrate returns what the record of a broadcast that starts with request would reserve.
func (s *Service) getDeclaredBitrate(request *logpb.SubmitRequest) int64 {
	renditions, _ := segment.ParseRenditions(request.Renditions) // newUploadRequest has formatted them.
	return cmp.Or(renditions.SumBitrates(), request.BitrateBps, s.options.MaxBitrateBps)
}

// estimateStartBitrate returns the rate of the saves of a broadcast that starts with request.
// Without a declaration that is the rate of the body, because the default can be many times higher.
func (s *Service) estimateStartBitrate(request *logpb.SubmitRequest) int64 {
	if request.BitrateBps == 0 && len(request.Body) > 0 {
		return measureBitrate(request, s.options.MaxBitrateBps)
	}
	return s.getDeclaredBitrate(request)
}

func measureBitrate(request *logpb.SubmitRequest, maxBps int64) int64 {
	return min(int64(8*float64(len(request.Body))/time.Duration(request.DurationNanos).Seconds()), maxBps)
}

// checkLink returns the refusal of a start whose saves of bitrateBps would drop viewers, or nil.
// Until endStart, other starts count it as declaredBps, as they do once it has a record.
func (s *Service) checkLink(ctx context.Context, stream string, bitrateBps, declaredBps int64) (endStart func(), refusal *api.Problem) {
	if s.options.HasRoomForSaves == nil {
		return func() {}, nil
	}
	otherBps, endStart := s.link.beginStart(stream, declaredBps)
	if s.options.HasRoomForSaves(ctx, otherBps+bitrateBps) {
		return endStart, nil
	}
	endStart()
	return func() {}, api.NewStartRefusal(stream, minStartRetryDelay)
}

// acquireLink precedes the forwarding of request. Only the owner can tell whether an upload will be saved, so a sender
// keeps the priority of a save while few of its uploads are not. It then gets what the viewers leave.
func (s *Service) acquireLink(ctx context.Context, request *logpb.SubmitRequest) *api.Problem {
	if len(request.Body) == 0 || s.link.hasPriority(uploader{request.Stream, string(request.Key)}) {
		s.options.Egress.ChargeBytes(len(request.Body))
	} else if s.options.Egress.AcquireGrant(ctx, egress.ClassWindow, len(request.Body), time.Now().Add(timeouts.HoldTime)) != nil {
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
			"the server's link is busy, and the owner of stream %q has refused or already had its recent uploads", request.Stream)
	}
	return nil
}

// recordForwarding records the owner's response to the forwarded request. A redirect, a 425 or a 5xx is not the sender's fault.
func (s *Service) recordForwarding(request *logpb.SubmitRequest, response *logpb.SubmitResponse) {
	switch status := response.GetProblem().GetStatus(); {
	case len(request.Body) == 0, response == nil, response.Redirected, status == http.StatusTooEarly, status >= http.StatusInternalServerError:
	case response.Created:
		s.link.recordSavedUpload(request, cmp.Or(request.BitrateBps, s.options.MaxBitrateBps))
	default:
		bitrateBps := min(s.getDeclaredBitrate(request), s.options.MaxBitrateBps) // The owner has not accepted this declaration.
		s.link.recordUnsavedUpload(uploader{request.Stream, string(request.Key)}, len(request.Body), bitrateBps)
	}
}

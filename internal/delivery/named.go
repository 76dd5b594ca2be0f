package delivery

import (
	"context"
	"errors"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// PrefetchPredecessors lets a replica that is starting receive the segments of an HLS join together.
func (s *Session) PrefetchPredecessors() { s.audience.replica.PrefetchPredecessors() }

// FetchSegment returns a segment of the session's stream, from memory or from another server. It
// returns within timeouts.HoldTime of the request.
func (s *Session) FetchSegment(ctx context.Context, number uint64) (*segment.Segment, error) {
	for _, retained := range s.audience.replica.GetSnapshot().Segments {
		if retained.Number == number {
			return retained, nil
		}
	}
	ctx, cancel := context.WithDeadline(ctx, s.getHoldDeadline())
	defer cancel()
	fetched, err := s.audience.replica.FetchSegment(ctx, number)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, api.NewProblem(http.StatusServiceUnavailable, api.ProblemStaleReplica,
			"server %s lacks segment %d of stream %s, and no other server has sent it in time", s.service.options.Self.ID, number, s.request.Stream)
	}
	return fetched, err
}

// WriteSegment sends a segment that the viewer has named, as a 200 response. Such a viewer cannot skip,
// so the body has no deadline, and waits for the reserved rate if there is no spare capacity. A segment
// that the slot has received too often is a window fetch. After egress.ErrLinkBusy nothing has been
// sent; after another error the caller must not write.
func (s *Session) WriteSegment(ctx context.Context, writer http.ResponseWriter, requested *segment.Segment) error {
	transfer := egress.Transfer{Class: egress.ClassWindow}
	s.slot.updateProgress(func(progress *viewerProgress) {
		isFirst := progress.history.GetHighestNumber() == 0
		if s.slot.audience == s.audience && progress.history.ClaimSegment(time.Now(), requested.Number) {
			if transfer.Class = egress.ClassLive; isFirst {
				transfer.Class = egress.ClassFirst
			}
		}
	})
	if transfer.Class == egress.ClassLive && s.waitForAllowance(ctx, len(requested.Body)) {
		transfer.GrantedBytes = len(requested.Body)
	}
	// A player buffers several segments, so it tolerates a wait of one more for an old one.
	transfer.Deadline = timing.GetLater(requested.SavedAt.Add(timeouts.BodyDeadline-timeouts.PathAllowance), time.Now().Add(timeouts.HoldTime))
	return s.sendSegment(ctx, writer, requested, transfer)
}

// waitForAllowance returns once size bytes have been charged to the viewer's reserved rate, or have a
// grant of spare capacity, or ctx has ended.
func (s *Session) waitForAllowance(ctx context.Context, size int) (isGranted bool) {
	for ctx.Err() == nil && !isGranted {
		now, readyAt := time.Now(), time.Time{}
		s.slot.updateProgress(func(progress *viewerProgress) {
			if readyAt = progress.allowance.GetReadyTime(); !now.Before(readyAt) {
				progress.allowance.ChargeBody(now, size, s.bitrateBps)
			}
		})
		if !now.Before(readyAt) {
			break
		}
		isGranted = s.service.options.Scheduler.AcquireGrant(ctx, egress.ClassCatchUp, size, readyAt) == nil
	}
	return isGranted
}

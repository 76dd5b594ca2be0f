package delivery

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// PrefetchPredecessors lets a replica that is starting receive the segments of an HLS join together.
func (s *Session) PrefetchPredecessors() { s.audience.replica.PrefetchPredecessors() }

// FetchSegment returns a segment of the session's stream, from memory or from another server. It
// returns within timeouts.HoldTime of the request.
func (s *Session) FetchSegment(ctx context.Context, number uint64) (*segment.Segment, error) {
	if retained := findSegment(s.audience.replica.GetSnapshot(), number); retained != nil && retained.IsSelectedBy(s.getSelector()) {
		return retained, nil
	}
	ctx, cancel := context.WithDeadline(ctx, s.getHoldDeadline())
	defer cancel()
	fetched, err := s.audience.replica.FetchRendition(ctx, s.getSelector(), number)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, api.NewProblem(http.StatusServiceUnavailable, api.ProblemStaleReplica,
			"server %s lacks segment %d of stream %s, and no other server has sent it in time", s.service.options.Self.ID, number, s.Stream)
	}
	return fetched, err
}

// WriteSegment sends a segment that the viewer has named, as a 200 response. Such a viewer cannot skip,
// so the body has no deadline, and waits for the reserved rate if there is no spare capacity. An oversized one
// waits for spare capacity. A segment
// that the slot has received too often is a window fetch. After egress.ErrLinkBusy nothing has been
// sent; after another error the caller must not write.
func (s *Session) WriteSegment(ctx context.Context, writer http.ResponseWriter, requested *segment.Segment) error {
	return s.writeNamedBody(ctx, writer, requested, true, func(served *slot) bool {
		return served.history.ClaimSegment(time.Now(), requested.Number)
	})
}

// writeNamedBody calls claim with the lock of the slot, which reports whether the slot has the credit for requested.
func (s *Session) writeNamedBody(
	ctx context.Context, writer http.ResponseWriter, requested *segment.Segment, endsSegment bool, claim func(*slot) bool,
) error {
	transfer := egress.Transfer{Class: egress.ClassWindow}
	var reservedBps int64
	s.slot.applyUpdate(func(served *slot) {
		isFirst := served.history.GetHighestNumber() == 0
		reservedBps = served.bitrateBps
		if served.isValid() && claim(served) {
			transfer.Class = egress.ClassLive
			if isFirst {
				transfer.Class = egress.ClassFirst
			}
			s.grantedBytes, served.grantedBytes = served.grantedBytes, 0
			if len(requested.Body) > served.getMaxLiveBytes() {
				transfer.Class, s.grantedBytes = egress.ClassCatchUp, 0
			}
		}
	})
	if transfer.Class == egress.ClassCatchUp && s.reserveBurstTime(requested) {
		transfer.Class = egress.ClassLive
	}
	for transfer.Class == egress.ClassLive && ctx.Err() == nil &&
		!s.waitForCapacity(ctx, len(requested.Body), reservedBps, time.Now().Add(timeouts.HoldTime)) {
	}
	for transfer.Class == egress.ClassCatchUp && ctx.Err() == nil && s.grantedBytes == 0 {
		if s.service.options.Scheduler.AcquireGrant(ctx, transfer.Class, len(requested.Body), time.Now().Add(timeouts.HoldTime)) == nil {
			s.grantedBytes = len(requested.Body)
		}
	}
	// A player buffers several segments, so it tolerates a wait of one more for an old one.
	transfer.Deadline = timing.GetLater(requested.SavedAt.Add(timeouts.BodyDeadline-timeouts.PathAllowance), time.Now().Add(timeouts.HoldTime))
	transfer.RefuseAt = transfer.Deadline.Add(timeouts.PathAllowance)
	if chunkDeadline := transfer.Deadline; transfer.Class != egress.ClassWindow && transfer.Class != egress.ClassFirst {
		transfer.PrepareHeaders = func(time.Time) time.Time { // The time before the request is the player's buffer or rewind.
			s.service.metrics.segmentAge.Observe(time.Since(timing.GetLater(requested.SavedAt, s.receivedAt)).Seconds())
			return chunkDeadline
		}
	}
	err := s.sendSegment(ctx, writer, requested, endsSegment, transfer)
	if errors.Is(err, egress.ErrNoProcessor) {
		return fmt.Errorf("%w: %w", s.redirectOrRefuse(ctx, s.shedViewer()), egress.ErrLinkBusy)
	}
	return err
}

// waitForCapacity reports whether size bytes may be sent now: at the viewer's reserved rateBps, on spare
// capacity, or because limit has passed. It returns false after a wait in which it got no spare capacity.
func (s *Session) waitForCapacity(ctx context.Context, size int, rateBps int64, limit time.Time) bool {
	now := time.Now()
	s.slot.applyUpdate(func(served *slot) {
		limit = timing.GetEarlier(limit, served.allowance.GetReadyTime())
		if !now.Before(limit) {
			served.allowance.ChargeBody(now, size, rateBps)
		}
	})
	if now.Before(limit) {
		if s.service.options.Scheduler.AcquireGrant(ctx, egress.ClassCatchUp, size, limit) != nil {
			return false
		}
		s.grantedBytes = size
	}
	return true
}

// sendSegment counts a delivery only if endsSegment, which is false for a part before the last.
func (s *Session) sendSegment(
	ctx context.Context, writer http.ResponseWriter, sent *segment.Segment, endsSegment bool, transfer egress.Transfer,
) error {
	header := writer.Header()
	api.SetSegmentHeaders(header, sent.Info)
	header[api.HeaderServer], transfer.GrantedBytes = s.service.serverValue, s.grantedBytes
	if err := s.service.options.Scheduler.WriteTransfer(ctx, writer, transfer, sent.Body); err != nil {
		s.service.metrics.failedDeliveries.Inc()
		return err
	}
	if endsSegment {
		s.service.metrics.deliveries.Inc()
	}
	s.recordVideo(len(sent.Body))
	return nil
}

// recordVideo follows the write of a body of byteCount bytes.
func (s *Session) recordVideo(byteCount int) {
	if s.isHead {
		return
	}
	s.slot.applyUpdate(func(served *slot) {
		served.setWatchingState(served.isLinked, true)
		served.watchTime.recordVideo(time.Now())
	})
	s.service.options.Usage.CountBytes(s.Stream, byteCount)
}

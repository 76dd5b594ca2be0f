package streamlog

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/timing"
)

const (
	retainCheckInterval = 2 * time.Second
	// maxRetainCalls bounds the streams, and separately the segments, that are being copied.
	maxRetainCalls = 32
	// retainTimeout bounds the transfer of one segment.
	retainTimeout = 20 * time.Second
)

// repairUnrecorded keeps the segments that a restored record lacks on two servers, until they expire.
func (s *Service) repairUnrecorded(ctx context.Context) {
	for time.Since(s.startedAt) <= ownership.Retention && timing.SleepFor(ctx, retainCheckInterval) {
		var unrecorded map[string][]metadata.EntryHeader
		s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { unrecorded = node.ListUnrecorded(s.isTakenDown) })
		var checks, copies errgroup.Group
		checks.SetLimit(maxRetainCalls)
		copies.SetLimit(maxRetainCalls)
		for stream, headers := range unrecorded {
			checks.Go(func() error {
				for id, numbers := range s.findRetainers(ctx, stream) {
					for _, header := range headers {
						if id != string(s.options.Self.ID) && !slices.Contains(numbers, header.GetPosition()) {
							copies.Go(func() error { return s.copySegment(ctx, id, stream, header) })
						}
					}
				}
				return nil
			})
		}
		_, _ = checks.Wait(), copies.Wait() // The next round repeats a failed copy.
	}
}

// findRetainers returns up to two servers that accept the unrecorded segments of stream, with the numbers that each stores.
func (s *Service) findRetainers(ctx context.Context, stream string) map[string][]uint64 {
	retainers := make(map[string][]uint64)
	var ranking []cluster.NodeID
	s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { ranking = node.RankRetainers(stream) })
	for _, id := range ranking {
		ctx, cancel := context.WithTimeout(ctx, describeTimeout)
		// An error means no answer.
		response, _ := callHolder(ctx, s.holders, string(id), holder.RetainSegment, &logpb.RetainRequest{Stream: stream})
		cancel()
		if response.GetIsAccepting() {
			retainers[string(id)] = response.Numbers
			if len(retainers) == 2 {
				break
			}
		}
	}
	return retainers
}

// isRetainedElsewhere reports whether two servers store the unrecorded segments of handover. A draining server accepts none.
func (s *Service) isRetainedElsewhere(ctx context.Context, handover ownership.Handover) bool {
	completeCount := 0
	for _, numbers := range s.findRetainers(ctx, handover.Stream) {
		if !slices.ContainsFunc(handover.Positions, func(number uint64) bool { return !slices.Contains(numbers, number) }) {
			completeCount++
		}
	}
	return completeCount == 2
}

func (s *Service) copySegment(ctx context.Context, id, stream string, header metadata.EntryHeader) error {
	ctx, cancel := context.WithTimeout(ctx, retainTimeout)
	defer cancel()
	if err := s.options.Egress.AcquireGrant(ctx, egress.ClassRepair, header.GetBodySize(), time.Now().Add(repairGrantTimeout)); err != nil {
		return err
	}
	body, isReadable := s.readBody(ctx, segmentlog.Key{Stream: stream, Epoch: header.Epoch, Number: header.GetPosition()})
	if !isReadable {
		return nil
	}
	s.metrics.repairBytes.Add(float64(len(body)))
	_, err := callHolder(ctx, s.holders, id, holder.RetainSegment, &logpb.RetainRequest{
		Stream: stream, Segment: logpb.EncodeSegment(header), Body: body,
	})
	return err
}

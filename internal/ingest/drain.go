package ingest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/timing"
)

const drainCheckInterval = 200 * time.Millisecond

// StartDrain makes the server hand over every stream and refuse new epochs. It may precede Run.
func (s *Service) StartDrain() {
	s.useNode(func(node *ownership.Node, _ time.Time) { node.StartDrain() })
}

// DrainStreams calls StartDrain, and returns once two other servers store every segment of this one. Each
// round checks all streams again, because a stream can come to depend on this server after its check.
func (s *Service) DrainStreams(ctx context.Context) error {
	s.StartDrain()
	for {
		var pending []ownership.Handover
		s.useNode(func(node *ownership.Node, now time.Time) { pending = node.ListHandovers(now, s.isTakenDown) })
		if s.lifetime.Err() != nil {
			return errStopped
		}
		pending = slices.DeleteFunc(pending, func(handover ownership.Handover) bool { return s.isHandedOver(ctx, handover) })
		if len(pending) == 0 {
			return nil
		}
		for _, handover := range pending {
			s.inspectStream(handover.Stream)
		}
		if !timing.SleepFor(ctx, drainCheckInterval) {
			return fmt.Errorf("%d streams, such as %q, are not yet on two other servers: %w", len(pending), pending[0].Stream, ctx.Err())
		}
	}
}

func (s *Service) isHandedOver(ctx context.Context, handover ownership.Handover) bool {
	isStoredBy := func(id string) bool {
		return handover.IsStoredBy(s.describeStream(ctx, id, &ingestpb.DescribeRequest{Stream: handover.Stream, ListSegments: true}))
	}
	return handover.Route != nil && isStoredBy(handover.Route.Owner) && isStoredBy(handover.Route.Backup)
}

package ingest

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/timing"
)

const (
	drainCheckInterval = 200 * time.Millisecond
	maxHandoverChecks  = 64
	// handoverLifetime is how long a passed check outweighs failed ones. Holders fail the check while they
	// change their epoch, and among many streams some always do.
	handoverLifetime = 3 * time.Second
)

// StartDrain makes the server hand over every stream and refuse new epochs. It may precede Run.
func (s *Service) StartDrain() {
	s.useNode(func(node *ownership.Node, _ time.Time) { node.StartDrain() })
}

// DrainStreams calls StartDrain, and returns once two other servers store every segment of this one. Each
// round checks all streams again, because a stream can come to depend on this server after its check.
func (s *Service) DrainStreams(ctx context.Context) error {
	s.StartDrain()
	passedAt := make(map[string]time.Time)
	for {
		var handovers []ownership.Handover
		s.useNode(func(node *ownership.Node, now time.Time) { handovers = node.ListHandovers(now, s.isTakenDown) })
		if s.lifetime.Err() != nil {
			return errStopped
		}
		startedAt := time.Now()
		var pending []string
		for index, hasPassed := range s.checkHandovers(ctx, handovers) {
			stream := handovers[index].Stream
			if hasPassed {
				passedAt[stream] = time.Now()
				continue
			}
			s.inspectStream(stream)
			if handovers[index].Route == nil || startedAt.Sub(passedAt[stream]) > handoverLifetime {
				delete(passedAt, stream)
				pending = append(pending, stream)
			}
		}
		if len(pending) == 0 {
			return nil
		}
		if !timing.SleepFor(ctx, drainCheckInterval) {
			return fmt.Errorf("%d streams, such as %q, are not yet on two other servers: %w", len(pending), pending[0], ctx.Err())
		}
	}
}

// checkHandovers returns the result of isHandedOver for each of handovers.
func (s *Service) checkHandovers(ctx context.Context, handovers []ownership.Handover) []bool {
	results := make([]bool, len(handovers))
	var checks errgroup.Group
	checks.SetLimit(maxHandoverChecks)
	for index, handover := range handovers {
		checks.Go(func() error {
			results[index] = s.isHandedOver(ctx, handover)
			return nil
		})
	}
	_ = checks.Wait() // No check returns an error.
	return results
}

func (s *Service) isHandedOver(ctx context.Context, handover ownership.Handover) bool {
	isStoredBy := func(id string) bool {
		return handover.IsStoredBy(s.describeStream(ctx, id, &ingestpb.DescribeRequest{Stream: handover.Stream, ListSegments: true}))
	}
	return handover.Route != nil && isStoredBy(handover.Route.Owner) && isStoredBy(handover.Route.Backup)
}

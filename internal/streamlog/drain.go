package streamlog

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/timing"
)

const (
	drainCheckInterval = 200 * time.Millisecond
	maxHandoverChecks  = 64
)

// StartDrain makes the server hand over every stream and refuse new epochs. It may precede Run.
func (s *Service) StartDrain() {
	s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { node.StartDrain() })
}

// DrainStreams calls StartDrain, and returns once two other servers store every segment of this one. All
// streams must pass in the same round, because a holder can fail, or a stream come to depend on this server, after a check.
func (s *Service) DrainStreams(ctx context.Context) error {
	s.StartDrain()
	for {
		var handovers []ownership.Handover
		s.runWithNodeLock(func(node *ownership.Node, now time.Time) { handovers = node.ListHandovers(now, s.isTakenDown) })
		if s.lifetime.Err() != nil {
			return errStopped
		}
		var pending []string
		for index, hasPassed := range s.checkHandovers(ctx, handovers) {
			if !hasPassed {
				s.inspectStream(handovers[index].Stream)
				pending = append(pending, handovers[index].Stream)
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
	if handover.IsUnrecorded {
		return s.isRetainedElsewhere(ctx, handover)
	}
	isStoredBy := func(id string) bool {
		return handover.IsStoredBy(s.describeStream(ctx, id, &logpb.DescribeRequest{Stream: handover.Stream, ListSegments: true}))
	}
	return handover.Route != nil && isStoredBy(handover.Route.Owner) && isStoredBy(handover.Route.Backup)
}

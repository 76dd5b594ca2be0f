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

// DrainStreams hands every stream to two other servers, and returns once both store its whole window.
// The server refuses new epochs from then on, also if ctx ends first.
func (s *Service) DrainStreams(ctx context.Context) error {
	handedOver := make(map[string]bool)
	for {
		var streams []string
		s.useNode(func(node *ownership.Node, _ time.Time) {
			node.StartDrain()
			streams = node.ListStreams()
		})
		if s.lifetime.Err() != nil {
			return errStopped
		}
		streams = slices.DeleteFunc(streams, func(stream string) bool {
			handedOver[stream] = handedOver[stream] || s.isHandedOver(ctx, stream)
			return handedOver[stream]
		})
		if len(streams) == 0 {
			return nil
		}
		if !timing.SleepFor(ctx, drainCheckInterval) {
			return fmt.Errorf("%d streams, such as %q, are not yet on two other servers: %w", len(streams), streams[0], ctx.Err())
		}
	}
}

func (s *Service) isHandedOver(ctx context.Context, stream string) bool {
	self := string(s.options.Self.ID)
	route := s.describeStream(ctx, self, &ingestpb.DescribeRequest{Stream: stream}).GetRoute()
	if route.GetOwner() == self || route.GetBackup() == self {
		return false
	}
	if route = s.getKnownRoute(stream); route != nil && route.Owner == "" {
		return true
	}
	for _, id := range []string{route.GetOwner(), route.GetBackup()} {
		described := s.describeStream(ctx, id, &ingestpb.DescribeRequest{Stream: stream})
		if !described.GetCurrent() {
			s.inspectStream(stream)
		}
		if !described.GetCurrent() || described.MissingCount > 0 {
			return false
		}
	}
	return true
}

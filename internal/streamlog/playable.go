package streamlog

import (
	"context"
	"slices"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
)

// ListPlayableWindow is ListRenditionWindow for a viewer. It brings a lease, and omits what this server knows as taken down.
func (s *Service) ListPlayableWindow(ctx context.Context, stream, selector string) (segment.Listing, error) {
	listing, err := s.ListRenditionWindow(ctx, stream, selector)
	if err != nil {
		return listing, err
	}
	s.requestLease(ctx, stream)
	listing.Segments = slices.DeleteFunc(listing.Segments, func(info segment.Info) bool { return s.isTakenDown(stream, info.Number) })
	if len(listing.Segments) == 0 && listing.IsComplete {
		return listing, cluster.ErrStreamUnknown
	}
	return listing, nil
}

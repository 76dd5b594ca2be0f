package streamlog

import (
	"context"
	"slices"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
)

// ListPlayableWindow is ListRenditionWindow for a viewer. It brings a lease, and omits what this server knows as taken down.
// A complete listing has every segment that any client could have had before the call. The listing is also incomplete while
// the holders from before a forced failover may return with segments.
func (s *Service) ListPlayableWindow(ctx context.Context, stream, selector string) (segment.Listing, error) {
	described, err := s.listWithEvidence(ctx, stream, selector, false)
	if err != nil {
		return segment.Listing{}, err
	}
	s.requestLease(ctx, stream)
	listing := described.Listing
	listing.IsLive = described.isLive
	if described.hasUnresolvedRange {
		listing.IsComplete, listing.IsPrefix = false, false
	}
	// The first segment after a forced failover was saved without knowledge of its predecessor.
	for index := 1; index < len(listing.Segments); index++ {
		listing.Segments[index].PreviousNumber = max(listing.Segments[index].PreviousNumber, listing.Segments[index-1].Number)
	}
	listing.Segments = slices.DeleteFunc(listing.Segments, func(info segment.Info) bool { return s.isTakenDown(stream, info.Number) })
	if len(listing.Segments) == 0 && listing.IsComplete && !described.isLive {
		return listing, cluster.ErrStreamUnknown
	}
	return listing, nil
}

package streamlog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timing"
)

// "Complete" denies every segment that a listing lacks, so it needs the evidence of a 404: that the listed epoch was still
// the newest after the call began. A later epoch needs a seal on one holder or a forced failover, so the word of both trusted
// holders proves that, and so does a read of the record. One holder without either is still worth an incomplete listing.

// holderListing is the listing of one holder.
type holderListing struct {
	segment.Listing
	hasUnresolvedRange, isLive bool
}

// decodeHolderListing needs isProven for a complete listing: no later epoch than that of response has saved a segment.
func decodeHolderListing(response *logpb.DescribeResponse, isProven bool) holderListing {
	listing := holderListing{hasUnresolvedRange: response.HasUnresolvedRange, isLive: response.IsLive}
	listing.IsPrefix = response.MissingCount == 0
	listing.IsComplete = listing.IsPrefix && isProven
	listing.Segments = make([]segment.Info, len(response.Segments))
	for index, described := range response.Segments {
		listing.Segments[index] = logpb.DecodeSegment(described).Info
	}
	return listing
}

// listWithEvidence returns the best listing that a holder gives within readTimeout. With acceptsRecent, the recent
// confirmation of a holder by its partner counts as evidence too.
func (s *Service) listWithEvidence(ctx context.Context, stream, selector string, acceptsRecent bool) (holderListing, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	isSufficient := func(listing *logpb.DescribeResponse) bool { return acceptsRecent && isCurrentAndRepaired(listing) }
	var best *logpb.DescribeResponse
	for route := s.findRoute(ctx, stream); ; route = s.getKnownRoute(stream) {
		listings := s.requestListings(ctx, stream, selector, route, isSufficient)
		if len(listings) > 0 {
			best = slices.MinFunc(listings, compareListings)
			if isSufficient(best) {
				return decodeHolderListing(best, true), nil
			} else if isConfirmedByBothHolders(listings) {
				return decodeHolderListing(best, !best.IsClosingSegment), nil
			}
		}
		record, err := s.lookUpRecord(ctx, stream)
		switch {
		case err == nil && (record.Revision == 0 || record.Retired):
			return holderListing{}, cluster.ErrStreamUnknown
		case len(listings) > 0 && s.getKnownRoute(stream).GetEpoch() <= best.Route.GetEpoch():
			return decodeHolderListing(best, err == nil && record.Epoch == best.Route.GetEpoch() && !best.IsClosingSegment), nil
		case s.getKnownRoute(stream).GetEpoch() > route.GetEpoch() && ctx.Err() == nil, timing.SleepFor(ctx, readRetryDelay):
		case best != nil:
			return decodeHolderListing(best, false), nil
		default:
			return holderListing{}, fmt.Errorf("no holder of stream %q has answered: %w", stream, errors.Join(err, ctx.Err()))
		}
	}
}

func isConfirmedByBothHolders(listings []*logpb.DescribeResponse) bool {
	return len(listings) == 2 && listings[0].IsTrusted && listings[1].IsTrusted &&
		listings[0].Route.GetEpoch() == listings[1].Route.GetEpoch()
}

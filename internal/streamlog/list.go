package streamlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timing"
)

// ListWindow returns cluster.ErrStreamUnknown if there is no window.
func (s *Service) ListWindow(ctx context.Context, stream string) (segment.Listing, error) {
	return s.ListRenditionWindow(ctx, stream, "")
}

// ListRenditionWindow is ListWindow in the rendition that selector resolves to. It includes the gaps. It takes the first answer
// of a current holder, so even a complete listing may lack the newest segments.
func (s *Service) ListRenditionWindow(ctx context.Context, stream, selector string) (segment.Listing, error) {
	listing, err := s.listWithEvidence(ctx, stream, selector, true)
	return listing.Listing, err
}

// ListRenditionUploads is ListWindow with the upload of each segment, in the rendition that selector resolves to. It includes
// the gaps. Like an upload, it starts the recovery of a stream whose holders do not answer.
func (s *Service) ListRenditionUploads(ctx context.Context, stream, selector string) ([]metadata.EntryHeader, error) {
	inspection := time.AfterFunc(ownerCheckDelay, func() { s.inspectStream(stream) })
	defer inspection.Stop()
	response, err := s.listSegments(ctx, stream, selector)
	headers := make([]metadata.EntryHeader, len(response.GetSegments()))
	for index, described := range response.GetSegments() {
		headers[index] = logpb.DecodeSegment(described)
	}
	return headers, err
}

func (s *Service) listSegments(ctx context.Context, stream, selector string) (*logpb.DescribeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for route := s.findRoute(ctx, stream); ; route = s.getKnownRoute(stream) {
		listings := s.requestListings(ctx, stream, selector, route, isCurrentAndRepaired)
		if listings = slices.DeleteFunc(listings, func(listing *logpb.DescribeResponse) bool { return !listing.Current }); len(listings) > 0 {
			return slices.MinFunc(listings, compareListings), nil
		}
		record, err := s.lookUpRecord(ctx, stream)
		if err == nil && (record.Revision == 0 || record.Retired) {
			return nil, cluster.ErrStreamUnknown
		}
		if !timing.SleepFor(ctx, readRetryDelay) {
			return nil, fmt.Errorf("no holder of stream %q is current: %w", stream, errors.Join(err, ctx.Err()))
		}
	}
}

func isCurrentAndRepaired(listing *logpb.DescribeResponse) bool {
	return listing.Current && listing.MissingCount == 0
}

// compareListings orders the listings of holders from the best to the worst.
func compareListings(a, b *logpb.DescribeResponse) int {
	getClosingCount := func(listing *logpb.DescribeResponse) int {
		if listing.IsClosingSegment {
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(b.Route.GetEpoch(), a.Route.GetEpoch()), cmp.Compare(a.MissingCount, b.MissingCount),
		cmp.Compare(getClosingCount(a), getClosingCount(b)))
}

// requestListings asks both servers of route at once, and returns the listings of those that are holders. After one answer it
// waits at most readHedgeDelay for the other, and not at all if isSufficient accepts the first.
func (s *Service) requestListings(
	ctx context.Context, stream, selector string, route *logpb.Route, isSufficient func(*logpb.DescribeResponse) bool,
) (listings []*logpb.DescribeResponse) {
	if route.GetOwner() == "" {
		return nil
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	holders := []string{route.Owner, route.Backup}
	answers := make(chan *logpb.DescribeResponse, len(holders))
	for _, id := range holders {
		calls.Go(func() {
			answers <- s.describeStream(ctx, id, &logpb.DescribeRequest{Stream: stream, ListSegments: true, Rendition: selector})
		})
	}
	var timeout <-chan time.Time
	for range holders {
		select {
		case <-timeout:
			return listings
		case answer := <-answers:
			if answer.GetIsHolder() {
				listings = append(listings, answer)
				if isSufficient(answer) {
					return listings
				}
			}
			if answer != nil {
				timeout = time.After(readHedgeDelay)
			}
		}
	}
	return listings
}

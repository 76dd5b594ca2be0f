package streamlog

import (
	"context"
	"errors"
	"fmt"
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

// ListRenditionWindow is ListWindow in the rendition that selector resolves to. It includes the gaps.
func (s *Service) ListRenditionWindow(ctx context.Context, stream, selector string) (segment.Listing, error) {
	response, err := s.listSegments(ctx, stream, selector)
	if err != nil {
		return segment.Listing{}, err
	}
	return decodeListing(response), nil
}

func decodeListing(response *logpb.DescribeResponse) segment.Listing {
	listing := segment.Listing{Segments: make([]segment.Info, len(response.Segments)), IsComplete: response.MissingCount == 0}
	for index, described := range response.Segments {
		listing.Segments[index] = logpb.DecodeSegment(described).Info
	}
	return listing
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
		if listing := s.requestListing(ctx, stream, selector, route); listing != nil {
			return listing, nil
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

// requestListing returns the most complete listing of a current holder of route, or nil. It asks
// both holders at once, and after one answer waits at most readHedgeDelay for a better one.
func (s *Service) requestListing(ctx context.Context, stream, selector string, route *logpb.Route) (best *logpb.DescribeResponse) {
	if route.GetOwner() == "" {
		return nil
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	holders := []string{route.Owner, route.Backup}
	listings := make(chan *logpb.DescribeResponse, len(holders))
	for _, id := range holders {
		calls.Go(func() {
			listings <- s.describeStream(ctx, id, &logpb.DescribeRequest{Stream: stream, ListSegments: true, Rendition: selector})
		})
	}
	var timeout <-chan time.Time
	for range holders {
		select {
		case <-timeout:
			return best
		case listing := <-listings:
			if listing.GetCurrent() && (best == nil || listing.MissingCount < best.MissingCount) {
				best = listing
			}
			if best != nil && best.MissingCount == 0 {
				return best
			}
			if listing != nil {
				timeout = time.After(readHedgeDelay)
			}
		}
	}
	return best
}

package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const (
	listingMergeInterval = time.Second
	maxListingMerges     = 4
)

// ListWindow returns cluster.ErrStreamUnknown if there is no window.
func (s *Service) ListWindow(ctx context.Context, stream string) (segment.Listing, error) {
	response, err := s.listSegments(ctx, stream)
	if err != nil {
		return segment.Listing{}, err
	}
	now, listing := time.Now(), segment.Listing{Segments: make([]segment.Listed, len(response.Segments)), IsComplete: response.MissingCount == 0}
	listing.ExpiredNumbers = response.ExpiredNumbers
	if response.EndNumber != 0 {
		listing.End = segment.BroadcastEnd{LastNumber: response.EndNumber, ReturnDeadline: now.Add(time.Duration(response.ReturnDelayNanos))}
	}
	for index, described := range response.Segments {
		remaining := ownership.Retention
		if index < len(response.RemainingNanos) {
			remaining = time.Duration(response.RemainingNanos[index])
		}
		listing.Segments[index] = segment.Listed{Info: ingestpb.DecodeSegment(described).Info, ExpiresAt: now.Add(remaining)}
	}
	return listing, nil
}

// ListUploads is ListWindow with the upload of each segment. Like an upload, it starts the recovery
// of a stream whose holders do not answer.
func (s *Service) ListUploads(ctx context.Context, stream string) ([]metadata.SegmentRecord, error) {
	inspection := time.AfterFunc(ownerCheckDelay, func() { s.inspectStream(stream) })
	defer inspection.Stop()
	response, err := s.listSegments(ctx, stream)
	records := make([]metadata.SegmentRecord, len(response.GetSegments()))
	for index, described := range response.GetSegments() {
		records[index] = ingestpb.DecodeSegment(described)
	}
	return records, err
}

func (s *Service) listSegments(ctx context.Context, stream string) (*ingestpb.DescribeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for route := s.findRoute(ctx, stream); ; route = s.getKnownRoute(stream) {
		if listing := s.requestListing(ctx, stream, route); listing != nil {
			return listing, nil
		}
		record, err := s.lookUpRecord(ctx, stream)
		if err == nil && record.IsProvisional {
			err = metadata.ErrServersAwaited
		}
		if err == nil && (record.Revision == 0 || record.Retired) {
			return nil, cluster.ErrStreamUnknown
		}
		if !timing.SleepFor(ctx, readRetryDelay) {
			return nil, fmt.Errorf("no holder of stream %q is current: %w", stream, errors.Join(err, ctx.Err()))
		}
	}
}

// requestListing returns the most complete listing of a current holder of route, or nil. It asks
// both holders at once, and after one answer waits at most readHedgeDelay for a better one. That includes
// the expiry times of a holder whose retention has not started again, and the return deadline of one that has seen the end earlier.
func (s *Service) requestListing(ctx context.Context, stream string, route *ingestpb.Route) (best *ingestpb.DescribeResponse) {
	if route.GetOwner() == "" {
		return nil
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	holders := []string{route.Owner, route.Backup}
	listings := make(chan *ingestpb.DescribeResponse, len(holders))
	for _, id := range holders {
		calls.Go(func() {
			listings <- s.describeStream(ctx, id, &ingestpb.DescribeRequest{Stream: stream, ListSegments: true})
		})
	}
	var timeout <-chan time.Time
	for range holders {
		select {
		case <-timeout:
			return best
		case listing := <-listings:
			if listing.GetCurrent() {
				best = mergeListings(best, listing)
			}
			if best != nil && best.MissingCount == 0 && !best.HasRestartedRetention && best.ReturnDelayNanos <= 0 {
				return best
			}
			if listing != nil {
				timeout = time.After(readHedgeDelay)
			}
		}
	}
	return best
}

// mergeListings returns the more complete of two listings, with the earlier expiry of each segment. first may be nil.
func mergeListings(first, second *ingestpb.DescribeResponse) *ingestpb.DescribeResponse {
	if first == nil {
		return second
	}
	merged, other := first, second
	if second.MissingCount < first.MissingCount {
		merged, other = second, first
	}
	for seconds, number := range other.ExpiredNumbers {
		if merged.ExpiredNumbers == nil {
			merged.ExpiredNumbers = make(map[int64]uint64)
		}
		merged.ExpiredNumbers[seconds] = max(merged.ExpiredNumbers[seconds], number)
	}
	if other.EndNumber > merged.EndNumber || other.EndNumber == merged.EndNumber && other.ReturnDelayNanos < merged.ReturnDelayNanos {
		merged.EndNumber, merged.ReturnDelayNanos = other.EndNumber, other.ReturnDelayNanos
	}
	if len(merged.RemainingNanos) != len(merged.Segments) || len(other.RemainingNanos) != len(other.Segments) {
		return merged // An earlier release sends no expiry times.
	}
	for index, described := range merged.Segments {
		otherIndex, isListed := slices.BinarySearchFunc(other.Segments, described.Number, func(listed *ingestpb.Segment, number uint64) int {
			return cmp.Compare(listed.Number, number)
		})
		if isListed {
			merged.RemainingNanos[index] = min(merged.RemainingNanos[index], other.RemainingNanos[otherIndex])
		} else if otherIndex == 0 && len(other.Segments) > 0 && other.MissingCount == 0 { // The other holder has expired it.
			merged.RemainingNanos[index] = 0
		}
	}
	return merged
}

// mergePartnerListings passes the listings that ownership.Node.ListPartnersToMerge asks for to the node, until ctx ends.
func (s *Service) mergePartnerListings(ctx context.Context) {
	for timing.WaitForTick(ctx, listingMergeInterval) {
		var partners map[string]cluster.NodeID
		s.useNode(func(node *ownership.Node, now time.Time) { partners = node.ListPartnersToMerge(now) })
		var calls errgroup.Group
		calls.SetLimit(maxListingMerges)
		for stream, partner := range partners {
			calls.Go(func() error {
				if listing := s.describeStream(ctx, string(partner), &ingestpb.DescribeRequest{Stream: stream, ListSegments: true}); listing != nil {
					s.useNode(func(node *ownership.Node, now time.Time) { node.MergePartnerListing(now, stream, listing) })
				}
				return nil
			})
		}
		_ = calls.Wait() // The next round repeats a failed call.
	}
}

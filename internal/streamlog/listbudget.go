package streamlog

import (
	"context"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// listingTimeDivisor leaves listings a quarter of the node's time. Each scans a whole window, and needs no key.
	listingTimeDivisor = 4
	// maxListingDebt lets short listings follow each other without a timer.
	maxListingDebt = 20 * time.Millisecond
	// maxListingCost keeps a pause of the process during a listing from delaying the next ones.
	maxListingCost = 200 * time.Millisecond
	// repeatedRenditions in a listing stands for the Renditions of the previous segment, which can have 1.5 kB.
	repeatedRenditions = "="
)

// shareListing returns the compressed result of a call of list that has begun after this call. The requests that wait for
// one rendition share it, so a raid onto many servers costs few scans. The caller owns the result.
func (q *eventQueue) shareListing(
	ctx context.Context, stream, selector string, list func() *logpb.DescribeResponse,
) (*logpb.DescribeResponse, error) {
	for key := string(cluster.FormatReplicaKey(stream, selector)); ctx.Err() == nil; { // Only the end of its first request fails a listing.
		result, err, isShared := q.waitingListings.Do(key, func() (any, error) {
			var response *logpb.DescribeResponse
			err := q.runListing(ctx, stream, func() {
				q.waitingListings.Forget(key)
				response = list()
			})
			compressRenditions(response.GetSegments())
			return response, err
		})
		if response := result.(*logpb.DescribeResponse); err == nil && isShared {
			return proto.CloneOf(response), nil
		} else if err == nil {
			return response, nil
		}
	}
	return nil, ctx.Err()
}

// runListing runs list as an event once the earlier listings of stream are paid for, or returns the error of ctx. The streams
// that have a debt get equal shares of the time for listings, so a short listing does not wait for the long ones of others.
func (q *eventQueue) runListing(ctx context.Context, stream string, list func()) error {
	for isListed := false; ; {
		var delay time.Duration
		q.runEvent(classProgress, func() {
			startedAt := time.Now()
			paidAt := timing.GetLater(q.listingsPaidAt[stream], startedAt)
			if delay = paidAt.Sub(startedAt); delay > maxListingDebt || ctx.Err() != nil {
				return
			}
			list()
			maps.DeleteFunc(q.listingsPaidAt, func(other string, paidAt time.Time) bool { return other == stream || paidAt.Before(startedAt) })
			cost := min(time.Since(startedAt), maxListingCost)
			q.listingsPaidAt[stream], isListed = paidAt.Add(cost*time.Duration(listingTimeDivisor*(len(q.listingsPaidAt)+1))), true
		})
		if isListed {
			return nil
		} else if ctx.Err() != nil || !timing.SleepFor(ctx, delay) {
			return ctx.Err()
		}
	}
}

// compressRenditions is the inverse of expandRenditions.
func compressRenditions(segments []*logpb.Segment) {
	for index := len(segments) - 1; index > 0; index-- {
		if listed := segments[index]; listed.Renditions != "" && listed.Renditions == segments[index-1].Renditions {
			listed.Renditions = repeatedRenditions
		}
	}
}

func expandRenditions(segments []*logpb.Segment) {
	for index := 1; index < len(segments); index++ {
		if segments[index].Renditions == repeatedRenditions {
			segments[index].Renditions = segments[index-1].Renditions
		}
	}
}

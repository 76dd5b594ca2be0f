package streamlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timing"
)

func TestLongListingsLeaveTimeToSavesAndOtherListings(t *testing.T) {
	const listingTime, duration = 50 * time.Millisecond, time.Minute
	for _, streamCount := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			queue := newEventQueue()
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var clients sync.WaitGroup
			for index := range 30 {
				clients.Go(func() {
					for queue.runListing(ctx, fmt.Sprint(index%streamCount), func() { time.Sleep(listingTime) }) == nil {
					}
				})
			}
			for timing.SleepFor(ctx, 333*time.Millisecond) {
				startedAt := time.Now()
				_ = queue.runListing(t.Context(), "short", func() {})
				if delay, limit := time.Since(startedAt), time.Duration(streamCount)*listingTime; delay > limit {
					t.Fatalf("%d streams: a short listing took %v, expected at most %v", streamCount, delay, limit)
				}
			}
			clients.Wait()
			if share := queue.getBusyTime().Seconds() / duration.Seconds(); share < 0.2 || share > 0.3 {
				t.Errorf("%d streams: listings took %.2f of the time, expected about a quarter", streamCount, share)
			}
		})
	}
}

func TestWaitingRequestsShareAListingThatBeginsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startedAt := newEventQueue(), time.Now()
		var requests sync.WaitGroup
		for index := range 1000 {
			time.Sleep(time.Millisecond)
			requests.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), []time.Duration{describeTimeout, time.Microsecond}[index%2])
				defer cancel()
				calledAt := time.Since(startedAt)
				response, err := queue.shareListing(ctx, "show", "", func() *logpb.DescribeResponse {
					defer time.Sleep(20 * time.Millisecond)
					return &logpb.DescribeResponse{MissingCount: int64(time.Since(startedAt))}
				})
				if listedAt := time.Duration(response.GetMissingCount()); index%2 == 0 && (err != nil || listedAt < calledAt) {
					t.Errorf("request at %v has got the listing of %v and %v, expected a later one", calledAt, listedAt, err)
				} else if err == nil {
					response.MissingCount = 0
				}
			})
		}
		requests.Wait()
	})
}

func TestHolderListsNothingForAnEndedRequest(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 1)
		owner, _ := c.getHolders()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := localHolder{owner.Service}.DescribeStream(ctx, &logpb.DescribeRequest{Stream: testStream, ListSegments: true})
		if !errors.Is(err, context.Canceled) {
			t.Errorf("DescribeStream = %v, expected %v", err, context.Canceled)
		}
	})
}

func TestListingSendsRepeatedRenditionsOnce(t *testing.T) {
	original := []string{"[a]", "[a]", "[a]", "", "", "[b]", "[a]", "[a]"}
	var segments []*logpb.Segment
	for _, renditions := range original {
		segments = append(segments, &logpb.Segment{Renditions: renditions})
	}
	checkRenditions := func(expected []string) {
		if !slices.EqualFunc(segments, expected, func(listed *logpb.Segment, text string) bool { return listed.Renditions == text }) {
			t.Errorf("segments = %v, expected the renditions %q", segments, expected)
		}
	}
	compressRenditions(segments)
	checkRenditions([]string{"[a]", "=", "=", "", "", "[b]", "[a]", "="})
	expandRenditions(segments)
	checkRenditions(original)
}

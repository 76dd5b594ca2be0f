package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// watchParts counts the segments whose bytes arrive over at least a second, until ctx ends.
func watchParts(ctx context.Context, t *testing.T, directoryURLs []string, streamedCount *atomic.Int64) {
	var current client.PartialDelivery // Its Body is the segment so far.
	var begunAt time.Time
	viewer, err := client.NewViewer(client.ViewerOptions{
		DirectoryURLs: directoryURLs, Stream: "demo",
		OnRetry: func(cause error, _ time.Duration) {
			if errors.Is(cause, client.ErrDigestMismatch) {
				t.Error(cause)
			}
		},
		OnPart: func(part client.PartialDelivery) {
			if part.Offset == 0 && part.Number > current.Number {
				current, current.Body, begunAt = part, bytes.Clone(part.Body), time.Now()
			} else if part.Number == current.Number && part.Offset == len(current.Body) {
				current.Body = append(current.Body, part.Body...)
			} else {
				t.Errorf("offset %d of segment %d follows %d bytes of segment %d", part.Offset, part.Number, len(current.Body), current.Number)
			}
		},
	})
	for err == nil || errors.Is(err, client.ErrStreamOffline) {
		var delivery client.Delivery
		if delivery, err = viewer.ReceiveSegment(ctx); err == nil && !bytes.Equal(delivery.Body, current.Body) {
			t.Errorf("segment %d differs from its parts", delivery.Number)
		} else if err == nil && time.Since(begunAt) >= time.Second {
			streamedCount.Add(1)
		}
	}
	if ctx.Err() == nil {
		t.Error(err)
	}
}

func TestViewersOfPartsContinueThroughATakeoverInsideASegment(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{TLS: true, Demo: true})
	ctx, cancel := context.WithCancel(t.Context())
	var viewers sync.WaitGroup
	defer viewers.Wait()
	defer cancel()
	streamedCounts := make([]atomic.Int64, 24)
	for index := range streamedCounts {
		viewers.Go(func() { watchParts(ctx, t, c.DirectoryURLs, &streamedCounts[index]) })
	}
	waitForSegments := func(addedCount int64) {
		for index := range streamedCounts {
			streamedCounts[index].Store(0)
		}
		testwait.WaitUntil(t, progressTimeout, func() error {
			for index := range streamedCounts {
				if actual := streamedCounts[index].Load(); actual < addedCount {
					return fmt.Errorf("viewer %d has %d more segments in parts, expected %d", index, actual, addedCount)
				}
			}
			return nil
		})
	}
	waitForSegments(1)
	time.Sleep(2 * client.DefaultPartDuration) // The middle of the next segment.
	c.KillNode(c.GetStream("demo").Owner)
	waitForSegments(2)
}

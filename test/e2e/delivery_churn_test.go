package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// In 30 minutes these give over 10,000 broadcasts and 100,000 lookups of unknown names.
const (
	churnWorkerCount        = 14
	churnSegmentCount       = 4
	churnSegmentDuration    = 500 * time.Millisecond
	churnLookupsPerSegment  = 3
	churnMaxGoroutineGrowth = 40
	churnMaxHeapGrowth      = 12 << 20
)

// churnUsage is what one node holds. heapTarget is two or three times the live heap of the last collection.
type churnUsage struct{ goroutineCount, heapTarget, residentBytes float64 }

func readChurnUsage(t *testing.T, c *testcluster.Cluster) map[string]churnUsage {
	usage := make(map[string]churnUsage)
	for _, node := range c.Nodes {
		if node.Role != cluster.RoleMetadata {
			usage[node.ID] = churnUsage{
				readNodeMetric(t, node, "go_goroutines"),
				readNodeMetric(t, node, "go_memstats_next_gc_bytes"),
				readNodeMetric(t, node, "process_resident_memory_bytes"),
			}
			t.Logf("%s %s: %.0f goroutines, heap target %.1f MiB, resident %.1f MiB", time.Now().Format(time.TimeOnly),
				node.ID, usage[node.ID].goroutineCount, usage[node.ID].heapTarget/(1<<20), usage[node.ID].residentBytes/(1<<20))
		}
	}
	return usage
}

// runShortBroadcast publishes stream once. After each segment a viewer joins, and half of the
// viewers go silent instead of leaving.
func runShortBroadcast(ctx context.Context, c *testcluster.Cluster, stream string) error {
	key, err := c.Admin.RotateKey(ctx, stream)
	if err != nil {
		return err
	}
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: c.DirectoryURLs, Stream: stream, Key: key, BitrateBps: 1e6})
	if err != nil {
		return err
	}
	for index := range churnSegmentCount {
		nextSegment := time.After(churnSegmentDuration)
		if _, err := publisher.PublishSegment(ctx, client.Segment{Body: make([]byte, 10_000), Duration: churnSegmentDuration}); err != nil {
			return fmt.Errorf("publish %s: %w", stream, err)
		}
		urls := c.DirectoryURLs[index/2:][:1]
		viewer, err := client.NewViewer(client.ViewerOptions{DirectoryURLs: urls, Stream: stream})
		if err != nil {
			return err
		}
		if _, err = viewer.ReceiveSegment(ctx); err == nil && index%2 == 0 {
			err = viewer.Close(ctx)
		}
		if err != nil {
			return fmt.Errorf("watch %s: %w", stream, err)
		}
		for lookup := range churnLookupsPerSegment {
			unknown, err := client.NewViewer(client.ViewerOptions{DirectoryURLs: urls, Stream: fmt.Sprintf("%s-%d-%d", stream, index, lookup)})
			if err != nil {
				return err
			}
			if _, err := unknown.ReceiveSegment(ctx); !errors.Is(err, client.ErrStreamOffline) {
				return errors.Join(errors.New("lookup of an unknown name did not report an offline stream"), err)
			}
		}
		<-nextSegment
	}
	return publisher.Close(ctx)
}

// TestChurnLeavesNoState runs for BITLARK_CHURN_DURATION, and then until the window has expired.
func TestChurnLeavesNoState(t *testing.T) {
	duration, err := time.ParseDuration(os.Getenv("BITLARK_CHURN_DURATION"))
	if err != nil {
		t.Skip("set BITLARK_CHURN_DURATION, for example to 30m, and pass -timeout 1h")
	}
	c := testcluster.Start(t, testcluster.Options{})
	if err := runShortBroadcast(t.Context(), c, "warm-up"); err != nil {
		t.Fatal(err)
	}
	initial, endAt := readChurnUsage(t, c), time.Now().Add(duration)
	var broadcastCount atomic.Int64
	workers, ctx := errgroup.WithContext(t.Context())
	for range churnWorkerCount {
		workers.Go(func() (err error) {
			for err == nil && time.Now().Before(endAt) {
				err = runShortBroadcast(ctx, c, fmt.Sprintf("churn-%d", broadcastCount.Add(1)))
			}
			return err
		})
	}
	for ctx.Err() == nil && time.Now().Before(endAt) {
		time.Sleep(min(time.Minute, time.Until(endAt)))
		readChurnUsage(t, c)
	}
	if err := workers.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d broadcasts, %d lookups of unknown names", broadcastCount.Load(), broadcastCount.Load()*churnSegmentCount*churnLookupsPerSegment)
	time.Sleep(segment.WindowDuration)
	// An idle Go process collects garbage every 2 minutes.
	testwait.WaitUntil(t, 6*time.Minute, func() (err error) {
		time.Sleep(30 * time.Second)
		for id, final := range readChurnUsage(t, c) {
			if final.goroutineCount > initial[id].goroutineCount+churnMaxGoroutineGrowth || final.heapTarget > initial[id].heapTarget+churnMaxHeapGrowth {
				err = errors.Join(err, fmt.Errorf("node %s holds %+v, and held %+v at the start", id, final, initial[id]))
			}
		}
		return err
	})
}

package e2e

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// progressTimeout bounds the wait for traffic on a slow machine. It is not a speed target.
const progressTimeout = 45 * time.Second

// eventLog is a list that one goroutine extends while the test reads it.
type eventLog[T any] struct {
	mu     sync.Mutex
	events []T
}

func (l *eventLog[T]) appendEvent(event T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.events = append(l.events, event)
}

func (l *eventLog[T]) listEvents() []T {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.events)
}

// waitForMore waits for count events after the present ones, and returns the last event.
func (l *eventLog[T]) waitForMore(t testing.TB, count int) T {
	t.Helper()
	return l.waitForCount(t, len(l.listEvents())+count)
}

// waitForCount waits for expected events in all, and returns the last event.
func (l *eventLog[T]) waitForCount(t testing.TB, expected int) T {
	t.Helper()
	testwait.WaitUntil(t, progressTimeout, func() error {
		if actual := len(l.listEvents()); actual < expected {
			return fmt.Errorf("%d events of type %T, expected %d", actual, *new(T), expected)
		}
		return nil
	})
	events := l.listEvents()
	return events[len(events)-1]
}

type broadcastOptions struct {
	// Interval is the segment duration; the default is 500 ms.
	Interval time.Duration
	// BodyBytes defaults to 2,000.
	BodyBytes int
	// BitrateBps is the declared bitrate; the default is 1 Mbit/s.
	BitrateBps int64
	// URLs default to all directory nodes.
	URLs []string
	// Key defaults to a new key.
	Key string
}

type acknowledgement struct {
	Number         uint64
	Digest         [sha256.Size]byte
	StartedAt      time.Time
	AcknowledgedAt time.Time
}

// testBroadcast uploads random segments in the background.
type testBroadcast struct {
	eventLog[acknowledgement]
	Stream    string
	Key       string
	Publisher *client.Publisher
	// Stop stops uploading without ending the broadcast; call Publisher.Close afterwards to end it.
	Stop func()
}

// startBroadcast returns after the first acknowledgement.
func startBroadcast(t *testing.T, c *testcluster.Cluster, stream string, options broadcastOptions) *testBroadcast {
	t.Helper()
	if options.URLs == nil {
		options.URLs = c.DirectoryURLs
	}
	if options.Key == "" {
		options.Key = c.CreateKey(stream)
	}
	interval := cmp.Or(options.Interval, 500*time.Millisecond)
	broadcast := &testBroadcast{Stream: stream, Key: options.Key}
	var err error
	broadcast.Publisher, err = client.NewPublisher(client.PublisherOptions{
		URLs: options.URLs, Stream: stream, Key: broadcast.Key, BitrateBps: cmp.Or(options.BitrateBps, 1e6),
	})
	if err != nil {
		t.Fatal(err)
	}
	broadcast.Stop = peertest.StartService(t, func(ctx context.Context) error {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for ctx.Err() == nil {
			body, startedAt := make([]byte, cmp.Or(options.BodyBytes, 2000)), time.Now()
			rand.Read(body)
			number, err := broadcast.Publisher.PublishSegment(ctx, client.Segment{Body: body, Duration: interval})
			if err == nil {
				broadcast.appendEvent(acknowledgement{number, sha256.Sum256(body), startedAt, time.Now()})
			} else if ctx.Err() == nil && !errors.Is(err, client.ErrSegmentDropped) {
				return fmt.Errorf("publish %q: %w", stream, err)
			}
			select {
			case <-ctx.Done():
			case <-ticker.C:
			}
		}
		return nil
	})
	broadcast.waitForMore(t, 1)
	return broadcast
}

type receivedDelivery struct {
	client.Delivery
	ReceivedAt time.Time
}

// testViewer watches in the background until its broadcast ends.
type testViewer struct {
	eventLog[receivedDelivery]
	Viewer *client.Viewer
	// Retries are the refusals and failures that the client handled.
	Retries eventLog[error]
	// Stop goes silent; call Viewer.Close afterwards to leave.
	Stop func()
}

// startViewer joins stream from region, which may be "", through urls. It does not wait.
func startViewer(t *testing.T, urls []string, stream, region string) *testViewer {
	t.Helper()
	return startViewerWithOptions(t, client.ViewerOptions{DirectoryURLs: urls, Stream: stream, Region: region})
}

func startViewerWithOptions(t *testing.T, options client.ViewerOptions) *testViewer {
	t.Helper()
	viewer := new(testViewer)
	options.OnRetry = func(cause error, _ time.Duration) { viewer.Retries.appendEvent(cause) }
	var err error
	viewer.Viewer, err = client.NewViewer(options)
	if err != nil {
		t.Fatal(err)
	}
	viewer.Stop = peertest.StartService(t, func(ctx context.Context) error {
		for {
			delivery, err := viewer.Viewer.ReceiveSegment(ctx)
			switch {
			case err == nil:
				viewer.appendEvent(receivedDelivery{delivery, time.Now()})
			case errors.Is(err, context.Canceled), errors.Is(err, client.ErrBroadcastEnded), errors.Is(err, client.ErrClosed):
				return nil
			default:
				return fmt.Errorf("watch %q: %w", options.Stream, err)
			}
		}
	})
	return viewer
}

// checkDeliveries checks the order, markers and digests of the viewer's deliveries of broadcast.
// It returns the number of skipped segments.
func (v *testViewer) checkDeliveries(t *testing.T, broadcast *testBroadcast) (skippedCount uint64) {
	t.Helper()
	digests := make(map[uint64][sha256.Size]byte)
	for _, saved := range broadcast.listEvents() {
		digests[saved.Number] = saved.Digest
	}
	var previous uint64
	for _, delivery := range v.listEvents() {
		if delivery.Stream != broadcast.Stream {
			continue
		}
		var expectedGap client.Gap
		if previous != 0 && delivery.Number > previous+1 {
			expectedGap = client.Gap{First: previous + 1, Last: delivery.Number - 1}
		}
		if delivery.Number <= previous || delivery.Gap != expectedGap {
			t.Errorf("segment %d with gap %v follows segment %d", delivery.Number, delivery.Gap, previous)
		}
		if digest, found := digests[delivery.Number]; found && digest != delivery.Digest {
			t.Errorf("segment %d has other bytes than its acknowledged upload", delivery.Number)
		}
		skippedCount += delivery.Gap.CountSegments()
		previous = delivery.Number
	}
	if previous == 0 {
		t.Errorf("viewer has no delivery of %q", broadcast.Stream)
	}
	return skippedCount
}

func listServedViewers(viewers []*testViewer) []*testViewer {
	return slices.DeleteFunc(slices.Clone(viewers), func(viewer *testViewer) bool { return len(viewer.listEvents()) == 0 })
}

// checkNoSkipOrRetry is checkDeliveries for a viewer that must not have noticed any fault.
func (v *testViewer) checkNoSkipOrRetry(t *testing.T, broadcast *testBroadcast) {
	t.Helper()
	if skippedCount, retries := v.checkDeliveries(t, broadcast), v.Retries.listEvents(); skippedCount > 0 || len(retries) > 0 {
		t.Errorf("viewer skipped %d segments and retried after %v, expected neither", skippedCount, retries)
	}
}

// checkViewersContinue waits for a further delivery to each viewer, and expects no skip or retry.
func checkViewersContinue(t *testing.T, broadcast *testBroadcast, viewers ...*testViewer) {
	t.Helper()
	for _, viewer := range viewers {
		viewer.waitForMore(t, 1)
		viewer.checkNoSkipOrRetry(t, broadcast)
	}
}

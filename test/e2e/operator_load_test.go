package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

const checkedSegmentDuration = 500 * time.Millisecond

// checkedLoad is traffic whose every exchange the promise checker records.
type checkedLoad struct {
	t               testing.TB
	recorder        *history.Recorder
	segmentDuration time.Duration
	// acknowledgements are by stream.
	acknowledgements map[string]*eventLog[acknowledgement]
	// deliveries has the server of each delivery, by viewer.
	deliveries                  []*eventLog[string]
	stopViewers, stopPublishers []func()
}

// startCheckedLoad spreads the broadcasters and the viewers over all regions.
func startCheckedLoad(t testing.TB, c *testcluster.Cluster, streamCount, viewerCount int) *checkedLoad {
	return startPacedLoad(t, c, streamCount, viewerCount, checkedSegmentDuration)
}

func startPacedLoad(t testing.TB, c *testcluster.Cluster, streamCount, viewerCount int, segmentDuration time.Duration) *checkedLoad {
	load := &checkedLoad{t: t, segmentDuration: segmentDuration, recorder: history.NewRecorder(history.Options{}), acknowledgements: make(map[string]*eventLog[acknowledgement])}
	rotateURLs := func(index int) []string {
		first := index % len(c.DirectoryURLs)
		return append(append([]string{}, c.DirectoryURLs[first:]...), c.DirectoryURLs[:first]...)
	}
	for index := range streamCount {
		stream := fmt.Sprint("stream-", index)
		load.startPublisher(client.PublisherOptions{URLs: rotateURLs(index), Stream: stream, Key: c.CreateKey(stream), BitrateBps: 1e6})
	}
	for index := range viewerCount {
		load.startViewer(client.ViewerOptions{DirectoryURLs: rotateURLs(index / streamCount), Stream: fmt.Sprint("stream-", index%streamCount)})
	}
	load.waitForProgress()
	return load
}

func (l *checkedLoad) startPublisher(options client.PublisherOptions) {
	options.Transport = l.recorder.WrapPublisherTransport(http.DefaultTransport)
	publisher, err := client.NewPublisher(options)
	if err != nil {
		l.t.Fatal(err)
	}
	saved := new(eventLog[acknowledgement])
	l.acknowledgements[options.Stream] = saved
	l.stopPublishers = append(l.stopPublishers, peertest.StartService(l.t, func(ctx context.Context) error {
		for dueAt := time.Now(); timing.SleepFor(ctx, time.Until(dueAt)); dueAt = dueAt.Add(l.segmentDuration) {
			body, startedAt := make([]byte, 20_000), time.Now()
			rand.Read(body)
			number, err := publisher.PublishSegment(ctx, client.Segment{Body: body, Duration: l.segmentDuration})
			if err == nil {
				saved.appendEvent(acknowledgement{number, sha256.Sum256(body), startedAt, time.Now()})
			} else if ctx.Err() == nil {
				return fmt.Errorf("publish %q: %w", options.Stream, err)
			}
		}
		return nil
	}))
	saved.waitForMore(l.t, 1)
}

func (l *checkedLoad) startViewer(options client.ViewerOptions) {
	recorded := l.recorder.NewViewer(history.ViewerInfo{ID: uint64(len(l.deliveries) + 1)})
	options.Transport = recorded.WrapTransport(&http.Transport{})
	options.OnRetry = func(cause error, _ time.Duration) {
		l.t.Logf("%s viewer retries: %v", time.Now().Format(time.StampMilli), cause)
	}
	viewer, err := client.NewViewer(options)
	if err != nil {
		l.t.Fatal(err)
	}
	servers := new(eventLog[string])
	l.deliveries = append(l.deliveries, servers)
	stop := peertest.StartService(l.t, func(ctx context.Context) error {
		for ctx.Err() == nil {
			if delivery, err := viewer.ReceiveSegment(ctx); err == nil {
				servers.appendEvent(delivery.Server)
			} else if ctx.Err() == nil {
				return fmt.Errorf("watch %q: %w", options.Stream, err)
			}
		}
		return nil
	})
	l.stopViewers = append(l.stopViewers, func() {
		recorded.Close()
		stop()
	})
}

// waitForProgress returns once every viewer has received a further segment.
func (l *checkedLoad) waitForProgress() {
	l.t.Helper()
	counts := make([]int, len(l.deliveries))
	for index, servers := range l.deliveries {
		counts[index] = len(servers.listEvents())
	}
	for index, servers := range l.deliveries {
		servers.waitForCount(l.t, counts[index]+1)
	}
}

// checkPromises stops the load and fetches the window from baseURL. It excuses no fault.
func (l *checkedLoad) checkPromises(baseURL string) {
	l.t.Helper()
	l.waitForProgress()
	for _, stop := range append(l.stopViewers, l.stopPublishers...) {
		stop()
	}
	var longestWait time.Duration
	for stream, saved := range l.acknowledgements {
		checkWindow(l.t, baseURL, stream, saved.listEvents())
		for index, event := range saved.listEvents() {
			longestWait = max(longestWait, event.AcknowledgedAt.Sub(event.StartedAt))
			if event.Number != uint64(index+1) {
				l.t.Fatalf("upload %d of %s has number %d, expected %d", index, stream, event.Number, index+1)
			}
		}
	}
	var summary bytes.Buffer
	checker := history.NewChecker()
	if err := l.recorder.WriteSummary(&summary, nil); err != nil {
		l.t.Fatal(err)
	}
	if err := checker.ReadSummary(&summary); err != nil {
		l.t.Fatal(err)
	}
	result := checker.CheckPromises(history.CheckOptions{})
	l.t.Logf("%+v, longest wait for an acknowledgement %v", result.Totals, longestWait)
	if result.ViolationCount > 0 || result.SkippedSegmentCount > 0 || result.DroppedViewerCount > 0 || result.DeliveryCount == 0 {
		l.t.Errorf("result = %+v, expected deliveries without a violation, a skip or a dropped viewer", result)
	}
}

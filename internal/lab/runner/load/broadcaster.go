package load

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	// keyLeadTime is how long before its start a later broadcast requests its key.
	keyLeadTime   = 2 * time.Second
	keyRetryDelay = 500 * time.Millisecond
)

// broadcaster publishes one stream.
type broadcaster struct {
	worker      *worker
	index       int
	stream      *workload.Stream
	fetcher     *fetcher
	hasUploaded atomic.Bool
	// transport records each upload in the history.
	transport http.RoundTripper
	attempts  attemptCounter
}

func (w *worker) runBroadcaster(ctx context.Context, streamIndex int, fetcher *fetcher) {
	stream := &w.scenario.Streams[streamIndex]
	publishContext, cancel := context.WithDeadline(ctx, w.clock.ConvertToTime(w.plan.GetEndTime()))
	defer cancel()
	connections := w.newPooledTransport(stream.HomeRegion)
	connections.IdleConnTimeout = 90 * time.Second // As in the default transport of client.Publisher, which keeps one to the backup.
	defer connections.CloseIdleConnections()
	b := &broadcaster{worker: w, index: streamIndex, stream: stream, fetcher: fetcher, transport: w.recorder.WrapPublisherTransport(connections)}

	series, keyAt := w.plan.GetBroadcastSeries(streamIndex, workload.None), stream.StartAt-keyLeadTime
	if stream.StartAt == 0 {
		keyAt = w.plan.ComputeEncodingTime(series, 0)
	}
	key, hasKey := b.requestKey(publishContext, connections, keyAt)
	if !hasKey {
		return
	}
	for eventIndex, event := range w.scenario.Events {
		if event.Type == workload.EventBroadcasterRestart && event.Stream == streamIndex {
			// The broadcaster crashes: it abandons its upload and does not end the broadcast.
			crashContext, crash := context.WithDeadline(publishContext, w.clock.ConvertToTime(event.At))
			b.publishSegments(crashContext, key, series)
			crash()
			connections.CloseIdleConnections()
			series = w.plan.GetBroadcastSeries(streamIndex, eventIndex)
		}
	}
	b.publishSegments(publishContext, key, series)
}

func (b *broadcaster) listDirectoryURLs() []string {
	return b.worker.priorityDirectories.GetURLs(b.stream.HomeRegion, b.index)
}

func (b *broadcaster) requestKey(ctx context.Context, transport http.RoundTripper, at time.Duration) (string, bool) {
	w := b.worker
	admin, err := client.NewAdmin(client.AdminOptions{DirectoryURLs: b.listDirectoryURLs(), Token: w.config.AdminToken, Transport: transport})
	if err != nil {
		w.meter.recordError("create admin client", err)
		return "", false
	}
	for dueAt := at; w.clock.SleepUntil(ctx, at); at = w.clock.GetElapsed() + keyRetryDelay {
		key, err := admin.RotateKey(ctx, b.stream.Name)
		if err == nil {
			w.meter.recordKeyRequest(w.clock.GetElapsed() - dueAt)
			return key, true
		}
		w.meter.recordRetry("key", err)
	}
	return "", false
}

// publishSegments runs one broadcast until ctx or the stream ends. Segments complete
// on schedule however late the earlier ones are acknowledged.
func (b *broadcaster) publishSegments(ctx context.Context, key string, series uint32) {
	w := b.worker
	publisher, err := client.NewPublisher(client.PublisherOptions{
		URLs: b.listDirectoryURLs(), Stream: b.stream.Name, Key: key, BitrateBps: w.plan.ShrinkSize(b.stream.BitrateBps),
		Renditions: b.declareRenditions(), Transport: b, OnRetry: func(cause error) { w.meter.recordRetry("upload", cause) },
	})
	if err != nil {
		w.meter.recordError("create publisher", err)
		return
	}
	b.publishEncodings(ctx, publisher, series)
	if ctx.Err() == nil && w.clock.SleepUntil(ctx, b.stream.EndAt) {
		if err := publisher.Close(ctx); err != nil && ctx.Err() == nil {
			w.meter.recordError("end broadcast", err)
		}
	}
}

func (b *broadcaster) publishWholeSegments(ctx context.Context, encoded encoding) {
	w, series, fullBytes := b.worker, encoded.series, encoded.segmentBytes
	body := linksim.BodySpec{Series: series, Bytes: max(int(w.plan.ShrinkSize(fullBytes)), linksim.MinBodyBytes), FullBytes: int(fullBytes)}
	for at := w.plan.ComputeEncodingTime(series, 0); at < b.stream.EndAt; at = w.plan.ComputeEncodingTime(series, body.Index) {
		if !w.clock.SleepUntil(ctx, at) {
			return
		}
		b.publishSegment(ctx, encoded, at, body)
		body.Index++
	}
}

func (b *broadcaster) publishSegment(ctx context.Context, encoded encoding, completedAt time.Duration, body linksim.BodySpec) {
	w := b.worker
	startedAt := w.clock.GetElapsed()
	number, err := encoded.PublishSegment(ctx, client.Segment{
		Index: uint64(body.Index), Body: linksim.GenerateBody(body), Duration: workload.SegmentDuration, CompletedAt: w.clock.ConvertToTime(completedAt),
	})
	if err != nil && ctx.Err() != nil {
		return
	}
	if b.recordOutcome(startedAt, body, b.attempts.takeCount(encoded.rendition, "") > 1, err); err == nil {
		b.recordSegment(encoded.rendition, number, completedAt)
	}
}

// recordSegment follows the acknowledgement that makes number whole.
func (b *broadcaster) recordSegment(rendition string, number uint64, completedAt time.Duration) {
	b.worker.recorder.RecordEncoding(history.NameRendition(b.stream.Name, rendition), number, b.worker.clock.ConvertToTime(completedAt))
	b.fetcher.scheduleFetches(b.index, rendition, number)
}

// recordOutcome measures the upload of a segment or a part that has just ended.
func (b *broadcaster) recordOutcome(startedAt time.Duration, body linksim.BodySpec, wasRetried bool, err error) {
	w := b.worker
	now := w.clock.GetElapsed()
	upload := measuredUpload{startedAt: startedAt, latency: now - startedAt, outageEvent: workload.None, isFirst: !b.hasUploaded.Swap(true)}
	upload.wasRetried = wasRetried
	upload.transferTime = time.Duration(body.FullBytes) * 8 * time.Second / linksim.ReferenceRateBps
	if wasRetried {
		upload.outageEvent = findRecentOutage(w.scenario, min(now, startedAt+workload.SegmentDuration))
	}
	if err != nil {
		w.meter.recordError("publish", err)
		upload.latency = workload.Never
	}
	w.meter.recordUpload(upload)
}

// RoundTrip counts the attempts of the upload in progress.
func (b *broadcaster) RoundTrip(request *http.Request) (*http.Response, error) {
	b.attempts.addRequest(request.URL)
	response, err := b.transport.RoundTrip(request)
	b.worker.meter.recordExchange(request, response)
	return response, err
}

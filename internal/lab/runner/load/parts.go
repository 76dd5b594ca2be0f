package load

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/workload"
)

// computePartTime returns when the encoder has the part with the linksim.BodySpec.Index index.
func (w *worker) computePartTime(series, index uint32) time.Duration {
	segmentIndex, part, _ := linksim.SplitPartIndex(index)
	remainingTime := time.Duration(linksim.PartsPerSegment-1-part) * client.DefaultPartDuration
	return max(w.plan.ComputeEncodingTime(series, 0), w.plan.ComputeEncodingTime(series, segmentIndex)-remainingTime)
}

// attemptCounter counts the requests of each upload that has no result yet. Its key is the rendition, and for a part the end of the path.
type attemptCounter struct {
	mu     sync.Mutex
	counts map[string]int
}

func (c *attemptCounter) addRequest(target *url.URL) {
	if _, suffix, isUpload := strings.Cut(target.Path, "/segments/"); isUpload {
		if !strings.Contains(suffix, "/parts/") {
			suffix = ""
		}
		key := target.Query().Get(api.QueryRendition) + "/" + suffix
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.counts == nil {
			c.counts = make(map[string]int)
		}
		c.counts[key]++
	}
}

func (c *attemptCounter) takeCount(rendition, suffix string) int {
	key := rendition + "/" + suffix
	c.mu.Lock()
	defer c.mu.Unlock()
	defer delete(c.counts, key)
	return c.counts[key]
}

func (b *broadcaster) publishParts(ctx context.Context, encoded encoding) {
	w, series := b.worker, encoded.series
	ctx, cancel := context.WithCancel(ctx)
	var encoder sync.WaitGroup
	defer encoder.Wait()
	defer cancel()
	parts := make(chan client.Part)
	encoder.Go(func() {
		defer close(parts)
		b.encodeParts(ctx, encoded, parts)
	})
	var openNumber uint64
	err := encoded.PublishParts(ctx, parts, func(result client.PartResult) {
		body, _ := linksim.ParseBodyHeader(result.Part.Body)
		segmentIndex, part, _ := linksim.SplitPartIndex(body.Index)
		if result.Err != nil && openNumber != 0 { // A viewer may have got more of this segment than was acknowledged.
			b.fetcher.schedulePartFetches(b.index, encoded.rendition, openNumber)
		}
		if openNumber = result.Number; result.Part.IsLast {
			openNumber = 0
		}
		if result.Err != nil && ctx.Err() != nil {
			return
		}
		completedAt := w.computePartTime(series, body.Index)
		b.recordOutcome(completedAt, body, b.attempts.takeCount(encoded.rendition, fmt.Sprintf("%d/parts/%d", segmentIndex, part)) > 1, result.Err)
		if result.Err == nil && result.Part.IsLast {
			b.recordSegment(encoded.rendition, result.Number, completedAt)
		}
	})
	if err != nil && ctx.Err() == nil {
		w.meter.recordError("publish parts", err)
	}
}

func (b *broadcaster) encodeParts(ctx context.Context, encoded encoding, parts chan<- client.Part) {
	w, series, fullBytes := b.worker, encoded.series, encoded.segmentBytes/linksim.PartsPerSegment
	body := linksim.BodySpec{Series: series, Bytes: max(int(w.plan.ShrinkSize(fullBytes)), linksim.MinBodyBytes), FullBytes: int(fullBytes)}
	for segmentIndex := uint32(0); w.plan.ComputeEncodingTime(series, segmentIndex) < b.stream.EndAt; segmentIndex++ {
		for part := range linksim.PartsPerSegment {
			body.Index = linksim.ComputePartIndex(segmentIndex, part)
			completedAt := w.computePartTime(series, body.Index)
			if !w.clock.SleepUntil(ctx, completedAt) {
				return
			}
			content := client.Segment{Index: uint64(segmentIndex), Body: linksim.GenerateBody(body), Duration: client.DefaultPartDuration, CompletedAt: w.clock.ConvertToTime(completedAt)}
			select {
			case parts <- client.Part{Segment: content, IsIndependent: part == 0, IsLast: part == linksim.PartsPerSegment-1}:
			case <-ctx.Done():
				return
			}
		}
	}
}

// partProgress follows the segment that a viewer is receiving.
type partProgress struct {
	// header is the start of the segment, which describes all of its parts.
	header       [linksim.MinBodyBytes]byte
	headerLength int
}

// observePart measures each part that received completes. The first one after a failure ends the viewer's resume.
func (s *viewerSession) observePart(received client.PartialDelivery) {
	w, progress := s.worker, &s.parts
	if received.Offset == 0 {
		progress.headerLength = 0
	}
	progress.headerLength += copy(progress.header[progress.headerLength:], received.Body)
	first, hasHeader := linksim.ParseFirstHeader(progress.header[:progress.headerLength])
	s.countMutex.Lock()
	defer s.countMutex.Unlock()
	if !hasHeader || s.isJoining || s.schedule.Slow || received.Stream != w.scenario.Streams[s.stream].Name {
		return
	}
	now := w.clock.GetElapsed()
	for part := received.Offset / first.Bytes; part < (received.Offset+len(received.Body))/first.Bytes; part++ {
		if encodedAt := w.computePartTime(first.Series, first.Index+uint32(part)); encodedAt > s.join.ArrivedAt {
			w.meter.recordPart(now, now-encodedAt)
		}
		if s.displacingEvent != workload.None {
			w.meter.recordResume(s.displacingEvent, s.server, now)
			s.displacingEvent = workload.None
		}
	}
}

func (m *meter) recordPart(at, encoderLag time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isMeasured(at) {
		m.figures.Measurements.EncodedToDelivered.RecordDuration(encoderLag, 1)
	}
}

package traffic

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

const (
	// maxBacklog and hedgeDelay are those of the documented publisher.
	maxBacklog = 15 * time.Second
	hedgeDelay = time.Second
	// uploadTimeout outlasts every pause, so that a resumed server's late acknowledgement is recorded.
	uploadTimeout = 35 * time.Second
)

type upload struct {
	broadcast string
	index     uint64
	body      []byte
}

// broadcaster publishes one stream. Its fields belong to the goroutine of runBroadcaster.
type broadcaster struct {
	*Load
	stream       *stream
	random       *rand.Rand
	uploadURLs   []string
	acknowledged []upload // The latest 60.
}

func (l *Load) runBroadcaster(ctx context.Context, stream *stream) {
	b := &broadcaster{Load: l, stream: stream, random: l.newRandom(stream.profile)}
	Sleep(ctx, drawDuration(b.random, time.Second))
	for broadcastIndex := 0; ctx.Err() == nil; broadcastIndex++ {
		broadcast := fmt.Sprint("broadcast-", broadcastIndex)
		if !b.publishBroadcast(ctx, broadcast) {
			continue
		}
		if !stream.omitsDelete {
			b.endBroadcast(ctx, broadcast)
		}
		Sleep(ctx, stream.idleTime)
	}
}

// publishBroadcast uploads in real time, and reports whether the broadcast reached its length.
func (b *broadcaster) publishBroadcast(ctx context.Context, broadcast string) bool {
	startTime := time.Now()
	for index := uint64(0); b.stream.broadcastLength == 0 || index < b.stream.broadcastLength; index++ {
		completedAt := startTime.Add(time.Duration(index) * b.stream.segmentDuration)
		if !Sleep(ctx, time.Until(completedAt)) {
			return false
		}
		if b.stream == b.streams[0] && index%20 == 19 {
			Sleep(ctx, b.options.UploadStall)
		}
		if b.random.IntN(40) == 0 { // The broadcaster loses this segment.
			continue
		}
		segment := upload{broadcast, index, b.generateBody()}
		switch b.random.IntN(20) {
		case 0, 1:
			b.sendExtraUpload(ctx, "duplicate", segment)
		case 2:
			b.sendExtraUpload(ctx, "racing", upload{broadcast, index, b.generateBody()})
		}
		result := b.publishSegment(ctx, segment, completedAt.Add(maxBacklog))
		if result == nil {
			continue
		}
		if result.Problem == "broadcast-ended" {
			return false
		}
		if result.Status/100 == 2 {
			b.uploadURLs = result.uploadURLs
			b.acknowledged = append(b.acknowledged[max(0, len(b.acknowledged)-59):], segment)
			b.sendDisturbance(ctx)
		}
	}
	return true
}

// sendDisturbance sometimes repeats or contradicts an acknowledged upload, or starts a competing broadcast.
func (b *broadcaster) sendDisturbance(ctx context.Context) {
	earlier := drawElement(b.random, b.acknowledged)
	switch b.random.IntN(20) {
	case 0, 1, 2:
		b.sendExtraUpload(ctx, "repeated", earlier)
	case 3:
		b.sendExtraUpload(ctx, "conflicting", upload{earlier.broadcast, earlier.index, b.generateBody()})
	case 4:
		if b.stream.broadcastLength == 0 {
			b.sendExtraUpload(ctx, "competing", upload{fmt.Sprint("competing-", b.random.Uint32()), 0, b.generateBody()})
		}
	}
}

func (b *broadcaster) sendExtraUpload(ctx context.Context, purpose string, segment upload) {
	url := drawElement(b.random, b.nodeURLs)
	b.requests.Go(func() { b.sendUpload(ctx, purpose, url, segment) })
}

// publishSegment retries and hedges until a definite response. It returns nil after the deadline.
func (b *broadcaster) publishSegment(ctx context.Context, segment upload, deadline time.Time) *response {
	urls := slices.Clone(b.uploadURLs)
	for _, index := range rand.Perm(len(b.nodeURLs)) {
		urls = append(urls, b.nodeURLs[index])
	}
	results := make(chan *response)
	finished := make(chan struct{})
	defer close(finished)
	for attemptIndex := 0; time.Now().Before(deadline) && ctx.Err() == nil; attemptIndex++ {
		b.requests.Go(func() {
			select {
			case results <- b.sendUpload(ctx, "publish", urls[attemptIndex%len(urls)], segment):
			case <-finished:
			}
		})
		select {
		case <-time.After(hedgeDelay):
		case result := <-results:
			switch {
			case result.Status == http.StatusTooManyRequests || result.Problem == "stream-busy":
				Sleep(ctx, result.retryAfter)
			case result.Error == "" && result.Status < http.StatusInternalServerError:
				return result
			default:
				Sleep(ctx, 100*time.Millisecond)
			}
		}
	}
	return nil
}

func (b *broadcaster) sendUpload(ctx context.Context, purpose, baseURL string, segment upload) *response {
	result := b.sendRequest(ctx, b.transport, request{
		exchange: history.Exchange{
			Kind: history.KindUpload, Client: fmt.Sprintf("%s-%s-%s-%d", purpose, b.stream.name, segment.broadcast, segment.index),
			Stream: b.stream.name, Broadcast: segment.broadcast, Index: segment.index, Digest: computeDigest(segment.body),
		},
		method: http.MethodPut, body: segment.body, stallTimeout: uploadTimeout,
		url: fmt.Sprintf("%s/v1/streams/%s/broadcasts/%s/segments/%d", baseURL, b.stream.name, segment.broadcast, segment.index),
		header: http.Header{
			"Authorization":    {"Bearer " + b.stream.key},
			"Bitlark-Bitrate":  {strconv.Itoa(b.options.BitrateBps)},
			"Bitlark-Duration": {fmt.Sprint(b.stream.segmentDuration.Seconds())},
		},
	})
	if result.HasStatus(http.StatusOK, http.StatusCreated) {
		b.observeSegment(b.stream, result.Number)
	}
	return result
}

func (b *broadcaster) endBroadcast(ctx context.Context, broadcast string) {
	for ctx.Err() == nil {
		result := b.sendRequest(ctx, b.transport, request{
			exchange: history.Exchange{Kind: history.KindEnd, Client: "end-" + b.stream.name, Stream: b.stream.name, Broadcast: broadcast},
			method:   http.MethodDelete, stallTimeout: 3 * time.Second,
			url:    fmt.Sprintf("%s/v1/streams/%s/broadcasts/%s", b.nodeURLs[rand.IntN(len(b.nodeURLs))], b.stream.name, broadcast),
			header: http.Header{"Authorization": {"Bearer " + b.stream.key}},
		})
		if result.Error == "" && result.Status < http.StatusInternalServerError {
			return
		}
		Sleep(ctx, time.Second)
	}
}

// generateBody returns unique random bytes: 80 to 100% of the peak size.
func (b *broadcaster) generateBody() []byte {
	peakSize := float64(b.options.BitrateBps) / 8 * b.stream.segmentDuration.Seconds()
	if b.stream == b.streams[0] {
		peakSize *= b.options.UploadRateRatio
	}
	body := make([]byte, int(peakSize*(0.8+0.2*b.random.Float64())))
	cryptorand.Read(body)
	return body
}

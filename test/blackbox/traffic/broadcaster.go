package traffic

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// uploadTimeout outlasts every pause, so that a resumed server's late acknowledgement is recorded.
const uploadTimeout = 35 * time.Second

// minSizeRatio is the smallest segment as a share of the largest. Sizes are uniform in between.
const minSizeRatio = 0.8

// segmentPublisher sends one run of an encoder to the cluster.
type segmentPublisher interface {
	// publishSegment returns the number of the segment at this index of the run.
	publishSegment(ctx context.Context, index uint64, body []byte, completedAt time.Time) (uint64, error)
	// loseSegment notes that the encoder has lost a segment.
	loseSegment()
	endBroadcast(ctx context.Context)
}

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
	// idleTime is the pause between two runs of the encoder that no publish call has recorded yet.
	idleTime time.Duration
}

func (l *Load) runBroadcaster(ctx context.Context, stream *stream) {
	b := &broadcaster{Load: l, stream: stream, random: l.newRandom(stream.profile)}
	WaitForDuration(ctx, drawDuration(b.random, time.Second))
	for broadcastIndex := 0; ctx.Err() == nil; broadcastIndex++ {
		var publisher segmentPublisher = &stockPublisher{b, fmt.Sprint("broadcast-", broadcastIndex)}
		if stream.usesGoClient {
			publisher = b.newGoPublisher(ctx)
		}
		if !b.publishBroadcast(ctx, publisher) {
			continue
		}
		if !stream.omitsDelete {
			publisher.endBroadcast(ctx)
		}
		WaitForDuration(ctx, stream.idleTime)
		b.idleTime = stream.idleTime
	}
	b.repeatUploads(context.WithoutCancel(ctx))
}

// repeatUploads retries each of the latest acknowledged uploads.
func (b *broadcaster) repeatUploads(ctx context.Context) {
	for index, segment := range b.acknowledged {
		b.requests.Go(func() {
			WaitForDuration(ctx, time.Duration(index)*100*time.Millisecond)
			b.repeatUpload(ctx, segment)
		})
	}
}

// repeatUpload retries the upload until a definite response, or for fetchTimeout.
func (b *broadcaster) repeatUpload(ctx context.Context, segment upload) {
	b.retryAtRandomNodes(ctx, func(baseURL, _ string) *response {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		return b.sendUpload(attemptContext, "final", baseURL, segment)
	})
}

// publishBroadcast uploads in real time, and reports whether the broadcast reached its length.
func (b *broadcaster) publishBroadcast(ctx context.Context, publisher segmentPublisher) bool {
	startTime := time.Now()
	for index := uint64(0); b.stream.broadcastLength == 0 || index < b.stream.broadcastLength; index++ {
		completedAt := startTime.Add(time.Duration(index) * b.stream.segmentDuration)
		if !WaitForDuration(ctx, time.Until(completedAt)) {
			return false
		}
		if b.stream.stallIndex > 0 && index%20 == b.stream.stallIndex {
			WaitForDuration(ctx, b.options.UploadStall)
		}
		if b.random.IntN(40) == 0 { // The broadcaster loses this segment.
			publisher.loseSegment()
			continue
		}
		body := b.generateBody()
		call := history.Exchange{
			Kind: history.KindPublishCall, Client: "encoder-" + b.stream.name, Stream: b.stream.name, UsesGoClient: b.stream.usesGoClient,
			Index: index, Digest: computeDigest(body), StartedAt: completedAt.Sub(b.startTime), IdleTime: b.idleTime,
		}
		b.idleTime = 0
		number, err := publisher.publishSegment(ctx, index, body, completedAt)
		call.Number, call.FinishedAt = number, b.getOffset()
		if err != nil {
			call.Error, call.Canceled = err.Error(), ctx.Err() != nil
		}
		b.addExchange(call)
		if errors.Is(err, errBroadcastEnded) {
			return false
		}
	}
	return true
}

// sendDisturbance notes an acknowledged upload. It then sometimes repeats or contradicts one, or starts a competing broadcast.
func (b *broadcaster) sendDisturbance(ctx context.Context, acknowledged upload) {
	b.acknowledged = append(b.acknowledged[max(0, len(b.acknowledged)-59):], acknowledged)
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

func (b *broadcaster) describeUpload(purpose string, segment upload) history.Exchange {
	return history.Exchange{
		Kind: history.KindUpload, Client: fmt.Sprintf("%s-%s-%s-%d", purpose, b.stream.name, segment.broadcast, segment.index),
		Stream: b.stream.name, Broadcast: segment.broadcast, Index: segment.index, Digest: computeDigest(segment.body),
		SegmentDuration: b.stream.segmentDuration, TimeAtBitrate: time.Duration(len(segment.body)) * 8 * time.Second / time.Duration(b.options.BitrateBps),
	}
}

func (b *broadcaster) sendUpload(ctx context.Context, purpose, baseURL string, segment upload) *response {
	result := b.sendRequest(ctx, b.transport, request{
		exchange: b.describeUpload(purpose, segment),
		method:   http.MethodPut, body: segment.body, stallTimeout: uploadTimeout,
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

// generateBody returns unique random bytes.
func (b *broadcaster) generateBody() []byte {
	peakSize := float64(b.options.BitrateBps) / 8 * b.stream.segmentDuration.Seconds()
	if b.stream == b.streams[0] {
		peakSize *= b.options.UploadRateRatio
	}
	body := make([]byte, int(peakSize*(minSizeRatio+(1-minSizeRatio)*b.random.Float64())))
	cryptorand.Read(body)
	return body
}

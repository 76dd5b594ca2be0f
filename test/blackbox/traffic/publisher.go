package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// maxBacklog and hedgeDelay are those of a stock publisher.
const (
	maxBacklog = 15 * time.Second
	hedgeDelay = time.Second
)

// rejectedRetryDelay is the time from 409 broadcast-ended to one more retry. Failed holders are back by
// then, so its response shows whether the rejected upload was saved.
const rejectedRetryDelay = time.Minute

var (
	errBroadcastEnded = errors.New("the broadcast has ended")
	errBacklogFull    = errors.New("no acknowledgement within the backlog limit")
)

// stockPublisher publishes one broadcast. It repeats the request after every 503, whatever its type.
type stockPublisher struct {
	*broadcaster
	broadcast string
}

// loseSegment does nothing, because the omitted index marks the loss.
func (*stockPublisher) loseSegment() {}

func (p *stockPublisher) publishSegment(ctx context.Context, index uint64, body []byte, completedAt time.Time) (uint64, error) {
	segment := upload{p.broadcast, index, body}
	isIntercepted := p.offerInterception(ctx, segment)
	switch p.random.IntN(20) {
	case 0, 1:
		p.sendExtraUpload(ctx, "duplicate", segment)
	case 2:
		p.sendExtraUpload(ctx, "racing", upload{p.broadcast, index, p.generateBody()})
	}
	deadline := completedAt.Add(maxBacklog)
	if isIntercepted || p.stream.retriesForever && time.Now().Before(deadline) {
		deadline = deadline.Add(p.options.Duration)
	}
	switch result := p.retryUpload(ctx, segment, deadline); {
	case result == nil:
		p.uploadURLs = nil // Otherwise a full backlog leaves time to ask only the former owner.
		return 0, errBacklogFull
	case result.Problem == "broadcast-ended":
		p.requests.Go(func() {
			if WaitForDuration(ctx, rejectedRetryDelay) {
				p.repeatUpload(context.WithoutCancel(ctx), segment)
			}
		})
		return 0, errBroadcastEnded
	case result.Status/100 != 2:
		return 0, nil // A racing upload has taken the index, which the checks of uploads verify.
	default:
		p.uploadURLs = result.uploadURLs
		p.sendDisturbance(ctx, segment)
		return result.Number, nil
	}
}

// retryUpload retries and hedges until a definite response. It returns nil after the deadline.
func (p *stockPublisher) retryUpload(ctx context.Context, segment upload, deadline time.Time) *response {
	urls := slices.Clone(p.uploadURLs)
	for _, index := range rand.Perm(len(p.nodeURLs)) {
		urls = append(urls, p.nodeURLs[index])
	}
	results := make(chan *response)
	finished := make(chan struct{})
	defer close(finished)
	for attemptIndex := 0; time.Now().Before(deadline) && ctx.Err() == nil; attemptIndex++ {
		p.requests.Go(func() {
			select {
			case results <- p.sendUpload(ctx, "publish", urls[attemptIndex%len(urls)], segment):
			case <-finished:
			}
		})
		select {
		case <-time.After(hedgeDelay):
		case result := <-results:
			switch {
			case result.Status == http.StatusTooManyRequests || result.Problem == "stream-busy":
				WaitForDuration(ctx, result.retryAfter)
			case result.Error == "" && result.Status < http.StatusInternalServerError:
				return result
			default:
				WaitForDuration(ctx, 100*time.Millisecond)
			}
		}
	}
	return nil
}

func (p *stockPublisher) endBroadcast(ctx context.Context) {
	for ctx.Err() == nil {
		result := p.sendRequest(ctx, p.transport, request{
			exchange: history.Exchange{Kind: history.KindEnd, Client: "end-" + p.stream.name, Stream: p.stream.name, Broadcast: p.broadcast},
			method:   http.MethodDelete, stallTimeout: 3 * time.Second,
			url:    fmt.Sprintf("%s/v1/streams/%s/broadcasts/%s", p.nodeURLs[rand.IntN(len(p.nodeURLs))], p.stream.name, p.broadcast),
			header: http.Header{"Authorization": {"Bearer " + p.stream.key}},
		})
		if result.Error == "" && result.Status < http.StatusInternalServerError {
			return
		}
		WaitForDuration(ctx, time.Second)
	}
}

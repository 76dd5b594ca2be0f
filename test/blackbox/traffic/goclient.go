package traffic

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/test/blackbox/history"
)

// runGoViewer watches through the client package until ctx or the broadcast ends.
func (l *Load) runGoViewer(ctx context.Context, exchange history.Exchange, spec viewerSpec, transport http.RoundTripper) {
	stream := spec.stream
	var mu sync.Mutex // Guards changes to exchange, which an abandoned lookup may still read.
	viewer, err := client.NewViewer(client.ViewerOptions{
		EntryList: l.getEntryList(spec), DirectoryURLs: l.orderDirectoryURLs(exchange.Region), Stream: stream.name, Region: exchange.Region,
		ExactJoins: spec.index%8 == 1,
		Transport: &recordingTransport{
			recorder: &l.recorder, clientContext: ctx, next: transport, tokens: &tokenAges{},
			describeRequest: func(request *http.Request) history.Exchange {
				mu.Lock()
				described := exchange
				mu.Unlock()
				if request.Method == http.MethodDelete {
					described.Kind = history.KindLeave
				}
				return described
			},
		},
	})
	if err != nil {
		panic(fmt.Sprintf("create viewer %s: %v", exchange.Client, err))
	}
	for err == nil {
		call := exchange
		call.Kind, call.StartedAt = history.KindReceiveCall, l.getOffset()
		var delivery client.Delivery
		delivery, err = viewer.ReceiveSegment(ctx)
		call.FinishedAt = l.getOffset()
		switch {
		case err == nil:
			call.Number, call.Digest, call.Discontinuity = delivery.Number, computeDigest(delivery.Body), delivery.Discontinuity
			if delivery.Gap.CountSegments() > 0 {
				call.Gap = fmt.Sprintf("%d-%d", delivery.Gap.First, delivery.Gap.Last)
			}
			l.addExchange(call)
			l.observeSegment(stream, delivery.Number)
			mu.Lock()
			next := spec.switcher.drawSwitch(&exchange, stream)
			mu.Unlock()
			if next != stream {
				stream, err = next, viewer.SwitchStream(next.name)
			}
		case ctx.Err() == nil && !errors.Is(err, client.ErrStreamOffline) && !errors.Is(err, client.ErrBroadcastEnded):
			call.Error = err.Error()
			l.addExchange(call)
		}
	}
	if rand.IntN(4) > 0 { // The other viewers leave their slots to expire.
		leaveContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = viewer.Close(leaveContext) // The transport records a failure.
	}
}

// goPublisher publishes one run of an encoder through the client package.
type goPublisher struct {
	*broadcaster
	publisher *client.Publisher
	// hasLostSegment reports that the previous segment was not passed to publisher.
	hasLostSegment bool
	// acknowledgements maps a segment number to the upload that got it.
	acknowledgements sync.Map
}

func (b *broadcaster) newGoPublisher(ctx context.Context) *goPublisher {
	p := &goPublisher{broadcaster: b}
	var err error
	p.publisher, err = client.NewPublisher(client.PublisherOptions{
		URLs: b.orderDirectoryURLs(drawElement(b.newRandom(b.stream.profile+"-region"), b.listRegions())), Stream: b.stream.name,
		Key: b.stream.key, BitrateBps: int64(b.options.BitrateBps),
		Transport: &recordingTransport{
			recorder: &b.recorder, clientContext: ctx, next: b.transport, describeRequest: p.describeRequest,
			observeResponse: func(result *response) {
				if result.HasStatus(http.StatusOK, http.StatusCreated) {
					p.acknowledgements.Store(result.Number, upload{broadcast: result.Broadcast, index: result.Index})
					b.observeSegment(b.stream, result.Number)
				}
			},
		},
	})
	if err != nil {
		panic(fmt.Sprintf("create the publisher of %s: %v", b.stream.name, err))
	}
	return p
}

// describeRequest leaves a field empty if the request is malformed, which the validator reports.
func (p *goPublisher) describeRequest(request *http.Request) history.Exchange {
	_, suffix, _ := strings.Cut(request.URL.Path, "/broadcasts/")
	broadcast, indexText, isUpload := strings.Cut(suffix, "/segments/")
	if !isUpload {
		return history.Exchange{Kind: history.KindEnd, Client: "end-" + p.stream.name, Stream: p.stream.name, Broadcast: broadcast, UsesGoClient: true}
	}
	segment := upload{broadcast: broadcast}
	segment.index, _ = strconv.ParseUint(indexText, 10, 64)
	if body, err := request.GetBody(); err == nil {
		segment.body, _ = io.ReadAll(body)
	}
	exchange := p.describeUpload("publish", segment)
	exchange.UsesGoClient = true
	return exchange
}

func (p *goPublisher) loseSegment() { p.hasLostSegment = true }

func (p *goPublisher) publishSegment(ctx context.Context, _ uint64, body []byte, completedAt time.Time) (uint64, error) {
	number, err := p.publisher.PublishSegment(ctx, client.Segment{
		Body: body, Duration: p.stream.segmentDuration, Discontinuity: p.hasLostSegment, CompletedAt: completedAt,
	})
	p.hasLostSegment = false
	if acknowledgement, found := p.acknowledgements.LoadAndDelete(number); found {
		segment := acknowledgement.(upload)
		segment.body = body
		p.sendDisturbance(ctx, segment)
	}
	return number, err
}

func (p *goPublisher) endBroadcast(ctx context.Context) {
	_ = p.publisher.Close(ctx) // The transport records a failure.
}

package traffic

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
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

const (
	partDuration = 500 * time.Millisecond
	// A part is its size in partHeaderBytes, and random bytes.
	partHeaderBytes = 4
	// partViewerCount viewers watch each stream of parts.
	partViewerCount = 12
)

// listPartDigests returns the digests of the complete parts at the start of body, and the remaining bytes.
func listPartDigests(body []byte) (digests []string, rest []byte) {
	for len(body) >= partHeaderBytes {
		size := int(binary.BigEndian.Uint32(body))
		if size <= partHeaderBytes || size > len(body) {
			break
		}
		digests, body = append(digests, computeDigest(body[:size])), body[size:]
	}
	return digests, body
}

func (l *Load) recordWholeSegment(exchange history.Exchange, rendition string, body []byte) {
	digests, rest := listPartDigests(body)
	if exchange.Kind, exchange.FinishedAt = history.KindWholeSegment, l.getOffset(); len(rest) > 0 {
		digests = append(digests, computeDigest(rest))
	}
	l.parts.addEvent(history.PartEvent{Exchange: exchange, Rendition: rendition, PartDigests: digests})
}

func (l *Load) startPartClients(ctx context.Context, stream *stream) {
	regions := l.listRegions()
	l.startPartEncoder(ctx, stream, regions[0])
	for index := range partViewerCount {
		l.clients.Go(func() {
			for sessionIndex := 0; WaitForDuration(ctx, time.Second); sessionIndex++ {
				receiver := &partReceiver{Load: l, rendition: stream.renditions[index/2%len(stream.renditions)].name, viewer: history.Exchange{
					Client: fmt.Sprintf("parts-%s-%d.%d", stream.profile, index, sessionIndex), Stream: stream.name, Region: regions[index%len(regions)], UsesGoClient: index%2 == 1,
				}}
				if index >= partViewerCount/2 && receiver.rendition != "" {
					receiver.switchTargets = stream.renditions
				}
				transport := l.cluster.NewTransport()
				if receiver.viewer.UsesGoClient {
					receiver.watchWithGoClient(ctx, transport)
				} else {
					receiver.watchWithStockClient(ctx, transport)
				}
				transport.CloseIdleConnections()
			}
		})
	}
}

// partUploader is a client.Publisher or one of its renditions.
type partUploader interface {
	PublishParts(ctx context.Context, parts <-chan client.Part, reportResult func(client.PartResult)) error
}

// startPartEncoder runs an encoder through the client package.
func (l *Load) startPartEncoder(ctx context.Context, stream *stream, region string) {
	options := client.PublisherOptions{
		URLs: l.orderDirectoryURLs(region), Stream: stream.name, Key: stream.key, BitrateBps: int64(l.options.BitrateBps), Transport: l.transport,
	}
	for _, output := range stream.renditions {
		if output.name != "" {
			options.Renditions = append(options.Renditions, client.Rendition{Name: output.name, BitrateBps: int64(output.bitrateRatio * float64(options.BitrateBps))})
		}
	}
	publisher, err := client.NewPublisher(options)
	for _, output := range stream.renditions {
		var uploader partUploader = publisher
		if err == nil && output.name != "" {
			uploader, err = publisher.SelectRendition(output.name)
		}
		if err != nil {
			panic(fmt.Sprintf("create the publisher of %s: %v", stream.name, err))
		}
		l.clients.Go(func() { l.publishParts(ctx, stream, output, uploader) })
	}
}

func (l *Load) publishParts(ctx context.Context, stream *stream, output rendition, uploader partUploader) {
	partCount, parts := int(stream.segmentDuration/partDuration), make(chan client.Part)
	l.clients.Go(func() {
		defer close(parts)
		peakSize, startTime := int(output.bitrateRatio*float64(l.options.BitrateBps)/8*partDuration.Seconds()), time.Now().Add(output.lag)
		for position := 0; WaitForDuration(ctx, time.Until(startTime.Add(time.Duration(position)*partDuration))); position++ {
			if cyclePosition := position % (15 * partCount); output.stops && cyclePosition > 4*partCount && cyclePosition < 10*partCount {
				continue
			}
			body := make([]byte, peakSize-rand.IntN(peakSize/5))
			cryptorand.Read(body)
			binary.BigEndian.PutUint32(body, uint32(len(body)))
			content := client.Segment{
				Body: body, Duration: partDuration, CompletedAt: startTime.Add(time.Duration(position) * partDuration), Index: uint64(position / partCount),
			}
			select {
			case parts <- client.Part{Segment: content, IsLast: position%partCount == partCount-1}:
			case <-ctx.Done():
			}
		}
	})
	partCounts := map[uint64]int{}                                         // By index.
	_ = uploader.PublishParts(ctx, parts, func(result client.PartResult) { // The last result has any error.
		save := history.PartEvent{Part: partCounts[result.Part.Index], Rendition: output.name, IsLast: result.Part.IsLast, Exchange: history.Exchange{
			Kind: history.KindPartSave, Client: "encoder-" + stream.name, Stream: stream.name, UsesGoClient: true, Index: result.Part.Index,
			Number: result.Number, Digest: computeDigest(result.Part.Body), StartedAt: result.Part.CompletedAt.Sub(l.startTime), FinishedAt: l.getOffset(),
		}}
		if partCounts[save.Index]++; result.Err != nil {
			save.Error, save.Canceled = result.Err.Error(), ctx.Err() != nil
		}
		l.parts.addEvent(save)
	})
}

// partReceiver records what one viewer's application gets.
type partReceiver struct {
	*Load
	viewer history.Exchange
	// rendition is the requested one. A Go viewer with switchTargets changes it, and records the one that each delivery names.
	rendition     string
	switchTargets []rendition
	// current has the number and the markers of the segment that body begins. receivedCount of its parts are recorded.
	current       history.Exchange
	body          []byte
	receivedCount int
}

// beginSegment is called with the headers of each response that starts at a segment's first byte.
func (r *partReceiver) beginSegment(number uint64, gap string, hasDiscontinuity bool) {
	if number != r.current.Number {
		r.receivedCount = 0
	}
	r.current, r.body = r.viewer, nil
	r.current.Number, r.current.Gap, r.current.Discontinuity, r.current.StartedAt = number, gap, hasDiscontinuity, r.getOffset()
}

func (r *partReceiver) addBytes(received []byte) {
	r.body = append(r.body, received...)
	for digests, _ := listPartDigests(r.body); r.receivedCount < len(digests); r.receivedCount++ {
		receipt := history.PartEvent{Exchange: r.current, Rendition: r.rendition, Part: r.receivedCount}
		receipt.Kind, receipt.Digest, receipt.FinishedAt = history.KindPartReceipt, digests[r.receivedCount], r.getOffset()
		r.parts.addEvent(receipt)
	}
}

func (r *partReceiver) watchWithGoClient(ctx context.Context, transport http.RoundTripper) {
	viewer, err := client.NewViewer(client.ViewerOptions{
		DirectoryURLs: r.orderDirectoryURLs(r.viewer.Region), Stream: r.viewer.Stream, Region: r.viewer.Region, Rendition: r.rendition, Transport: transport,
		OnPart: func(part client.PartialDelivery) {
			if r.switchTargets != nil {
				r.rendition = part.Rendition
			}
			if gap := fmt.Sprintf("%d-%d", part.Gap.First, part.Gap.Last); part.Offset == 0 {
				r.receivedCount = 0 // This client promises to repeat nothing.
				r.beginSegment(part.Number, strings.TrimPrefix(gap, "0-0"), part.Discontinuity)
			}
			r.addBytes(part.Body)
		},
	})
	for err == nil {
		var delivery client.Delivery
		if delivery, err = viewer.ReceiveSegment(ctx); err == nil {
			r.recordWholeSegment(r.current, r.rendition, delivery.Body)
			if r.switchTargets != nil && rand.IntN(3) == 0 {
				err = viewer.SwitchRendition(r.switchTargets[rand.IntN(len(r.switchTargets))].name)
			}
		}
	}
}

// watchWithStockClient sends no offset, and takes the regular end of a body for the end of its segment.
func (r *partReceiver) watchWithStockClient(ctx context.Context, transport http.RoundTripper) {
	directoryURLs, path := r.orderDirectoryURLs(r.viewer.Region), buildJoinPath(r.viewer.Stream, r.viewer.Region)+"&parts=1&rendition="+r.rendition
	for failureCount, baseURL := 0, directoryURLs[0]; ctx.Err() == nil; {
		response, err := r.receiveResponse(ctx, transport, baseURL+path)
		if err == nil && (response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusGone) {
			return
		} else if err != nil || response.StatusCode >= http.StatusBadRequest {
			failureCount++
			baseURL = directoryURLs[failureCount%len(directoryURLs)]
			WaitForDuration(ctx, time.Second/2)
		} else if next, err := response.Request.URL.Parse(strings.TrimSuffix(strings.TrimPrefix(response.Header.Get("Link"), "<"), `>; rel="next"`)); err == nil {
			baseURL, path = next.Scheme+"://"+next.Host, next.RequestURI()
		}
	}
}

// receiveResponse follows redirects, and reads and closes the body.
func (r *partReceiver) receiveResponse(ctx context.Context, transport http.RoundTripper, url string) (*http.Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(serverStallTimeout, cancel)
	defer stallTimer.Stop()
	response, err := r.sendGet(ctx, transport, url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return response, nil
	}
	number, _ := strconv.ParseUint(response.Header.Get("Bitlark-Segment"), 10, 64) // No segment has the number 0.
	var unrecorded []byte
	for buffer, hasBegun := make([]byte, 8<<10), false; err == nil; {
		stallTimer.Reset(serverStallTimeout)
		var byteCount int
		byteCount, err = response.Body.Read(buffer)
		// An ordinary body counts only once it is complete.
		if unrecorded = append(unrecorded, buffer[:byteCount]...); response.ContentLength < 0 || errors.Is(err, io.EOF) {
			if !hasBegun {
				r.beginSegment(number, response.Header.Get("Bitlark-Gap"), response.Header.Get("Bitlark-Discontinuity") == "1")
			}
			r.addBytes(unrecorded)
			unrecorded, hasBegun = nil, true
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	whole := r.current
	if cmp.Or(response.Header.Get("Repr-Digest"), response.Trailer.Get("Repr-Digest")) != "sha-256=:"+computeDigest(r.body)+":" {
		whole.HeaderDefects = []string{"wrong Repr-Digest"}
	}
	r.recordWholeSegment(whole, r.rendition, r.body)
	return response, nil
}

// sendGet follows redirects within the cluster.
func (l *Load) sendGet(ctx context.Context, transport http.RoundTripper, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil || l.cluster.FindNodeID(url) == "" {
		return nil, cmp.Or(err, errOutsideCluster)
	}
	return (&http.Client{Transport: transport, CheckRedirect: func(next *http.Request, earlier []*http.Request) error {
		if l.cluster.FindNodeID(next.URL.String()) == "" || len(earlier) > 10 {
			return errOutsideCluster
		}
		return nil
	}}).Do(request)
}

// fetchParts fetches every part of the window that a client has had, and the segment of each.
func (l *Load) fetchParts(ctx context.Context) {
	type streamNumber struct {
		stream, rendition string
		number            uint64
	}
	partCounts := map[streamNumber]int{}
	for _, event := range l.parts.events {
		if key := (streamNumber{event.Stream, event.Rendition, event.Number}); event.Number != 0 && l.getOffset()-event.FinishedAt < windowDuration-time.Minute {
			partCounts[key] = max(partCounts[key], event.Part+1)
		}
	}
	var workers sync.WaitGroup
	limit := make(chan struct{}, finalFetchChunkSize)
	for key, partCount := range partCounts {
		limit <- struct{}{}
		workers.Go(func() {
			defer func() { <-limit }()
			path, query := fmt.Sprintf("/v1/streams/%s/segments/%d", key.stream, key.number), "?rendition="+key.rendition
			fetch := history.Exchange{Kind: history.KindPartFetch, Client: "fetch " + path + query, Stream: key.stream, Number: key.number}
			if whole, body := l.fetchBody(ctx, fetch, path+query); whole.Status == http.StatusOK {
				l.recordWholeSegment(whole, key.rendition, body)
			}
			for part := range partCount {
				outcome, _ := l.fetchBody(ctx, fetch, fmt.Sprint(path, "/parts/", part, query))
				l.parts.addEvent(history.PartEvent{Exchange: outcome, Rendition: key.rendition, Part: part})
			}
		})
	}
	workers.Wait()
}

// fetchBody completes fetch with the last response of retryAtRandomNodes.
func (l *Load) fetchBody(ctx context.Context, fetch history.Exchange, path string) (_ history.Exchange, body []byte) {
	fetch.StartedAt = l.getOffset()
	l.retryAtRandomNodes(ctx, func(baseURL, _ string) *response {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		fetch.Status = 0
		if received, err := l.sendGet(ctx, l.transport, baseURL+path); err == nil {
			defer received.Body.Close()
			if body, err = io.ReadAll(received.Body); err == nil {
				fetch.Status = received.StatusCode
			}
		}
		return &response{Exchange: &fetch}
	})
	if fetch.FinishedAt = l.getOffset(); fetch.Status == http.StatusOK {
		fetch.Digest = computeDigest(body)
	}
	return fetch, body
}

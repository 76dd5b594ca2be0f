package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
)

// A read of a chunked body returns only once its buffer is full or its chunk ends, so a large one would hide the progress of a slow link.
const minPartReadBytes, maxPartReadBytes = 1 << 10, 32 << 10

// PartialDelivery is the next bytes of a segment, for ViewerOptions.OnPart. They may be any share of the parts that were published.
type PartialDelivery struct {
	Stream    string
	Number    uint64
	Rendition string
	// Offset is the position of Body in the segment. With 0 a segment begins, even if the previous one was not completed.
	Offset int
	// Gap and Discontinuity are those of Delivery. They are set only with Offset 0.
	Gap           Gap
	Discontinuity bool
	ContentType   string
	// Body is read-only, and valid only during the call. Its digest is verified when its segment is whole.
	Body []byte
}

// partialSegment is the latest segment of which OnPart has got bytes.
type partialSegment struct {
	stream    string
	number    uint64
	rendition string
	// body is what streamed responses have brought, until a Delivery takes it.
	body []byte
	// described has the headers of the response that has last extended body.
	described Delivery
	// passedBytes is how much of the segment OnPart has got.
	passedBytes int
	// previousSize is that of the latest Delivery.
	previousSize int
}

// selectSegment forgets the bytes of any other segment.
func (p *partialSegment) selectSegment(stream string, described *Delivery) {
	if p.stream != stream || p.number != described.Number || p.rendition != described.Rendition {
		*p = partialSegment{stream: stream, number: described.Number, rendition: described.Rendition, previousSize: p.previousSize}
	}
}

// passBytes returns the PartialDelivery of the bytes that OnPart has not got yet. prefix is the start of the segment.
func (p *partialSegment) passBytes(described *Delivery, prefix []byte) PartialDelivery {
	passed := PartialDelivery{Stream: p.stream, Number: p.number, Rendition: p.rendition, Offset: p.passedBytes, ContentType: described.ContentType}
	if passed.Body = prefix[min(p.passedBytes, len(prefix)):]; p.passedBytes == 0 {
		passed.Gap, passed.Discontinuity = described.Gap, described.Discontinuity
	}
	p.passedBytes += len(passed.Body)
	return passed
}

// getOffset returns the value of api.QueryOffset.
func (s *session) getOffset() int {
	if s.partial.stream != s.stream || s.partial.number != s.lastNumber+1 {
		return 0
	}
	return len(s.partial.body)
}

// passRemainder gives OnPart the bytes of delivery that no streamed response has brought.
func (v *Viewer) passRemainder(delivery *Delivery) {
	if v.options.OnPart == nil || delivery.Stream == "" {
		return
	}
	if v.partial.selectSegment(delivery.Stream, delivery); !bytes.HasPrefix(delivery.Body, v.partial.body) {
		v.partial.passedBytes = 0
	}
	v.partial.body, v.partial.previousSize = nil, len(delivery.Body)
	if passed := v.partial.passBytes(delivery, delivery.Body); len(passed.Body) > 0 {
		v.runUnlocked(func() { v.options.OnPart(passed) })
	}
}

// isStreamed reports whether the body of response is written as its parts are saved.
func (v *Viewer) isStreamed(response *http.Response) bool {
	return v.options.OnPart != nil && response.StatusCode == http.StatusOK && response.Header[api.HeaderOffset] != nil
}

// readStreamedBody returns false without an error if the response has ended before its segment. It
// requires Viewer.responseMu, and not Viewer.mu.
func (a *attempt) readStreamedBody(response *http.Response) (delivery Delivery, isWhole bool, err error) {
	v := a.viewer
	if delivery, err = parseDeliveryHeaders(response.Header); err != nil {
		return Delivery{}, false, err
	}
	v.mu.Lock()
	v.partial.selectSegment(v.stream, &delivery)
	v.markDiscontinuity(&delivery)
	body, expectedSize := v.partial.body, v.partial.previousSize
	v.lastTransfer = api.TransferReport{} // The time of this body measures the encoder. The server keeps the last report.
	v.mu.Unlock()

	offset, err := parseOffset(response.Header, len(body))
	if err != nil {
		return Delivery{}, false, err
	}
	if offset < len(body) { // A concurrent attempt has brought these bytes.
		_, err = io.CopyN(io.Discard, response.Body, int64(len(body)-offset))
	}
	for body = slices.Grow(body, max(expectedSize+expectedSize/8-len(body), 0)); err == nil; {
		if len(body) > maxSegmentBytes {
			return Delivery{}, false, fmt.Errorf("body has over %d bytes", maxSegmentBytes)
		}
		body = slices.Grow(body, minPartReadBytes)
		var length int
		if length, err = response.Body.Read(body[len(body):min(cap(body), len(body)+maxPartReadBytes)]); length > 0 {
			body = body[:len(body)+length]
			a.recordStreamedBytes(&delivery, body)
		}
	}
	if !errors.Is(err, io.EOF) {
		return Delivery{}, false, fmt.Errorf("read segment %d: %w", delivery.Number, err)
	}
	digest := cmp.Or(getHeader(response.Header, api.HeaderDigest), getHeader(response.Trailer, api.HeaderDigest))
	if digest == "" {
		return Delivery{}, false, nil
	}
	if err := delivery.setVerifiedBody(body, digest); err != nil {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.partial = partialSegment{}
		return Delivery{}, false, err
	}
	return delivery, true, nil
}

// recordStreamedBytes notes that body is the start of the segment described.
func (a *attempt) recordStreamedBytes(described *Delivery, body []byte) {
	v := a.viewer
	var passed PartialDelivery
	a.recordEvent(func(now time.Duration, id retry.AttemptID) {
		v.partial.body, v.partial.described = body, *described
		if v.background == nil {
			passed = v.partial.passBytes(described, body)
		} else {
			select { // OnPart runs only during ReceiveSegment, so its caller passes the bytes.
			case v.background.bytesAdded <- struct{}{}:
			default:
			}
		}
		v.policy.RecordProgress(now, id)
	})
	if len(passed.Body) > 0 {
		v.options.OnPart(passed)
	}
}

// passStreamedBytes gives OnPart the bytes that a backgroundCall has received.
func (v *Viewer) passStreamedBytes() {
	if len(v.partial.body) > v.partial.passedBytes {
		passed := v.partial.passBytes(&v.partial.described, v.partial.body)
		v.runUnlocked(func() { v.options.OnPart(passed) })
	}
}

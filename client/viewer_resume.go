package client

import (
	"errors"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
)

// readWholeBody reads a response that is not streamed, which may continue a broken one.
// It requires Viewer.responseMu, and not Viewer.mu.
func (a *attempt) readWholeBody(response *http.Response) (Delivery, error) {
	v := a.viewer
	var prefix []byte
	if response.Header[api.HeaderOffset] != nil {
		v.mu.Lock()
		prefix = v.partial.body[:v.getOffset()]
		v.mu.Unlock()
		offset, err := parseOffset(response.Header, len(prefix))
		if err != nil {
			return Delivery{}, err
		}
		prefix = prefix[:offset]
	}
	a.body = bodyReader{attempt: a, content: response.Body, contentLength: response.ContentLength}
	delivery, err := readDelivery(response, prefix, &a.body)
	if v.options.OnPart == nil && (err == nil || errors.Is(err, ErrDigestMismatch)) {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.partial = partialSegment{}
	}
	return delivery, err
}

// keepReceivedBytes sets the api.QueryOffset of the next attempt, which starts while this body is still open. It requires Viewer.mu.
func (r *bodyReader) keepReceivedBytes() {
	if v := r.attempt.viewer; v.options.OnPart == nil && isWorthResuming(v.lastTransfer, len(r.segment)) {
		receivedBytes := len(r.segment) - int(r.contentLength) + r.byteCount
		v.partial = partialSegment{stream: v.stream, number: r.number, rendition: r.rendition, body: r.segment[:receivedBytes]}
	}
}

// isWorthResuming reports whether the link of report is adequate for a segment of size bytes, but needs over half of a resume's time to repeat it.
// A slower link skips the segment.
func isWorthResuming(report api.TransferReport, size int) bool {
	transferTime := time.Duration(float64(report.Time) * float64(size) / float64(max(report.Size, 1)))
	return transferTime > timeouts.ResumeAllowance/2 && transferTime <= timeouts.SegmentDuration+timeouts.PathAllowance
}

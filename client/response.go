package client

import (
	"cmp"
	"io"
	"net/http"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
)

// receiveResponse reads and closes a 200 or 204. If it is complete, the round ends.
func (v *Viewer) receiveResponse(current *attempt, response *http.Response) error {
	link, err := parseNextLink(current.request.URL, response.Header)
	isStreamed := v.isStreamed(response)
	if now := v.readClock(); err == nil && v.policy.IsInFlight(current.id) {
		v.slotURL = link // The slot exists even if the body fails.
		if standbys := getHeader(response.Header, api.HeaderStandby); standbys != "" {
			v.policy.SetStandbys(parseStandbys(standbys))
		}
		v.rendition.recordHeaders(link, response.Header)
		v.bodyDeadline = parseBodyDeadline(now, response.Header)
		v.policy.SetExpectsParts(now, isStreamed)
		v.policy.RecordHeaders(now, current.id, v.bodyDeadline)
		v.applyPolicy(now)
	}
	var delivery Delivery
	hasBody, notice := response.StatusCode == http.StatusOK, parseRaidNotice(response.Header)
	v.runUnlocked(func() {
		defer response.Body.Close()
		// Other attempts are canceled now, but the body of one may complete first. It then ends the round.
		v.responseMu.Lock()
		if err = cmp.Or(err, current.request.Context().Err()); err == nil && isStreamed {
			delivery, hasBody, err = current.readStreamedBody(response)
		} else if err == nil && hasBody {
			delivery, err = current.readWholeBody(response)
		}
	})
	defer v.responseMu.Unlock()
	if err != nil {
		return err
	}
	if v.recordResponse(&delivery, hasBody); v.options.FollowRaids {
		v.recordRaid(notice)
	}
	if v.round.delivery = delivery; !v.policy.IsInFlight(current.id) {
		v.interruptRound()
		return nil
	}
	now := v.readClock()
	v.policy.RecordCompletion(now, current.id, !hasBody && !isStreamed)
	v.slotURL, v.idleAttempt, current.body = link, current, bodyReader{}
	v.endRound(now)
	return nil
}

func parseBodyDeadline(now time.Duration, header http.Header) time.Duration {
	milliseconds, err := strconv.ParseUint(getHeader(header, api.HeaderBodyTimeout), 10, 31)
	if err != nil {
		return retry.Never
	}
	return now + time.Duration(milliseconds)*time.Millisecond
}

const (
	// minReadCount is the minimum number of reads of a body of at least minReadCount*transportBufferBytes.
	minReadCount = 8
	// transportBufferBytes is the default of http.Transport.ReadBufferSize.
	transportBufferBytes = 4 << 10
)

// bodyReader reports each read of a segment body to the policy, and measures the throughput.
type bodyReader struct {
	attempt *attempt
	content io.Reader
	// contentLength is -1 if unknown.
	contentLength int64
	// segment is the buffer of the segment number, which ends with the content. It is nil if contentLength is unknown.
	segment   []byte
	number    uint64
	rendition string

	firstReadAt               time.Duration
	firstByteCount, byteCount int
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	// A transport that limits its rate delays a read before or after it returns the bytes, so the measurement
	// omits the time of either the last or the first read. Neither may take most of a buffered body.
	if limit := max(r.contentLength/minReadCount, min(r.contentLength/2, transportBufferBytes)); limit > 0 {
		buffer = buffer[:min(int64(len(buffer)), limit)]
	}
	length, err := r.content.Read(buffer)
	if length > 0 {
		r.attempt.recordEvent(func(now time.Duration, id retry.AttemptID) {
			if r.byteCount == 0 {
				r.firstReadAt, r.firstByteCount = now, length
			}
			r.byteCount += length
			r.attempt.viewer.lastTransfer = r.measureTransfer(now)
			r.keepReceivedBytes()
			r.attempt.viewer.policy.RecordProgress(now, id)
		})
	}
	return length, err
}

// measureTransfer starts at the first read, because a body may wait at the server after its
// headers. It extrapolates the time of that read's bytes, at most to that of the others, which may include an outage.
func (r *bodyReader) measureTransfer(now time.Duration) api.TransferReport {
	scale := min(float64(r.byteCount)/float64(max(r.byteCount-r.firstByteCount, 1)), 2)
	return api.TransferReport{Time: time.Duration(float64(now-r.firstReadAt) * scale), Size: r.byteCount}
}

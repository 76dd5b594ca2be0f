package client

import (
	"io"
	"net/http"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
)

// receiveResponse reads and closes a 200 or 204. If it is complete, the round ends.
func (v *Viewer) receiveResponse(current *attempt, response *http.Response) error {
	link, err := parseNextLink(current.target, response.Header)
	if err != nil {
		response.Body.Close()
		return err
	}
	v.recordEvent(func(now time.Duration) {
		if !v.policy.IsInFlight(current.id) {
			return
		}
		v.slotURL = link // The slot exists even if the body fails.
		v.policy.RecordHeaders(now, current.id, parseBodyDeadline(now, response.Header))
		if standbys := response.Header.Get(api.HeaderStandby); standbys != "" {
			v.policy.SetStandbys(parseStandbys(standbys))
		}
	})

	// The other attempt is canceled now, but its body may complete first. It then ends the round.
	v.responseMu.Lock()
	defer v.responseMu.Unlock()
	var delivery Delivery
	hasBody := response.StatusCode == http.StatusOK
	if err = current.ctx.Err(); err == nil && hasBody {
		current.body = bodyReader{viewer: v, attemptID: current.id, content: response.Body}
		delivery, err = readDelivery(response, &current.body)
	}
	response.Body.Close() // It precedes the attempt's cancellation, which would close the connection.
	if err != nil {
		return err
	}
	v.recordEvent(func(now time.Duration) {
		if hasBody {
			delivery.Stream, v.lastNumber = v.stream, delivery.Number
		}
		if v.options.FollowRaids {
			v.recordRaid(response.Header)
		}
		if v.round.delivery = delivery; !v.policy.IsInFlight(current.id) {
			v.interruptRound()
			return
		}
		v.policy.RecordCompletion(now, current.id, !hasBody)
		v.slotURL = link
		v.endRound()
	})
	return nil
}

func parseBodyDeadline(now time.Duration, header http.Header) time.Duration {
	milliseconds, err := strconv.ParseUint(header.Get(api.HeaderBodyTimeout), 10, 31)
	if err != nil {
		return retry.Never
	}
	return now + time.Duration(milliseconds)*time.Millisecond
}

// bodyReader reports each read of a segment body to the policy, and measures the throughput.
type bodyReader struct {
	viewer    *Viewer
	attemptID retry.AttemptID
	content   io.Reader

	firstReadAt               time.Duration
	firstByteCount, byteCount int
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	length, err := r.content.Read(buffer)
	if length > 0 {
		r.viewer.recordEvent(func(now time.Duration) {
			if r.byteCount == 0 {
				r.firstReadAt, r.firstByteCount = now, length
			}
			r.byteCount += length
			r.viewer.lastTransfer = r.measureTransfer(now)
			r.viewer.policy.RecordProgress(now, r.attemptID)
		})
	}
	return length, err
}

// measureTransfer starts at the first read, because a body may wait at the server after its
// headers. It extrapolates the time of that read's bytes.
func (r *bodyReader) measureTransfer(now time.Duration) api.TransferReport {
	scale := float64(r.byteCount) / float64(max(r.byteCount-r.firstByteCount, 1))
	return api.TransferReport{Time: time.Duration(float64(now-r.firstReadAt) * scale), Size: r.byteCount}
}

package peerraid

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"
)

// slowJoinPercent of the joins surround the 99th percentile.
const slowJoinPercent = 2

// timedTransport records the instants of the latest exchange that has brought a segment.
type timedTransport struct {
	*http.Transport
	latest atomic.Pointer[exchangeTimes]
}

type exchangeTimes struct{ startedAt, connectedAt, respondedAt time.Time }

func (t *timedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	times := exchangeTimes{startedAt: time.Now()}
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { times.connectedAt = time.Now() }}
	response, err := t.Transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err == nil && response.StatusCode == http.StatusOK {
		times.respondedAt = time.Now()
		t.latest.Store(&times)
	}
	return response, err
}

// joinStages divides the time of a join. earlier has the exchanges before the segment's, such as a redirect.
type joinStages struct{ earlier, handshake, headers, body time.Duration }

func (e *exchangeTimes) divideJoin(arrivedAt, endedAt time.Time) joinStages {
	return joinStages{e.startedAt.Sub(arrivedAt), e.connectedAt.Sub(e.startedAt), e.respondedAt.Sub(e.connectedAt), endedAt.Sub(e.respondedAt)}
}

func (s joinStages) getTotal() time.Duration { return s.earlier + s.handshake + s.headers + s.body }

// FormatSlowJoins returns the mean milliseconds of the slowest joins before the segment's exchange, and in its handshake, headers and body.
func (r *Result) FormatSlowJoins() string {
	slices.SortFunc(r.joins, func(a, b joinStages) int { return cmp.Compare(b.getTotal(), a.getTotal()) })
	slowest := r.joins[:(len(r.joins)*slowJoinPercent+99)/100]
	var sum joinStages
	for _, join := range slowest {
		sum = joinStages{sum.earlier + join.earlier, sum.handshake + join.handshake, sum.headers + join.headers, sum.body + join.body}
	}
	count := int64(max(len(slowest), 1))
	return fmt.Sprintf("%d; %d; %d; %d", sum.earlier.Milliseconds()/count, sum.handshake.Milliseconds()/count, sum.headers.Milliseconds()/count, sum.body.Milliseconds()/count)
}

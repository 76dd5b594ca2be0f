package load

import (
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/lab/runner/result"
)

// stageTimer attributes all time up to endedAt to stages.
type stageTimer struct {
	stages  result.JoinStages
	endedAt time.Time
}

func (t *stageTimer) endStage(stage result.JoinStage) {
	now := time.Now()
	t.stages[stage] += now.Sub(t.endedAt)
	t.endedAt = now
}

// joinTrace divides the time of one join among the exchanges that led to its first segment.
// Exchanges that fail, or lose to a concurrent one, count as result.StageWait.
type joinTrace struct {
	mu sync.Mutex // Guards the fields below.
	// progress ends with the newest redirect or playlist, and segment with the newest segment's headers.
	progress, segment stageTimer
}

func newJoinTrace(arrivedAt time.Time) *joinTrace {
	return &joinTrace{progress: stageTimer{endedAt: arrivedAt}, segment: stageTimer{endedAt: arrivedAt}}
}

// traceRoundTrip requires a transport that calls httptrace hooks before it returns.
func (j *joinTrace) traceRoundTrip(transport http.RoundTripper, request *http.Request) (*http.Response, error) {
	j.mu.Lock()
	timer := j.progress
	j.mu.Unlock()
	timer.endStage(result.StageWait)
	response, err := transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
		ConnectDone: func(string, string, error) { timer.endStage(result.StageConnect) },
		GotConn:     func(httptrace.GotConnInfo) { timer.endStage(result.StageHandshake) },
	})))
	j.mu.Lock()
	defer j.mu.Unlock()
	switch {
	case err != nil || response.StatusCode >= http.StatusBadRequest:
	case response.StatusCode >= http.StatusMultipleChoices:
		timer.endStage(result.StageRedirect)
		j.progress = timer
	case strings.HasSuffix(request.URL.Path, ".m3u8"):
		timer.endStage(result.StagePlaylist)
		j.progress = timer
	case response.StatusCode == http.StatusNoContent:
		timer.endStage(result.StageHeaders)
		j.progress = timer
	default:
		timer.endStage(result.StageHeaders)
		j.segment = timer
	}
	return response, err
}

// finishJoin is called at the last byte of the first segment.
func (j *joinTrace) finishJoin() result.JoinStages {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.segment.endStage(result.StageBody)
	return j.segment.stages
}

package load

import (
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/lab/runner/result"
)

// steppedTransport takes stepTime each to connect, to shake hands and to answer with status.
type steppedTransport struct {
	stepTime time.Duration
	status   int
}

func (s steppedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	hooks := httptrace.ContextClientTrace(request.Context())
	time.Sleep(s.stepTime)
	hooks.ConnectDone("tcp", "", nil)
	time.Sleep(s.stepTime)
	hooks.GotConn(httptrace.GotConnInfo{})
	time.Sleep(s.stepTime)
	return &http.Response{StatusCode: s.status, Body: http.NoBody}, nil
}

func TestStagesFollowTheExchangesThatLedToTheSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trace := newJoinTrace(time.Now())
		for _, transport := range []steppedTransport{{100, 503}, {1, 307}, {20, 200}} {
			response, _ := trace.traceRoundTrip(transport, httptest.NewRequest(http.MethodGet, "/v1/streams/show/live", nil))
			response.Body.Close()
		}
		time.Sleep(7 * time.Nanosecond)
		expected := result.JoinStages{
			result.StageWait: 300, result.StageConnect: 21, result.StageHandshake: 21, result.StageRedirect: 1, result.StageHeaders: 20, result.StageBody: 7,
		}
		if actual := trace.finishJoin(); actual != expected {
			t.Errorf("stages = %v, expected %v", actual, expected)
		}
	})
}

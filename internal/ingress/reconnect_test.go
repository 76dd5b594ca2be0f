package ingress

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media/elementary"
	"bitlark.example/bitlark/internal/timing"
)

// recoveringCluster answers nothing from outageStart to outageEnd. It then saves one part in each saveInterval, and replaces
// a broadcast that has had no request for api.HeartbeatTimeout.
type recoveringCluster struct {
	outageStart, outageEnd time.Time
	saveInterval           time.Duration

	mu                   sync.Mutex // Guards the fields below.
	broadcastID          string
	activeAt, nextSaveAt time.Time
}

func (c *recoveringCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	broadcastID, _, isUpload := strings.Cut(strings.TrimPrefix(request.URL.Path, "/v1/streams/show/broadcasts/"), "/")
	if now := time.Now(); now.After(c.outageStart) && now.Before(c.outageEnd) {
		return nil, io.ErrUnexpectedEOF
	} else if isUpload && now.After(c.outageStart) {
		c.mu.Lock()
		c.nextSaveAt = timing.GetLater(c.nextSaveAt, now).Add(c.saveInterval)
		delay := time.Until(c.nextSaveAt)
		c.mu.Unlock()
		if !timing.SleepFor(request.Context(), delay) {
			return nil, request.Context().Err()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	recorder := httptest.NewRecorder()
	// The outage does not count as silence.
	if broadcastID != c.broadcastID && c.broadcastID != "" && time.Since(timing.GetLater(c.activeAt, c.outageEnd)) < api.HeartbeatTimeout {
		api.WriteError(recorder, api.NewProblem(http.StatusConflict, api.ProblemStreamBusy, "the previous broadcast is active"))
	} else {
		c.broadcastID, c.activeAt = broadcastID, time.Now()
		_, _ = recorder.WriteString(`{"number": 1, "max_bitrate_bps": 10000000}`) // A recorder does not fail.
	}
	response := recorder.Result()
	response.Request = request
	return response, nil
}

// endingConnection sends audio for duration. It then breaks, without notice if isHalfOpen.
type endingConnection struct {
	fakeConnection
	duration   time.Duration
	isHalfOpen bool
	isAccepted atomic.Bool
}

func (c *endingConnection) ReceiveMedia(sink Sink) (err error) {
	c.isAccepted.Store(true)
	var parser elementary.OpusParser
	for start := time.Now(); err == nil && time.Since(start) < c.duration && timing.SleepFor(c.closed, 20*time.Millisecond); {
		err = parser.ParsePayload(elementary.Payload{Data: []byte{0xFC}, PTS: time.Since(start)}, sink)
	}
	if c.isHalfOpen {
		<-c.closed.Done()
	}
	return io.EOF
}

func TestReconnectIsNotRefusedForTheBacklogOfItsPredecessor(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		firstDuration, outageDuration, saveInterval time.Duration
		isHalfOpen, usesAnotherIngress              bool
		// expectedResult is that of a refusal, or empty.
		expectedResult string
	}{
		"outage during the open request": {firstDuration: 6 * second, outageDuration: 9 * second, usesAnotherIngress: true},
		"slow backlog":                   {firstDuration: 6 * second, outageDuration: 6 * second, saveInterval: second / 4},
		"slow backlog, half open":        {firstDuration: 6 * second, outageDuration: 6 * second, saveInterval: second / 4, isHalfOpen: true},
		"backlog beyond the timeout":     {firstDuration: 6 * second, outageDuration: 13 * second, saveInterval: second / 4, expectedResult: resultUnavailable},
		"active encoder":                 {firstDuration: 30 * second, outageDuration: 6 * second, expectedResult: "busy"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				cluster := &recoveringCluster{outageStart: start.Add(second), outageEnd: start.Add(second + test.outageDuration), saveInterval: test.saveInterval}
				firstService := newTestService(cluster)
				firstService.admission.maxBroadcastCount = 2
				service := firstService
				if test.usesAnotherIngress {
					service = newTestService(cluster)
				}
				first, next := &endingConnection{duration: test.firstDuration, isHalfOpen: test.isHalfOpen}, &endingConnection{}
				first.closed, first.cancel = context.WithCancel(t.Context())
				next.closed, next.cancel = context.WithCancel(t.Context())
				var sessions sync.WaitGroup
				defer sessions.Wait()
				sessions.Go(func() { firstService.ServeConnection(t.Context(), "first", first) })
				time.Sleep(6100 * time.Millisecond)
				service.ServeConnection(t.Context(), "next", next)
				if actual, expected := next.isAccepted.Load(), test.expectedResult == ""; actual != expected {
					t.Errorf("isAccepted = %t after %v, expected %t", actual, time.Since(start), expected)
				} else if !expected && testutil.ToFloat64(service.metrics.connections.WithLabelValues("next", test.expectedResult)) != 1 {
					t.Errorf("the refusal after %v has another result, expected %q", time.Since(start), test.expectedResult)
				}
			})
		})
	}
}

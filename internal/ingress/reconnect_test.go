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
	"bitlark.example/bitlark/internal/testkit/knownissue"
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

// reconnectCase has an outage from 1 s, and a second connection at 6.1 s.
type reconnectCase struct {
	firstDuration, outageDuration, saveInterval time.Duration
	isHalfOpen, usesAnotherIngress              bool
}

// runReconnect returns "accepted", or the result label of the second connection's refusal.
func runReconnect(t *testing.T, test reconnectCase) (result string) {
	synctest.Test(t, func(t *testing.T) {
		outageStart := time.Now().Add(time.Second)
		cluster := &recoveringCluster{outageStart: outageStart, outageEnd: outageStart.Add(test.outageDuration), saveInterval: test.saveInterval}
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
		if service.ServeConnection(t.Context(), "next", next); next.isAccepted.Load() {
			result = "accepted"
			return
		}
		for _, label := range []string{"busy", resultUnavailable} {
			if testutil.ToFloat64(service.metrics.connections.WithLabelValues("next", label)) == 1 {
				result = label
			}
		}
	})
	return result
}

func TestReconnectIsNotRefusedForTheBacklogOfItsPredecessor(t *testing.T) {
	const second = time.Second
	for test, expected := range map[reconnectCase]string{
		{firstDuration: 6 * second, outageDuration: 9 * second, usesAnotherIngress: true}:                   "accepted",
		{firstDuration: 6 * second, outageDuration: 6 * second, saveInterval: second / 4}:                   "accepted",
		{firstDuration: 6 * second, outageDuration: 6 * second, saveInterval: second / 4, isHalfOpen: true}: "accepted",
		{firstDuration: 6 * second, outageDuration: 13 * second, saveInterval: second / 4}:                  resultUnavailable,
		{firstDuration: 30 * second, outageDuration: 6 * second}:                                            "busy",
	} {
		if actual := runReconnect(t, test); actual != expected {
			t.Errorf("%+v: result = %q, expected %q", test, actual, expected)
		}
	}
}

func TestCompetitorIsRefusedAsBusyBesideAHalfOpenConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &recoveringCluster{}
		service := newTestService(cluster)
		service.admission.maxBroadcastCount = 2
		var sessions sync.WaitGroup
		defer sessions.Wait()
		startSession := func(service *Service, protocol string, connection *endingConnection, delay time.Duration) {
			connection.closed, connection.cancel = context.WithCancel(t.Context())
			sessions.Go(func() { service.ServeConnection(t.Context(), protocol, connection) })
			time.Sleep(delay)
		}
		startSession(service, "first", &endingConnection{duration: time.Second, isHalfOpen: true}, 4*time.Second)
		startSession(newTestService(cluster), "reconnect", &endingConnection{duration: 30 * time.Second}, time.Second)
		startSession(service, "competitor", &endingConnection{}, openTimeout/2)
		if actual := testutil.ToFloat64(service.metrics.connections.WithLabelValues("competitor", "busy")); actual != 1 {
			t.Errorf("connections with the result busy = %v, expected 1", actual)
		}
	})
}

func TestReconnectAtAnotherIngressWaitsForASlowBacklog(t *testing.T) {
	actual := runReconnect(t, reconnectCase{firstDuration: 6 * time.Second, outageDuration: 6 * time.Second, saveInterval: time.Second / 4, usesAnotherIngress: true})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual != "accepted" {
			t.Errorf("result = %q, expected an accepted connection", actual)
		}
	})
}

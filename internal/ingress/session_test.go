package ingress

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media/elementary"
	"bitlark.example/bitlark/internal/timing"
)

// failingCluster opens broadcasts, and saves no segment.
type failingCluster struct{ openCount *atomic.Int64 }

func (c failingCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.Contains(request.URL.Path, "/segments/") {
		return nil, io.ErrUnexpectedEOF
	}
	c.openCount.Add(1)
	return &http.Response{StatusCode: http.StatusOK, Request: request, Body: io.NopCloser(strings.NewReader(`{"max_bitrate_bps": 10000000}`))}, nil
}

type fakeConnection struct {
	behavior string
	closed   context.Context
	cancel   context.CancelFunc
}

func (c *fakeConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv6loopback} }
func (c *fakeConnection) Reject(error)         {}
func (c *fakeConnection) IsResponsive() bool   { return true }
func (c *fakeConnection) Close() error         { c.cancel(); return nil }

func (c *fakeConnection) ReadStreamKey() (string, error) {
	if c.behavior == "no key" {
		<-c.closed.Done()
	}
	return "show.KEY", c.closed.Err()
}

func (c *fakeConnection) ReceiveMedia(sink Sink) (err error) {
	if c.behavior == "panic" {
		panic("parser defect")
	}
	var parser elementary.OpusParser
	for start := time.Now(); err == nil && timing.SleepFor(c.closed, 20*time.Millisecond); {
		if c.behavior == "no save" {
			err = parser.ParsePayload(elementary.Payload{Data: []byte{0xFC}, PTS: time.Since(start)}, sink)
		}
	}
	return io.EOF
}

func newTestService(transport http.RoundTripper) *Service {
	return NewService(Options{
		DirectoryURLs: []string{"http://directory.invalid"}, Transport: transport, SegmentDuration: 2 * time.Second, MaxSegmentBytes: 1 << 20,
		MaxBroadcastCount: 1, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
}

func TestSessionEndsInBoundedTime(t *testing.T) {
	for behavior, expected := range map[string]struct {
		result   string
		duration time.Duration
	}{
		"no key": {"timeout", 10 * time.Second}, "no frame": {"timeout", 15 * time.Second},
		"no save": {resultUnavailable, 17 * time.Second}, "panic": {resultInternalError, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var openCount atomic.Int64
			service := newTestService(failingCluster{&openCount})
			connection, start := &fakeConnection{behavior: behavior}, time.Now()
			connection.closed, connection.cancel = context.WithCancel(t.Context())
			service.ServeConnection(t.Context(), "fake", connection)
			if behavior == "no frame" && openCount.Load() != 20 {
				t.Errorf("%d open calls before the first frame, expected one every 500 ms for 10 s", openCount.Load())
			}
			if count := testutil.ToFloat64(service.metrics.connections.WithLabelValues("fake", expected.result)); count != 1 || time.Since(start).Round(time.Second) != expected.duration {
				t.Errorf("%s: %v results after %v, expected one of %+v", behavior, count, time.Since(start), expected)
			}
		})
	}
}

// busyCluster refuses open requests until freeAt, and passes each upload to onUpload.
type busyCluster struct {
	failingCluster
	freeAt   time.Time
	onUpload func()
}

func (c busyCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	if time.Now().Before(c.freeAt) {
		recorder := httptest.NewRecorder()
		api.WriteError(recorder, api.NewProblem(http.StatusConflict, api.ProblemStreamBusy, "the previous broadcast is active"))
		response := recorder.Result()
		response.Request = request
		return response, nil
	}
	if strings.Contains(request.URL.Path, "/segments/") {
		c.onUpload()
	}
	return c.failingCluster.RoundTrip(request)
}

func TestReconnectUploadsWithinOneSecondOfMediaAndThreeSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, start := &fakeConnection{behavior: "no save"}, time.Now()
		connection.closed, connection.cancel = context.WithCancel(t.Context())
		getUploadDelay := sync.OnceValue(func() time.Duration { return time.Since(start) })
		cluster := busyCluster{failingCluster{new(atomic.Int64)}, start.Add(api.HeartbeatInterval + api.HeartbeatTimeout), func() { getUploadDelay() }}
		newTestService(cluster).ServeConnection(t.Context(), "fake", connection)
		if delay := getUploadDelay(); delay < 3*time.Second || delay > 4*time.Second {
			t.Errorf("first upload after %v, expected 3 to 4 s", delay)
		}
	})
}

func TestHandshakesAreBoundedForEachAddressAndInAll(t *testing.T) {
	var limits admission
	refusedCount, canceledCount := 0, 0
	for index := range 17 * (maxHandshakesPerAddress + 1) {
		remote := &net.TCPAddr{IP: net.IPv4(192, 0, 2, byte(index/(maxHandshakesPerAddress+1)))}
		if _, err := limits.addHandshake(remote, func(error) { canceledCount++ }); err != nil {
			refusedCount++
		}
	}
	if refusedCount != 17 || canceledCount != maxHandshakesPerAddress {
		t.Errorf("%d refused and %d canceled, expected 17 and %d", refusedCount, canceledCount, maxHandshakesPerAddress)
	}
}

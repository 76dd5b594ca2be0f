package ingress

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/api"
)

func serveFakeConnection(t *testing.T, service *Service, behavior string) {
	connection := &fakeConnection{behavior: behavior}
	connection.closed, connection.cancel = context.WithCancel(t.Context())
	service.ServeConnection(t.Context(), "fake", connection)
}

func TestRejectedEncoderLeavesNoConnectionToTheCluster(t *testing.T) {
	closed := make(chan struct{}, 1)
	directory := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		api.WriteError(writer, api.NewProblem(http.StatusUnauthorized, api.ProblemUnauthorized, "wrong key"))
	}))
	directory.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			select {
			case closed <- struct{}{}:
			default:
			}
		}
	}
	directory.Start()
	defer directory.Close()
	service := newTestService(nil)
	service.options.DirectoryURLs = []string{directory.URL}
	serveFakeConnection(t, service, "no frame")
	select {
	case <-closed:
	case <-time.After(20 * time.Second):
		t.Error("the connection to the directory node is still open")
	}
}

// limitingCluster answers each upload with 429, and keeps the latest input warning.
type limitingCluster struct {
	failingCluster
	warning *atomic.Value
}

func (c limitingCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.Contains(request.URL.Path, "/segments/") {
		c.warning.Store(request.Header.Get(api.HeaderInputWarning))
		return c.failingCluster.RoundTrip(request)
	}
	recorder := httptest.NewRecorder()
	api.WriteError(recorder, api.NewProblem(http.StatusTooManyRequests, api.ProblemRateExceeded, "bitrate").WithRetryAfter(time.Second))
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func TestEncoderAboveTheBitrateLimitIsClosedWithThatCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := limitingCluster{failingCluster{new(atomic.Int64)}, new(atomic.Value)}
		service := newTestService(cluster)
		serveFakeConnection(t, service, "no save")
		warning, _ := cluster.warning.Load().(string)
		if count := testutil.ToFloat64(service.metrics.connections.WithLabelValues("fake", "rate-limit")); count != 1 ||
			!strings.Contains(warning, "closed+the+connection") || !strings.Contains(warning, "bitrate") {
			t.Errorf("%v results rate-limit and the warning %q, expected one, and a warning with the cause", count, warning)
		}
	})
}

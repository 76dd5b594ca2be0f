package delivery

import (
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// statusRecorder also records interim responses.
type statusRecorder struct {
	*httptest.ResponseRecorder
	interimStatuses []int
}

func (r *statusRecorder) WriteHeader(status int) {
	if status < http.StatusOK {
		r.interimStatuses = append(r.interimStatuses, status)
	} else {
		r.ResponseRecorder.WriteHeader(status)
	}
}

func TestLatePollGetsAnInterimResponseOnlyIfItAcceptsOne(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const viewerCount, batchSize = 20, 16
	keepRequest := func(*http.Request) {}
	for name, test := range map[string]struct {
		editRequest func(*http.Request)
		hasSegment  bool
		expected    map[string]int
	}{
		"segment":       {keepRequest, true, map[string]int{"[] 200": batchSize, "[102] 200": viewerCount - batchSize}},
		"no segment":    {keepRequest, false, map[string]int{"[] 204": batchSize, "[102] 204": viewerCount - batchSize}},
		"no preference": {func(request *http.Request) { clear(request.Header) }, true, map[string]int{"[] 200": viewerCount}},
		"hop by hop":    {func(request *http.Request) { request.Header = http.Header{"Keep-Alive": {api.AcceptProcessing}} }, false, map[string]int{"[] 204": batchSize, "[102] 204": viewerCount - batchSize}},
		"plain":         {func(request *http.Request) { request.TLS = nil }, false, map[string]int{"[] 204": viewerCount}},
		"HTTP/1.0":      {func(request *http.Request) { request.ProtoMinor = 0 }, false, map[string]int{"[] 204": viewerCount}},
		"proxy":         {func(request *http.Request) { request.Header.Set("X-Forwarded-For", "192.0.2.7") }, false, map[string]int{"[] 204": viewerCount}},
	} {
		synctest.Test(t, func(t *testing.T) {
			cpuQueue, responses, actual := cpu.NewQueue(), make(chan string, viewerCount), make(map[string]int)
			f := newFixtureWithCPUQueues(t, 1e9, viewerCount, map[cluster.NodeID]*cpu.Queue{"a": cpuQueue})
			for _, link := range f.joinViewers("a", viewerCount) {
				go func() {
					request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, link, nil), statusRecorder{ResponseRecorder: httptest.NewRecorder()}
					request.TLS, request.Header["Prefer"] = new(tls.ConnectionState), []string{"processing"}
					test.editRequest(request)
					f.servers["a"].mux.ServeHTTP(&recorder, request)
					responses <- fmt.Sprint(recorder.interimStatuses, recorder.Code)
				}()
			}
			if time.Sleep(segmentDuration); test.hasSegment {
				f.saveSegment(testStream, testBitrateBps)
			}
			time.Sleep(timeouts.HeaderDeadline - segmentDuration) // No processor is idle, so only one batch has woken.
			peertest.StartService(t, cpuQueue.Run)
			for range viewerCount {
				actual[<-responses]++
			}
			if !maps.Equal(actual, test.expected) {
				t.Errorf("%s: responses = %v, expected %v", name, actual, test.expected)
			}
		})
	}
}

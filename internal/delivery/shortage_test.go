package delivery

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/idle"
	"bitlark.example/bitlark/internal/peer/peertest"
	"bitlark.example/bitlark/internal/timeouts"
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
	for _, test := range []struct {
		preference string
		hasSegment bool
		expected   map[string]int
	}{
		{"processing", true, map[string]int{"[] 200": batchSize, "[102] 200": viewerCount - batchSize}},
		{"processing", false, map[string]int{"[] 204": batchSize, "[102] 204": viewerCount - batchSize}},
		{"", true, map[string]int{"[] 200": viewerCount}},
		{"", false, map[string]int{"[] 204": viewerCount}},
	} {
		synctest.Test(t, func(t *testing.T) {
			cpuQueue, responses, actual := idle.NewQueue(), make(chan string, viewerCount), make(map[string]int)
			f := newFixtureWithCPUQueues(t, 1e9, viewerCount, map[cluster.NodeID]*idle.Queue{"a": cpuQueue})
			for _, link := range f.joinViewers("a", viewerCount) {
				go func() {
					request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, link, nil), statusRecorder{ResponseRecorder: httptest.NewRecorder()}
					request.Header.Set("Prefer", test.preference)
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
				t.Errorf("%+v: responses = %v", test, actual)
			}
		})
	}
}

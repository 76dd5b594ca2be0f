package delivery

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestViewerWithOneRequestAtATimeIsNeverRefusedForCredit(t *testing.T) {
	for name, buildURL := range map[string]func(link string, index int) string{
		"repeats": func(link string, _ int) string { return link },
		"switches": func(link string, index int) string {
			return strings.Replace(link, testStream, []string{"first", "second"}[index%2], 1)
		},
		"switches and repeats": func(link string, index int) string {
			return strings.Replace(link, testStream, []string{"first", "second"}[index/3%2], 1)
		},
	} {
		for _, hasEnded := range []bool{false, true} {
			runScenario(t, func(t *testing.T, f *fixture) {
				link := f.joinViewers("a", 1)[0]
				for _, stream := range []string{testStream, "first", "second"} {
					f.saveSegment(stream, testBitrateBps)
				}
				if hasEnded {
					f.endBroadcast()
				}
				const requestCount, maxBurstCount = 40, 11
				startedAt := time.Now()
				for index := range requestCount {
					if elapsed := f.expectStatus(buildURL(link, index), http.StatusOK).elapsed; elapsed > timeouts.HoldTime {
						t.Fatalf("%s: request %d took %v, expected at most %v", name, index, elapsed, timeouts.HoldTime)
					}
				}
				if actual, expected := time.Since(startedAt), (requestCount-maxBurstCount)*segmentDuration; actual < expected {
					t.Errorf("%s: %d bodies took %v, expected at least %v", name, requestCount, actual, expected)
				}
			})
		}
	}
}

// addOpenRequests records count requests that never end on each slot of server a.
func (f *fixture) addOpenRequests(count int) {
	for _, shared := range f.servers["a"].slots.listSlots() {
		for range count {
			shared.applyUpdate(func(shared *slot) { shared.lease.BeginRequest(time.Now()) })
		}
	}
}

func TestRequestThatOvertakesACanceledOneIsNotRefusedForCredit(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.loseBodyWithoutCredit()
		f.addOpenRequests(1)
		f.expectSegment(link, 2, "")
	})
}

// silenceRecorder measures the longest time without a status line.
type silenceRecorder struct {
	*httptest.ResponseRecorder
	lastStatusAt time.Time
	maxSilence   time.Duration
	statusCount  int
}

func (r *silenceRecorder) WriteHeader(int) {
	r.lastStatusAt, r.maxSilence, r.statusCount = time.Now(), max(r.maxSilence, time.Since(r.lastStatusAt)), r.statusCount+1
}

func TestSaturatedServerRepeatsIts102WithinTheViewersTimeout(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, f.joinViewers("a", 1)[0], nil)
		request.TLS, request.Header["Keep-Alive"] = new(tls.ConnectionState), []string{api.AcceptProcessing}
		f.servers["a"].isSaturated.Store(true)
		time.AfterFunc(10*time.Second, func() { f.saveSegment(testStream, testBitrateBps) })
		recorder := &silenceRecorder{ResponseRecorder: httptest.NewRecorder(), lastStatusAt: time.Now()}
		if f.servers["a"].mux.ServeHTTP(recorder, request); recorder.statusCount < 3 || recorder.maxSilence > timeouts.HeaderDeadline {
			t.Errorf("%d status lines up to %v apart, expected at least 3 and at most %v", recorder.statusCount, recorder.maxSilence, timeouts.HeaderDeadline)
		}
	})
}

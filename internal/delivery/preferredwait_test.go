package delivery

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

func TestResumeWaitsForItsReplicaAsLongAsItPrefers(t *testing.T) {
	for prefer, expected := range map[string]time.Duration{"": 600 * time.Millisecond, "wait=1": time.Second, "wait=60": timeouts.HoldTime} {
		runScenario(t, func(t *testing.T, f *fixture) {
			server := f.servers["b"]
			server.isPartitioned.Store(true)
			f.saveSegment("late", testBitrateBps)
			link := replaceServer(f.expectStatus(replaceStream(formatJoinURL("a"), "late"), http.StatusOK).next, "b")
			location := f.streams["late"].location
			location.Owner, location.Backup = "lost-owner", "lost-backup"
			server.options.Hub.HoldReplica(location, nil, time.Minute)
			request, response, startedAt := httptest.NewRequestWithContext(t.Context(), http.MethodGet, link, nil), httptest.NewRecorder(), time.Now()
			request.Header.Set("Prefer", prefer)
			server.mux.ServeHTTP(response, request)
			if actual := time.Since(startedAt); response.Code != http.StatusServiceUnavailable || actual != expected {
				t.Errorf("response with Prefer %q = %d after %v, expected 503 after %v", prefer, response.Code, actual, expected)
			}
		})
	}
}

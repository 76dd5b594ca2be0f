package delivery

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestResumeWaitsForItsReplicaAsLongAsItPrefers(t *testing.T) {
	for prefer, expected := range map[string]time.Duration{"": 600 * time.Millisecond, "wait=1": time.Second, "wait=60": timeouts.HoldTime} {
		runScenario(t, func(t *testing.T, f *fixture) {
			request := f.newResumeRequestWithoutSources(t, "")
			response, startedAt := httptest.NewRecorder(), time.Now()
			request.Header.Set("Prefer", prefer)
			f.servers["b"].mux.ServeHTTP(response, request)
			if actual := time.Since(startedAt); response.Code != http.StatusServiceUnavailable || actual != expected {
				t.Errorf("response with Prefer %q = %d after %v, expected 503 after %v", prefer, response.Code, actual, expected)
			}
		})
	}
}

// A viewer whose server fails in its first body has a token but no after. A channel switch has spent no time on a timeout,
// and the retry of an exact join would start its query again.
func TestResumeInAFirstBodyWaitsNoLongerThanAnyOther(t *testing.T) {
	for _, testCase := range []struct {
		querySuffix string
		isSwitch    bool
		expected    time.Duration
	}{
		{"&max_stale=2.5", false, 600 * time.Millisecond},
		{"&max_stale=2.5", true, timeouts.HoldTime},
		{"", false, timeouts.HoldTime},
	} {
		runScenario(t, func(t *testing.T, f *fixture) {
			otherLink := f.joinViewers("a", 1)[0]
			request := f.newResumeRequestWithoutSources(t, testCase.querySuffix)
			query := request.URL.Query()
			query.Del(api.QueryAfter)
			if testCase.isSwitch {
				query.Set(api.QueryToken, httptest.NewRequestWithContext(t.Context(), http.MethodGet, otherLink, nil).FormValue(api.QueryToken))
			}
			request.URL.RawQuery = query.Encode()
			response, startedAt := httptest.NewRecorder(), time.Now()
			f.servers["b"].mux.ServeHTTP(response, request)
			if actual := time.Since(startedAt); response.Code != http.StatusServiceUnavailable || actual != testCase.expected {
				t.Errorf("%+v: response = %d after %v, expected 503", testCase, response.Code, actual)
			}
		})
	}
}

func TestResumeAfterAStaleStandbyIsRefusedWithinItsAllowance(t *testing.T) {
	for _, prefer := range []string{"", "wait=1"} {
		runScenario(t, func(t *testing.T, f *fixture) {
			link := replaceServer(f.joinViewers("a", 1)[0], "b")
			f.joinViewers("b", 1)
			f.joinViewers("c", 1)
			f.publishProofs()
			for _, server := range f.servers {
				server.isPartitioned.Store(true)
			}
			time.Sleep(timeouts.MaxProofAge)
			f.setRouteTarget("c")
			startedAt, redirect := time.Now(), f.expectStatus(link, http.StatusTemporaryRedirect)
			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, redirect.next, nil), httptest.NewRecorder()
			request.Header.Set("Prefer", prefer)
			f.servers["c"].mux.ServeHTTP(response, request)
			if actual := time.Since(startedAt); response.Code != http.StatusServiceUnavailable || actual >= timeouts.ResumeAllowance {
				t.Errorf("response with Prefer %q = %d after %v, expected 503 within %v", prefer, response.Code, actual, timeouts.ResumeAllowance)
			}
		})
	}
}

func TestStartingReplicaWaitsForTheWholeHoldOnlyAfterTheViewersOwnServer(t *testing.T) {
	for stale, expected := range map[string]time.Duration{"1": timeouts.HoldTime, api.StaleAtStandby: 600 * time.Millisecond} {
		runScenario(t, func(t *testing.T, f *fixture) {
			request := f.newResumeRequestWithoutSources(t, "&hops=1&stale="+stale)
			request.Header.Set("Prefer", "wait=1")
			response, startedAt := httptest.NewRecorder(), time.Now()
			f.servers["b"].mux.ServeHTTP(response, request)
			if actual := time.Since(startedAt); response.Code != http.StatusServiceUnavailable || actual != expected {
				t.Errorf("response with stale=%s = %d after %v, expected 503 after %v", stale, response.Code, actual, expected)
			}
		})
	}
}

// newResumeRequestWithoutSources returns a resume for server b, whose replica gets no proof.
func (f *fixture) newResumeRequestWithoutSources(t *testing.T, querySuffix string) *http.Request {
	server := f.servers["b"]
	server.isPartitioned.Store(true)
	f.saveSegment("late", testBitrateBps)
	link := replaceServer(f.expectStatus(replaceStream(formatJoinURL("a"), "late"), http.StatusOK).next, "b")
	location := f.streams["late"].location
	location.Owner, location.Backup = "lost-owner", "lost-backup"
	server.options.Hub.HoldReplica(location, nil, time.Minute)
	return httptest.NewRequestWithContext(t.Context(), http.MethodGet, link+querySuffix, nil)
}

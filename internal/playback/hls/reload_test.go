package hls

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/access/signature"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/delivery/raid"
	"bitlark.example/bitlark/internal/timeouts"
)

// The playlist ends with segment 3 and has a target duration of 8 s. Each event occurs after 5 s, in the third wait.
func TestBlockingReloadGetsItsSegmentOrAnError(t *testing.T) {
	const eventTime = 5 * time.Second
	saveSegment := func(f *fixture) { f.saveSegments(1, nil) }
	moveViewer := func(f *fixture) {
		f.changeState(func() { f.openErrors = []error{&delivery.Redirect{Target: f.members[1], Moved: true}} })
	}
	announceRaid := func(f *fixture) {
		f.changeState(func() { f.notice = raid.Notice{To: "other", SwitchAt: time.Now().Add(3 * time.Second)} })
	}
	for _, testCase := range []struct {
		query   string
		event   func(*fixture)
		status  int
		elapsed time.Duration
		suffix  string
	}{
		{"_HLS_msn=1", nil, http.StatusOK, 0, "3.ts\n"},
		{"_HLS_msn=4", saveSegment, http.StatusOK, eventTime, "4.ts\n"},
		{"_HLS_msn=4&_HLS_part=0", saveSegment, http.StatusOK, eventTime, "4.ts\n"},
		{"_HLS_msn=4", (*fixture).finalizeEnd, http.StatusOK, eventTime, "#EXT-X-ENDLIST\n"},
		{"_HLS_msn=4", moveViewer, http.StatusMovedPermanently, 3 * timeouts.HoldTime, ""},
		{"_HLS_msn=4", announceRaid, http.StatusTemporaryRedirect, 3 * timeouts.HoldTime, ""},
		{"_HLS_msn=5", saveSegment, http.StatusServiceUnavailable, 24 * time.Second, ""},
		{"_HLS_msn=6", nil, http.StatusBadRequest, 0, ""},
		{"_HLS_msn=-1", nil, http.StatusBadRequest, 0, ""},
		{"_HLS_part=0", nil, http.StatusBadRequest, 0, ""},
		{"poll_msn=4", nil, http.StatusOK, timeouts.HoldTime, "3.ts\n"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, startedAt := newFixture(t), time.Now()
			f.saveSegments(3, setDuration(8333*time.Millisecond))
			if testCase.event != nil {
				defer time.AfterFunc(eventTime, func() { testCase.event(f) }).Stop()
			}
			target := f.joinStream(t, "index.m3u8") + "?" + testCase.query
			response := f.sendGet(target)
			if elapsed := time.Since(startedAt); response.Code != testCase.status || elapsed != testCase.elapsed || !strings.HasSuffix(response.Body.String(), testCase.suffix) {
				t.Errorf("response = %d %q after %v, expected %+v", response.Code, response.Body, elapsed, testCase)
			}
			if f.finalizeEnd(); !f.fetchPlaylist(t, target).Endlist || time.Since(startedAt) != testCase.elapsed {
				t.Errorf("%s: an ended playlist was not sent at once", testCase.query)
			}
		})
	}
}

func TestHeldReloadIsRefusedOnceItsStreamIsPrivate(t *testing.T) {
	for _, query := range []string{"?_HLS_msn=4", ""} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.saveSegments(3, setDuration(8*time.Second))
			request, response := httptest.NewRequest(http.MethodGet, f.joinStream(t, "index.m3u8")+query, nil), httptest.NewRecorder()
			if query == "" { // Chromium's reload waits for a segment that its previous one has not listed.
				request.Header.Set("Range", "bytes=0-")
				f.mux.ServeHTTP(httptest.NewRecorder(), request)
			}
			policies, sentAt := new(accesstest.Policies), time.Now()
			f.service.options.CheckHeldRequest = (&access.Guard{Policies: policies}).CheckHeldRequest
			time.AfterFunc(time.Second, func() { policies.MergePolicy("show", access.Policy{Access: 1}) })
			defer time.AfterFunc(7*time.Second, func() { f.saveSegments(1, nil) }).Stop()
			if f.mux.ServeHTTP(response, request); response.Code != http.StatusForbidden {
				t.Errorf("response to the query %q = %d %q after %v, expected 403", query, response.Code, response.Body, time.Since(sentAt))
			}
		})
	}
}

func TestHeldReloadIsNotRedirectedWithAnExpiredSignature(t *testing.T) {
	for lifetime, expected := range map[time.Duration]int{2 * time.Second: http.StatusServiceUnavailable, time.Minute: http.StatusTemporaryRedirect} {
		synctest.Test(t, func(t *testing.T) {
			f, policies := newFixture(t), new(accesstest.Policies)
			f.saveSegments(3, setDuration(8*time.Second))
			target := f.joinStream(t, "index.m3u8") + "?_HLS_msn=4&signature=" +
				signature.CreateSignature([]byte(accesstest.PlaybackSecret), "show", time.Now().Add(lifetime))
			policies.MergePolicy("show", access.Policy{Access: 1})
			f.service.options.CheckHeldRequest = (&access.Guard{Policies: policies}).CheckHeldRequest
			time.AfterFunc(5*time.Second, func() {
				f.changeState(func() { f.openErrors = []error{&delivery.Redirect{Target: f.members[1], Token: f.SignToken()}} })
			})
			if response := f.sendGet(target); response.Code != expected {
				t.Errorf("with a signature for %v the response is %d %q, expected %d", lifetime, response.Code, response.Body, expected)
			}
		})
	}
}

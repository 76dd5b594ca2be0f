package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
)

func TestUnmatchedRequestsGetProblems(t *testing.T) {
	mux := newMux(access.Options{Viewers: new(access.Guard)}, prometheus.NewRegistry(), func() error { return nil })
	mux.Handle(api.RouteLive, access.ClassViewer, http.NotFoundHandler())
	mux.Handle(api.RouteLeave, access.ClassSlotOwner, http.NotFoundHandler())
	for _, expected := range []struct {
		path, allow string
		status      int
	}{
		{"/v1/streams/show/live", "GET, HEAD, DELETE", http.StatusMethodNotAllowed},
		{"/v1/streams/show/other", "", http.StatusNotFound},
	} {
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, httptest.NewRequest(http.MethodPost, expected.path, nil))
		header := response.Header()
		if response.Code != expected.status || header.Get("Allow") != expected.allow || header.Get("Content-Type") != "application/problem+json" {
			t.Errorf("POST %s = %d %v, expected a problem with status %d and Allow %q", expected.path, response.Code, header, expected.status, expected.allow)
		}
	}
}

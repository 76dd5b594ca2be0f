package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/peer/peertest"
)

func TestCallWithoutAVersionIsRefusedAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var guard PauseGuard
		checkStatus := func(method, version string, expected int) {
			t.Helper()
			request, recorder := httptest.NewRequest(method, "/v1/admin/streams/show", nil), httptest.NewRecorder()
			request.Header.Set(api.HeaderIfVersion, version)
			guard.WrapHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(recorder, request)
			if recorder.Code != expected {
				t.Errorf("%s with version %q = %d, expected %d", method, version, recorder.Code, expected)
			}
		}
		stop := peertest.StartService(t, guard.Run)
		time.Sleep(time.Minute)
		checkStatus(http.MethodDelete, "", http.StatusOK)
		stop()
		time.Sleep(commandTimeout)
		checkStatus(http.MethodDelete, "", http.StatusServiceUnavailable)
		checkStatus(http.MethodDelete, "1", http.StatusOK)
		checkStatus(http.MethodGet, "", http.StatusOK)
		time.Sleep(backlogTime)
		checkStatus(http.MethodDelete, "", http.StatusOK)
	})
}

package directory_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"

	"bitlark.example/bitlark/internal/placement/directory"
)

func TestSlowFetchesOfOneAddressDoNotBlockAnother(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const fetchURL = eastURL + "/v1/streams/chess/segments/4"
		fetchSegment := func(writer http.ResponseWriter, remoteAddress string) {
			request := httptest.NewRequest(http.MethodGet, fetchURL, nil)
			request.RemoteAddr = remoteAddress
			f.directories["east-directory-0"].mux.ServeHTTP(writer, request)
		}
		f.sendRequest(http.MethodGet, fetchURL, "", "", http.StatusOK)
		resumed := make(chan struct{})
		var fetches sync.WaitGroup
		defer fetches.Wait()
		defer close(resumed)
		for range directory.MaxForwardedRequests {
			fetches.Go(func() { fetchSegment(blockedWriter{httptest.NewRecorder(), resumed}, "198.51.100.1:1") })
			synctest.Wait()
		}
		for _, test := range []struct {
			remoteAddress  string
			expectedStatus int
		}{{"198.51.100.1:2", http.StatusServiceUnavailable}, {"198.51.100.2:1", http.StatusOK}} {
			response := httptest.NewRecorder()
			if fetchSegment(response, test.remoteAddress); response.Code != test.expectedStatus {
				t.Errorf("status for %s = %d, expected %d", test.remoteAddress, response.Code, test.expectedStatus)
			}
		}
	})
}

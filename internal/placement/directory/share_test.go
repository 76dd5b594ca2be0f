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

func TestServerSeesTheClientAddressOfAForwardedFetch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request, response := httptest.NewRequest(http.MethodGet, eastURL+"/v1/streams/chess/segments/4", nil), httptest.NewRecorder()
		request.RemoteAddr = "[2001:db8::1]:5"
		request.Header.Set("Bitlark-Client-Address", "198.51.100.9")
		f.directories["east-directory-0"].mux.ServeHTTP(response, request)
		if actual, expected := response.Header().Get("Test-Remote-Address"), "[2001:db8::1]:0"; actual != expected {
			t.Errorf("RemoteAddr at the server = %q, expected %q", actual, expected)
		}
	})
}

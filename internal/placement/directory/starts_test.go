package directory_test

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestServerThatRefusesAStartGetsNoFurtherOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		time.Sleep(3 * time.Second)
		upload := func(stream string, expectedStatus int) string {
			t.Helper()
			return f.sendRequest(http.MethodPut, eastURL+"/v1/streams/"+stream+"/broadcasts/a/segments/0", streamKey, "video", expectedStatus).Body.String()
		}
		for _, server := range f.servers {
			server.refusesUploads.Store(true)
		}
		for range 100 {
			checkMatch(t, upload("new", http.StatusServiceUnavailable), "(?s).*no-capacity.*")
		}
		for id, server := range f.servers {
			if server.refusesUploads.Store(false); server.refusedUploadCount.Load() > 1 {
				t.Errorf("%s has refused %d starts, expected at most 1", id, server.refusedUploadCount.Load())
			}
		}
		upload("chess", http.StatusOK)
		time.Sleep(time.Second)
		upload("new", http.StatusOK)
	})
}

func TestRefusedStartGoesToAServerWithCPUTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		time.Sleep(3 * time.Second)
		upload := func() (serverID string) {
			response := f.sendRequest(http.MethodPut, eastURL+"/v1/streams/new/broadcasts/a/segments/0", streamKey, "video", http.StatusOK)
			return strings.Fields(response.Body.String())[0]
		}
		preferredID := upload()
		for id, server := range f.servers {
			server.refusesUploads.Store(string(id) == preferredID)
		}
		if actual := upload(); actual == preferredID {
			t.Errorf("%s has answered the start, expected another server", actual)
		}
	})
}

package directory_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowFileIsAnnouncedToAServer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const path = "/ingest/chess/" + streamKey + "/index2.ts"
		isAnnounced := func() bool {
			synctest.Wait()
			for _, server := range f.servers {
				if _, isOpen := server.openPaths.Load(path + "/arriving"); isOpen {
					return true
				}
			}
			return false
		}
		f.lookUp(chessURL, http.StatusTemporaryRedirect)
		reader, writer := io.Pipe()
		go f.directories["east-directory-0"].mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, path, reader))
		if time.Sleep(time.Second); !isAnnounced() {
			t.Error("no server knows of the file after 1s")
		}
		writer.Close()
		if time.Sleep(time.Second); isAnnounced() {
			t.Error("the announcement has outlasted the file")
		}
	})
}

// A directory node that resumes from a pause has no recent report of any server either.
func TestFileWaitsForTheReportsOfServers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.lookUp(chessURL, http.StatusTemporaryRedirect)
		for _, server := range f.servers {
			time.AfterFunc(12*time.Second, server.pauseServer(t))
		}
		time.Sleep(10 * time.Second)
		checkMatch(t, f.sendRequest(http.MethodPut, eastURL+"/ingest/chess/"+streamKey+"/index0.ts", "", "video", http.StatusOK).Body.String(), ".* PUT .*/index0.ts video")
	})
}

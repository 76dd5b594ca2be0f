package directory_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

func TestSlowFileIsAnnouncedToAServer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const path = "/ingest/chess/" + streamKey + "/1/index2.ts"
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
		response := f.sendRequest(http.MethodPut, eastURL+"/ingest/chess/"+streamKey+"/index0.ts", "", "video", http.StatusOK)
		checkMatch(t, response.Body.String(), ".* PUT .*/index0.ts video")
		checkMatch(t, f.sendRequest(http.MethodPut, eastURL+"/ingest/chess/"+streamKey+"/7/index0.ts", "", "video", http.StatusOK).Body.String(), ".* PUT .*/7/index0.ts video")
	})
}

func TestFileGoesToAServerThatReachesEtcd(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		sendFile := func() cluster.NodeID {
			response := f.sendRequest(http.MethodPut, eastURL+"/ingest/new/"+streamKey+"/index0.ts", "", "video", http.StatusOK)
			return cluster.NodeID(checkMatch(t, response.Body.String(), `(east-server-\d) PUT .*`))
		}
		first := sendFile()
		members := slices.Concat(f.metadata.ListMembers(cluster.RoleServer, cluster.AllRegions), f.metadata.ListMembers(cluster.RoleDirectory, cluster.AllRegions))
		for index := range members {
			members[index].Live = members[index].ID != first
		}
		if f.metadata.changedRoster.Store(cluster.NewRoster(members)); sendFile() == first {
			t.Errorf("the file has reached %s, whose lease has expired", first)
		}
	})
}

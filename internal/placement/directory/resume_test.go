package directory_test

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// After a pause of the node, the report of the stream's server returns last, or never.
func TestResumedNodeSendsItsBacklogToOneServer(t *testing.T) {
	for _, hasFailed := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			sendFile := func() cluster.NodeID {
				response := f.sendRequest(http.MethodPut, eastURL+"/ingest/new/"+streamKey+"/index0.ts", "", "video", http.StatusOK)
				return cluster.NodeID(checkMatch(t, response.Body.String(), `(east-server-\d) PUT .*`))
			}
			f.lookUp(chessURL, http.StatusTemporaryRedirect)
			usual := sendFile()
			resume := f.servers[usual].pauseServer(t)
			time.Sleep(3 * time.Second)
			f.directories["east-directory-0"].SimulatePause(3 * time.Second)
			if !hasFailed {
				time.AfterFunc(500*time.Millisecond, resume)
			}
			sentAt := time.Now()
			if actual := sendFile(); (actual != usual) != hasFailed || time.Since(sentAt) > 2*time.Second {
				t.Errorf("the file has reached %s after %v; expected 2s or less, and another server than %s = %v", actual, time.Since(sentAt), usual, hasFailed)
			}
		})
	}
}

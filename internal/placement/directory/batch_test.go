package directory_test

import (
	"net/http"
	"sync"
	"testing"

	"bitlark.example/bitlark/internal/placement"
)

func TestConcurrentRoutesShareMessagesAndGetTheirOwnAnswers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const viewerCount = 2000
		f.lookUp(chessURL, http.StatusTemporaryRedirect)
		server, bytesBefore := f.servers["east-server-0"], f.receivedByteCount.Load()
		var viewers sync.WaitGroup
		for index := range uint64(viewerCount) {
			viewers.Go(func() {
				stream, expected := "chess", "east-server-1"
				if index%3 == 0 {
					stream, expected = "unknown", ""
				}
				target, _, err := server.RouteViewer(t.Context(), placement.RouteRequest{
					Stream: stream, Kind: placement.ViewerDisplaced, ViewerID: 1, ExcludedServer: server.id,
				})
				if err != nil || string(target.ID) != expected {
					t.Errorf("route for stream %q = %q, %v, expected %q", stream, target.ID, err, expected)
				}
			})
		}
		viewers.Wait()
		// One call for each viewer costs over 60 bytes of frames and headers.
		if actual := (f.receivedByteCount.Load() - bytesBefore) / viewerCount; actual > 30 {
			t.Errorf("servers received %d bytes for each route, expected at most 30", actual)
		}
	})
}

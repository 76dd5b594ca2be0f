package directory_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/token"
)

func TestAdmissionHoldReachesADirectoryNodeAcrossAPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const cutOffID cluster.NodeID = "east-directory-1"
		f.setFreeRate(0)
		f.unreachableServer.Store(cutOffID) // It hears the servers, which dial it, but no other directory node.
		f.lookUp(chessURL+"?token="+f.signer.SignToken(token.Claims{
			ViewerID: 1, Stream: "chess", Server: "lost-server", ExpiresAt: time.Now().Add(token.Lifetime),
		}), http.StatusServiceUnavailable)
		f.setFreeRate(capacityBps)
		f.lookUp(chessURL, http.StatusServiceUnavailable)

		response := httptest.NewRecorder()
		f.directories[cutOffID].mux.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/streams/chess/live", nil))
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if response.Code != http.StatusServiceUnavailable {
				t.Errorf("a join during the hold got status %d, expected 503", response.Code)
			}
		})
	})
}

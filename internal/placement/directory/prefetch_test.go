package directory_test

import (
	"net/http"
	"testing"
	"testing/synctest"

	"bitlark.example/bitlark/internal/placement"
)

func TestOnlyAPlayersLookupPrefetchesOlderSegments(t *testing.T) {
	enterPlayer := func(t *testing.T, f *fixture) {
		request := placement.RouteRequest{Stream: "chess", EntryServer: "east-server-0", IsPlayer: true}
		if _, _, err := f.servers[request.EntryServer].RouteViewer(t.Context(), request); err != nil {
			t.Fatal(err)
		}
	}
	for name, test := range map[string]struct {
		joinStream    func(*testing.T, *fixture)
		expectedCount int64
	}{
		"viewer at a directory node": {func(_ *testing.T, f *fixture) { f.lookUp(chessURL, http.StatusTemporaryRedirect) }, 0},
		"player at a directory node": {func(_ *testing.T, f *fixture) {
			f.lookUp(eastURL+"/hls/chess/index.m3u8", http.StatusTemporaryRedirect)
		}, 1},
		"player at a server": {enterPlayer, 1},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.lookUp(eastURL+"/v1/streams/unknown/live", http.StatusNotFound) // It waits for the servers' reports.
			test.joinStream(t, f)
			synctest.Wait()
			var count int64
			for _, server := range f.servers {
				count += server.prefetchCount.Load()
			}
			if count != test.expectedCount {
				t.Errorf("%s: %d prefetches, expected %d", name, count, test.expectedCount)
			}
		})
	}
}

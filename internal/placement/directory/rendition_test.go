package directory_test

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
)

func TestLookupStartsOnlyTheReplicaOfItsRendition(t *testing.T) {
	for path, expected := range map[string]string{
		"/v1/streams/ladder/live?rendition=low": "ladder/low", "/hls/ladder/s/token/1/east/low~media.m3u8": "ladder/low",
		"/v1/streams/ladder/live?rendition=high": "ladder", "/v1/streams/ladder/live?rendition=absent": "ladder", "/hls/ladder/index.m3u8": "ladder",
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.metadata.setStream("ladder", true)
			f.metadata.mutex.Lock()
			record := f.metadata.records["ladder"]
			record.Renditions, _ = segment.NewRenditions([]segment.Rendition{{Name: "high", BitrateBps: 1e6}, {Name: "low", BitrateBps: 1e5}})
			f.metadata.records["ladder"] = record
			f.metadata.mutex.Unlock()
			target := checkMatch(t, f.lookUp(eastURL+path, http.StatusTemporaryRedirect), `http://(east-server-\d)/.*`)
			synctest.Wait()
			var actual []string
			for _, replica := range f.servers[cluster.NodeID(target)].ListReplicas() {
				actual = append(actual, replica.Stream)
			}
			if !slices.Equal(actual, []string{expected}) {
				t.Errorf("replicas after %s = %v, expected only %s", path, actual, expected)
			}
		})
	}
}

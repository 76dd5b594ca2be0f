package directory_test

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/placement"
)

// An old copy of etcd has the live record of a stream whose takedown the servers write back.
func TestRecordFromBeforeATakedownRoutesNoViewer(t *testing.T) {
	for name, isRecordFirst := range map[string]bool{"record first": true, "takedown first": false} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				time.Sleep(time.Second)
				if isRecordFirst {
					f.metadata.setStream("outdated", true)
					f.lookUp(eastURL+"/v1/streams/outdated/live", http.StatusTemporaryRedirect)
				}
				// The epoch of each record is 3, so "chess" has started again since its takedown.
				f.metadata.setTakedowns(map[string]metadata.Takedown{"outdated": {Epoch: 4, LastNumber: 100}, "chess": {Epoch: 2}})
				f.metadata.setTakedowns(map[string]metadata.Takedown{"outdated": {Epoch: 2, LastNumber: 50}})
				f.metadata.setStream("outdated", true)
				f.lookUp(eastURL+"/v1/streams/outdated/live", http.StatusNotFound)
				f.lookUp(eastURL+"/v1/streams/outdated/live?after=100&token=any", http.StatusGone)
				f.lookUp(eastURL+"/v1/streams/chess/live", http.StatusTemporaryRedirect)
				server := f.servers["east-server-0"]
				if location, _, err := server.LocateStream(t.Context(), "outdated"); !errors.Is(err, cluster.ErrStreamUnknown) {
					t.Errorf("LocateStream = %+v, %v; expected ErrStreamUnknown", location, err)
				}
				if target, _, err := server.RouteViewer(t.Context(), placement.RouteRequest{Stream: "outdated"}); !errors.Is(err, placement.ErrStreamOffline) {
					t.Errorf("RouteViewer = %q, %v; expected ErrStreamOffline", target.ID, err)
				}
				if actual, expected := f.directories["east-directory-0"].ListLiveStreams(), []string{"chess"}; !slices.Equal(actual, expected) {
					t.Errorf("live streams = %q, expected %q", actual, expected)
				}
			})
		})
	}
}

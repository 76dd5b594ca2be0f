package directory_test

import (
	"errors"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

func TestAgentWithoutDirectoriesCallsNoStreamOfflineInAFence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, directory := range f.directories {
			directory.stop()
		}
		for stream, record := range map[string]metadata.StreamRecord{"absent": {}, "retired": {Revision: 1, Retired: true}, "ended": {Revision: 1}} {
			f.metadata.mutex.Lock()
			f.metadata.records[stream], f.metadata.err = record, metadata.ErrHistoryLost
			f.metadata.mutex.Unlock()
			if _, _, err := f.servers["east-server-0"].LocateStream(t.Context(), cluster.ReplicaKey(stream)); err == nil || errors.Is(err, cluster.ErrStreamUnknown) {
				t.Errorf("error for the %s stream = %v, expected an unknown outcome", stream, err)
			}
		}
	})
}

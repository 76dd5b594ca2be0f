package ingest

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/ingest/segmentlog/memfs"
)

// delaySyncs makes each sync of the server's disk take delay.
func (s *testServer) delaySyncs(delay time.Duration) {
	s.disk.SetFault(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			time.Sleep(delay)
		}
		return nil
	})
}

func TestBackupThatIsSlowerThanRealTimeIsReplaced(t *testing.T) {
	for delay, expectsReplacement := range map[time.Duration]bool{1500 * time.Millisecond: false, 2500 * time.Millisecond: true, 3900 * time.Millisecond: true} {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			c.servers[0].publishSegments(t, 0, 1)
			owner, backup := c.getHolders()
			backup.delaySyncs(delay)
			startedAt := time.Now()
			for index := 2; index < 60; index++ {
				encodedAt := startedAt.Add(time.Duration(index-2) * 2 * time.Second)
				time.Sleep(time.Until(encodedAt))
				owner.expectSaved(t, "a", index, http.StatusCreated, uint64(index+1))
				if backlog := time.Since(encodedAt); backlog > 10*time.Second {
					t.Fatalf("with syncs of %v, segment %d was saved %v after its encoding, expected at most 10 s", delay, index+1, backlog)
				}
			}
			if isReplaced := c.getBystander() == backup; isReplaced != expectsReplacement {
				t.Errorf("with syncs of %v, replacement of the backup = %t, expected %t", delay, isReplaced, expectsReplacement)
			}
		})
	}
}

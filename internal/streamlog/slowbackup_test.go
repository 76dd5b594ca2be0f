package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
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

func TestOwnerWhoseDiskIsSlowerThanRealTimeHandsItsStreamOver(t *testing.T) {
	// A save needs two syncs of the owner: one for the segment, and one for its commit marker.
	for delay, expectsHandover := range map[time.Duration]bool{800 * time.Millisecond: false, 1500 * time.Millisecond: true, 4800 * time.Millisecond: true} {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			c.servers[0].publishSegments(t, 0, 1)
			owner, backup := c.getHolders()
			owner.delaySyncs(delay)
			startedAt := time.Now()
			for index := 2; index < 60; index++ {
				encodedAt := startedAt.Add(time.Duration(index-2) * 2 * time.Second)
				time.Sleep(time.Until(encodedAt))
				for backup.serveRequest(newUpload("a", index, makeBody("a", index))).Code >= http.StatusMultipleChoices && time.Since(encodedAt) < time.Minute {
					time.Sleep(100 * time.Millisecond)
				}
				if backlog := time.Since(encodedAt); backlog >= 15*time.Second {
					t.Fatalf("with syncs of %v, segment %d was saved %v after its encoding, expected under a publisher's limit of 15 s", delay, index+1, backlog)
				}
			}
			if isHandedOver := c.getBystander() == owner; isHandedOver != expectsHandover {
				t.Errorf("with syncs of %v, handover = %t, expected %t", delay, isHandedOver, expectsHandover)
			}
		})
	}
}

func TestBurstOfShortSegmentsReplacesNoHolder(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 1)
		owner, backup := c.getHolders()
		owner.delaySyncs(20 * time.Millisecond)
		backup.delaySyncs(20 * time.Millisecond)
		epoch := c.metadata.getRecord(testStream).Epoch
		for index := 2; index < 500; index++ {
			request := newUpload("a", index, []byte{1})
			request.Header.Set(api.HeaderDuration, "0.001")
			if response := owner.serveRequest(request); response.Code != http.StatusCreated {
				t.Fatalf("upload %d = %d %s, expected 201", index, response.Code, response.Body)
			}
		}
		if actual := c.metadata.getRecord(testStream).Epoch; actual != epoch {
			t.Errorf("epoch = %d, expected %d", actual, epoch)
		}
	})
}

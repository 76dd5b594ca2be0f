package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

func TestHolderWhoseDiskFailsReadsIsReplaced(t *testing.T) {
	for _, isOwnerFaulty := range []bool{false, true} {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			c.servers[0].publishSegments(t, 0, 9)
			working, faulty := c.getHolders()
			if isOwnerFaulty {
				working, faulty = faulty, working
			}
			successor := c.getBystander()
			faulty.failOperations(memfs.OperationRead)
			time.Sleep(time.Minute)
			if c.getBystander() != faulty {
				t.Fatalf("record = %+v, expected a successor of %s", c.metadata.getRecord(testStream), faulty.options.Self.ID)
			}
			working.stop()
			time.Sleep(10 * time.Second)
			if owner, _ := c.getHolders(); owner != successor {
				t.Errorf("owner = %s, expected %s, whose disk works", owner.options.Self.ID, successor.options.Self.ID)
			}
			successor.expectWindow(t, 9)
		})
	}
}

func TestReadFaultsWithoutASuccessorStopNoBroadcastAndCauseNoFurtherEpoch(t *testing.T) {
	for serverCount := 2; serverCount <= 3; serverCount++ {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, serverCount)
			c.servers[0].publishSegments(t, 0, 4)
			owner, backup := c.getHolders()
			expected := c.metadata.getRecord(testStream).Epoch + uint64(serverCount-2)
			owner.failOperations(memfs.OperationRead)
			backup.failOperations(memfs.OperationRead)
			// A scrub that fails to read an entry during its save must seal the epoch, so no upload shares an instant with one.
			time.Sleep(333 * time.Millisecond)
			for index := 5; index < 50; index++ {
				time.Sleep(2 * time.Second)
				owner.expectSaved(t, "a", index, http.StatusCreated, uint64(index+1))
			}
			if actual := c.metadata.getRecord(testStream).Epoch; actual != expected {
				t.Errorf("with %d servers, epoch = %d, expected %d", serverCount, actual, expected)
			}
			time.Sleep(10 * time.Second)
			owner.expectSaved(t, "b", 0, http.StatusCreated, 51)
		})
	}
}

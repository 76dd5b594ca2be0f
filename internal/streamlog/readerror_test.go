package streamlog

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

// failOperations makes every call of the failed operations return EIO.
func (s *testServer) failOperations(failed ...memfs.Operation) {
	s.disk.SetFault(func(operation memfs.Operation, _ string) error {
		if slices.Contains(failed, operation) {
			return syscall.EIO
		}
		return nil
	})
}

func (s *testServer) expectStoredCount(t *testing.T, expected int) {
	t.Helper()
	if actual, summary := s.countSegments(), s.getSummary(); actual != expected || summary.UnrepairedCount > 0 {
		t.Fatalf("%s stores %d segments and has %d unrepaired, expected %d and 0", s.options.Self.ID, actual, summary.UnrepairedCount, expected)
	}
}

func TestReadErrorDuringARepairLosesNothing(t *testing.T) {
	for _, duration := range []time.Duration{3 * time.Second, 2 * time.Minute} {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			c.servers[0].publishSegments(t, 0, 39)
			owner, backup := c.getHolders()
			successor := c.getBystander()
			owner.failOperations(memfs.OperationRead)
			backup.stop()
			time.Sleep(duration)
			owner.failOperations()
			time.Sleep(10 * time.Second)
			owner.expectStoredCount(t, 40)
			successor.expectStoredCount(t, 40)
			owner.stop()
			successor.expectWindow(t, 39)
		})
	}
}

func TestReadErrorOfBothHoldersLosesNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 4)
		for _, holder := range c.servers {
			holder.failOperations(memfs.OperationRead)
		}
		for number := range uint64(5) {
			expectProblem(t, c.servers[0].fetchSegment(number+1), http.StatusServiceUnavailable, api.ProblemUnavailable)
		}
		for _, holder := range c.servers {
			holder.failOperations()
		}
		time.Sleep(10 * time.Second)
		for _, holder := range c.servers {
			holder.expectStoredCount(t, 5)
			holder.expectWindow(t, 4)
		}
	})
}

// findBitOfNewestBody returns an index for owner.disk.FlipBit. A commit marker follows each of the owner's segmentCount segments.
func findBitOfNewestBody(owner, backup *testServer, segmentCount int64) int64 {
	commitMarkerBytes := (owner.disk.GetUsedBytes() - backup.disk.GetUsedBytes()) / segmentCount
	return (owner.disk.GetUsedBytes()-commitMarkerBytes)*8 - 100
}

func TestTransientChecksumMismatchOfTheOnlyCopyLosesNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 4)
		owner, backup := c.getHolders()
		successor, bitIndex := c.getBystander(), findBitOfNewestBody(owner, backup, 5)
		owner.disk.FlipBit(bitIndex)
		backup.stop()
		time.Sleep(5 * time.Second)
		if owner.options.Log.GetDamageCount() == 0 {
			t.Fatal("the flipped bit damaged no record")
		}
		owner.disk.FlipBit(bitIndex)
		time.Sleep(10 * time.Second)
		owner.stop()
		successor.expectWindow(t, 4)
	})
}

func TestUnreadableSegmentIsReplaced(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 4)
		owner, backup := c.getHolders()
		time.Sleep(time.Minute) // Later writes go to another file.
		names, err := owner.disk.ListFiles("log")
		if err != nil {
			t.Fatal(err)
		}
		owner.disk.SetFault(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationRead && slices.Contains(names, filepath.Base(path)) {
				return syscall.EIO
			}
			return nil
		})
		owner.expectWindow(t, 4)
		time.Sleep(time.Second)
		backup.stop()
		owner.expectWindow(t, 4)
	})
}

func TestReadErrorDuringARestartOfBothHoldersLosesNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 4)
		c.servers[0].stop()
		c.servers[1].stop()
		restarted := c.startServer(0, c.servers[0].disk.SimulateRestart())
		restarted.failOperations(memfs.OperationRead)
		emptied := c.startServer(1, memfs.New())
		time.Sleep(8 * time.Second)
		restarted.failOperations()
		time.Sleep(10 * time.Second)
		restarted.stop()
		emptied.expectWindow(t, 4)
	})
}

func TestHolderThatCannotReadItsTailDoesNotBlockTheStream(t *testing.T) {
	for name, isOtherDiskLost := range map[string]bool{"restart": false, "jump": true} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 1, 2)
				c.servers[0].publishSegments(t, 0, 4)
				c.servers[0].stop()
				c.servers[1].stop()
				unreadable, otherDisk := c.startServer(0, c.servers[0].disk.SimulateRestart()), c.servers[1].disk.SimulateRestart()
				if unreadable.failOperations(memfs.OperationRead); isOtherDiskLost {
					otherDisk = memfs.New()
				}
				other := c.startServer(1, otherDisk)
				other.fetchSegment(1)
				time.Sleep(30 * time.Second)
				if response := other.serveRequest(newUpload("b", 0, makeBody("b", 0))); response.Code != http.StatusCreated {
					t.Fatalf("upload of a new broadcast = %d %s, expected 201", response.Code, response.Body)
				}
				unreadable.failOperations()
				time.Sleep(10 * time.Second)
				unreadable.stop()
				other.expectWindow(t, 4)
			})
		})
	}
}

func TestUnsyncedEntryIsWrittenAgainBeforeItCountsAsACopy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 0)
		owner, backup := c.getHolders()
		backup.failOperations(memfs.OperationSync, memfs.OperationTruncate)
		expectProblem(t, owner.serveRequest(newUpload("a", 1, makeBody("a", 1))), http.StatusServiceUnavailable, api.ProblemUnavailable)
		backup.stop()
		disk := backup.disk.SimulateRestart()
		disk.SetFault(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationWrite && strings.Contains(path, "0000000000000001-") {
				return syscall.ENOSPC // Only the write in place fails.
			}
			return nil
		})
		backup = c.startServer(backup.index, disk)
		owner.expectSaved(t, "a", 1, http.StatusOK, 2)
		backup.stop()
		owner.stop()
		c.startServer(owner.index, memfs.New())
		c.startServer(backup.index, disk.SimulatePowerLoss(nil)).expectWindow(t, 1)
	})
}

func TestChecksumMismatchOfTheOnlyTailProvesNoNumberUnused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 4)
		owner, backup := c.getHolders()
		owner.stop()
		backup.stop()
		restarted := c.startServer(backup.index, backup.disk.SimulateRestart())
		bitIndex := restarted.disk.GetUsedBytes()*8 - 100 // In the body of segment 5.
		restarted.disk.FlipBit(bitIndex)
		emptied := c.startServer(owner.index, memfs.New())
		time.Sleep(20 * time.Second)
		emptied.expectStoredCount(t, 4)
		expectProblem(t, emptied.fetchSegment(5), http.StatusServiceUnavailable, api.ProblemUnavailable)
		restarted.disk.FlipBit(bitIndex)
		emptied.expectSegment(t, 4)
		time.Sleep(10 * time.Second)
		restarted.stop()
		emptied.expectWindow(t, 4)
	})
}

func TestDamagedCopyThatNoClientReadsIsReplaced(t *testing.T) {
	for _, isOwnerDamaged := range []bool{false, true} {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			c.servers[0].publishSegments(t, 0, 4)
			lost, damaged := c.getHolders()
			if isOwnerDamaged {
				lost, damaged = damaged, lost
			}
			damaged.disk.FlipBit(100) // In the first record.
			time.Sleep(time.Minute)
			lost.stop()
			time.Sleep(10 * time.Second)
			damaged.expectWindow(t, 4)
			if actual := damaged.options.Log.GetDamageCount(); actual != 1 {
				t.Errorf("damage count = %d, expected 1", actual)
			}
		})
	}
}

// No server can replace the lost one, so no repair reads the window. The first pass of the scrub is 15 s away.
func TestLossOfAPartnerVerifiesTheOnlyCopyAtOnce(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 4)
		damaged, lost := c.getHolders()
		damaged.disk.FlipBit(100) // In the first record.
		lost.stop()
		time.Sleep(3 * time.Second)
		if actual := damaged.options.Log.GetDamageCount(); actual != 1 {
			t.Errorf("damage count = %d, expected 1", actual)
		}
		if status := damaged.fetchSegment(1).Code; status != http.StatusServiceUnavailable {
			t.Errorf("fetch of the damaged segment = %d, expected 503", status)
		}
		damaged.expectSegment(t, 1)
	})
}

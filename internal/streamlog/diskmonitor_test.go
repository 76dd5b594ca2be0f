package streamlog

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// breakWrites makes each write of the server's disk fail with cause, or stall if cause is nil, until repairDisk.
func (s *testServer) breakWrites(t *testing.T, cause error) (repairDisk func()) {
	var isRepaired atomic.Bool
	t.Cleanup(func() { time.Sleep(time.Second) }) // A stalled probe outlasts the Service, but must not outlast the bubble.
	s.disk.SetFault(func(operation memfs.Operation, _ string) error {
		for ; operation == memfs.OperationWrite && !isRepaired.Load() && t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			if cause != nil {
				return cause
			}
		}
		return nil
	})
	return func() { isRepaired.Store(true) }
}

func TestDiskFaultIsNamedUntilTheDiskWorksAgain(t *testing.T) {
	for fault, cause := range map[string]error{
		"is full": syscall.ENOSPC, "is read-only": syscall.EROFS, "fails writes (input/output error)": syscall.EIO, "is stalled": nil,
	} {
		for _, savedCount := range []int{0, 3} {
			for workingIndex := range 3 {
				t.Run(fmt.Sprintf("%s after %d segments except on server %d", fault, savedCount, workingIndex), func(t *testing.T) {
					runInBubble(t, func(t *testing.T) { expectNamedDiskFault(t, fault, cause, savedCount, workingIndex) })
				})
			}
		}
	}
}

func expectNamedDiskFault(t *testing.T, fault string, cause error, savedCount, workingIndex int) {
	c := startCluster(t, 1, 3)
	c.servers[0].publishSegments(t, 0, savedCount-1)
	expectedFaults, repairs := make([]string, len(c.servers)), []func(){}
	for index, server := range c.servers {
		if peertest.StartService(t, server.MonitorDisk); index != workingIndex {
			expectedFaults[index], repairs = fault, append(repairs, server.breakWrites(t, cause))
		}
	}
	expectFaults := func() {
		t.Helper()
		for index, server := range c.servers {
			if actual := server.GetDiskFault(); actual != expectedFaults[index] {
				t.Errorf("fault of server %d = %q, expected %q", index, actual, expectedFaults[index])
			}
		}
	}
	time.Sleep(diskProbeInterval + ownership.ReadStallTimeout)
	expectFaults()
	for range 3 {
		for _, entry := range c.servers {
			response := entry.serveRequest(newUpload("a", savedCount, makeBody("a", savedCount)))
			body := response.Body.String()
			isNamed := func(index int) bool {
				return strings.Contains(body, fmt.Sprintf("the disk of server server-%d %s", index%3, fault))
			}
			if response.Code != http.StatusServiceUnavailable || isNamed(workingIndex) || !isNamed(workingIndex+1) && !isNamed(workingIndex+2) {
				t.Errorf("upload at server %d = %d %s, expected 503 that names only faulty disks", entry.index, response.Code, body)
			}
		}
	}
	expectFaults()
	for _, repairDisk := range repairs {
		repairDisk()
	}
	if time.Sleep(2 * faultProbeInterval); strings.HasPrefix(fault, "fails") {
		time.Sleep(time.Minute) // The backoff of a failing disk.
	}
	clear(expectedFaults)
	expectFaults()
	if response := c.servers[0].serveRequest(newUpload("a", savedCount, makeBody("a", savedCount))); response.Code > http.StatusCreated {
		t.Fatalf("upload after the repair of the disks = %d %s, expected 200 or 201", response.Code, response.Body)
	}
	c.servers[0].expectWindow(t, savedCount)
}

func TestReadFaultIsNamedUntilReadsSucceed(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 2)
		owner, backup := c.getHolders()
		owner.disk.SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				return syscall.EIO
			}
			return nil
		})
		owner.expectWindow(t, 2) // The backup supplies the segments.
		for second := range 120 {
			if actual, expected := owner.GetDiskFault(), "fails reads (input/output error)"; actual != expected || backup.GetDiskFault() != "" {
				t.Fatalf("faults after %d s = %q and %q, expected only %q at the owner", second, actual, backup.GetDiskFault(), expected)
			}
			time.Sleep(time.Second)
		}
		owner.failOperations()
		time.Sleep(31 * time.Second)
		if actual := owner.GetDiskFault(); actual != "" {
			t.Errorf("fault of a working disk = %q, expected none", actual)
		}
	})
}

func TestDrainHandsNoStreamToAServerWhoseProbeFails(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, syscall.EIO, nil} {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			c.servers[0].publishSegments(t, 0, 2)
			owner, backup := c.getHolders()
			faulty := c.servers[3-owner.index-backup.index]
			peertest.StartService(t, faulty.MonitorDisk)
			faulty.breakWrites(t, cause)
			time.Sleep(diskProbeInterval + ownership.ReadStallTimeout)
			owner.StartDrain()
			for index := 3; index < 20; index++ {
				time.Sleep(time.Second)
				backup.publishSegments(t, index, index)
			}
			if actualOwner, actualBackup := c.getHolders(); actualOwner != owner || actualBackup != backup {
				t.Errorf("holders after %v = servers %d and %d, expected the unchanged %d and %d", cause, actualOwner.index, actualBackup.index, owner.index, backup.index)
			}
		})
	}
}

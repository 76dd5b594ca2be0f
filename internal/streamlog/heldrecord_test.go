package streamlog

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

func TestNothingIsSavedWhileTheRecordCannotBeStored(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		var isWritable atomic.Bool
		c.servers[1].options.SaveRecord = func(string, uint64) error {
			if isWritable.Load() {
				return nil
			}
			return errors.New("no space left on device")
		}
		c.servers[0].expectRejected(t, 0, http.StatusServiceUnavailable, api.ProblemUnavailable)
		isWritable.Store(true)
		time.Sleep(time.Minute)
		c.servers[0].expectSaved(t, "a", 0, http.StatusOK, 1)
	})
}

// recordDisk implements Options.SaveRecord for one stream.
type recordDisk struct {
	epoch atomic.Uint64
	// failWrite, unless nil, replaces each write.
	failWrite atomic.Pointer[func() error]
}

func (d *recordDisk) saveRecord(_ string, epoch uint64) error {
	if epoch <= d.epoch.Load() {
		return nil
	}
	if failWrite := d.failWrite.Load(); failWrite != nil {
		return (*failWrite)()
	}
	d.epoch.Store(epoch)
	return nil
}

// A restore knows only the ends that are in its backup or on a server's disk.
func TestEndOfABroadcastIsOnADiskBeforeAClientLearnsOfIt(t *testing.T) {
	deleteBroadcast := func(t *testing.T, server *testServer) { server.endBroadcast(t, "a") }
	failAtOnce := func() error { return errors.New("no space left on device") }
	failAfterStall := func() error {
		time.Sleep(30 * time.Second)
		return errors.New("timeout")
	}
	for name, test := range map[string]struct {
		endBroadcast func(*testing.T, *testServer)
		failWrite    func() error
		// failingHolderIndex is 0 for the owner and 1 for the backup.
		failingHolderIndex int
	}{
		"delete":                 {deleteBroadcast, nil, 0},
		"delete, full owner":     {deleteBroadcast, failAtOnce, 0},
		"delete, full backup":    {deleteBroadcast, failAtOnce, 1},
		"delete, stalled owner":  {deleteBroadcast, failAfterStall, 0},
		"delete, stalled backup": {deleteBroadcast, failAfterStall, 1},
		"timeout": {func(t *testing.T, server *testServer) {
			time.Sleep(91 * time.Second)
			server.expectRejected(t, 1, http.StatusConflict, api.ProblemBroadcastEnded)
		}, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Minute) }) // Outlasts the stalled writes.
				c, disks := startCluster(t, 1, 3), make([]recordDisk, 3)
				for index, server := range c.servers {
					server.options.SaveRecord = disks[index].saveRecord
				}
				c.servers[0].publishSegments(t, 0, 0)
				if test.failWrite != nil {
					owner, backup := c.getHolders()
					disks[[]*testServer{owner, backup}[test.failingHolderIndex].index].failWrite.Store(&test.failWrite)
				}
				test.endBroadcast(t, c.getBystander())
				owner, backup := c.getHolders()
				for _, server := range []*testServer{owner, backup} {
					if actual, record := disks[server.index].epoch.Load(), c.metadata.getRecord(testStream); record.Live || actual != record.Epoch {
						t.Errorf("epoch on the disk of %s = %d, expected that of the ended record %+v", server.options.Self.ID, actual, record)
					}
				}
			})
		})
	}
}

// The record names the restarted process, which has no role until the next epoch. saveReportedEnd accepts its answer.
func TestRestartedBackupStoresTheEndBeforeItConfirmsIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 0)
		c.servers[0].endBroadcast(t, "a")
		_, backup := c.getHolders()
		for _, server := range c.servers {
			server.stop()
		}
		var disk recordDisk
		c.changeOptions = func(options *Options) { options.SaveRecord = disk.saveRecord }
		backup = c.startServer(backup.index, backup.disk.SimulateRestart())
		time.Sleep(time.Second)
		response, err := localHolder{backup.Service}.DescribeStream(t.Context(), &logpb.DescribeRequest{Stream: testStream, SaveRecord: true})
		record := c.metadata.getRecord(testStream)
		if err != nil || record.Live || response.IsHolder || response.Route.GetEpoch() != record.Epoch {
			t.Fatalf("response = %v, %v, expected no role and the route of the ended record %+v", response, err, record)
		}
		if actual := disk.epoch.Load(); actual != record.Epoch {
			t.Errorf("epoch on the disk = %d, expected %d", actual, record.Epoch)
		}
	})
}

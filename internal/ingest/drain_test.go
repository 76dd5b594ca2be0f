package ingest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/ingest/segmentlog/memfs"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/peer/peertest"
	"bitlark.example/bitlark/internal/timing"
)

func (s *testServer) drainWithin(t *testing.T, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return s.DrainStreams(ctx)
}

func TestDrainOfAWitnessCopiesItsUnresolvedRange(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 4)
		_, backup, server := c.stopHoldersUntilJump()
		// The holders have no connection to the witness yet, so the drain precedes its report.
		witness := c.startServer(backup.index, backup.disk.SimulateRestart())
		if err := witness.drainWithin(t, 30*time.Second); err != nil {
			t.Fatal(err)
		}
		witness.stop()
		server.expectWindow(t, 4)
	})
}

func (s *testServer) storesFirstSegment() bool {
	return s.lookUpSegment(&ingestpb.ReadRequest{Stream: testStream, Number: 1}).Segment != nil
}

// restoreWithoutRecord lets a stream continue after a restore without its holders, and returns the former
// owner, which has come back with the only copy of segment 1.
func (c *testCluster) restoreWithoutRecord(t *testing.T) *testServer {
	const numberFloor = 1 << 20
	c.servers[0].publishSegments(t, 0, 4)
	owner, _, server := c.stopHoldersAtOnce()
	restored := metadata.StreamRecord{
		Stream: testStream, Revision: c.metadata.getRecord(testStream).Revision, Retired: true,
		Epoch: numberFloor, Ceiling: numberFloor, ExpiredThrough: numberFloor, FirstNumber: numberFloor + 1,
	}
	if _, swapped, err := c.metadata.SwapStream(t.Context(), restored); !swapped {
		t.Fatalf("the restored record was not stored: %v", err)
	}
	server.expectSaved(t, "b", 0, http.StatusCreated, numberFloor+1)
	c.metadata.numberFloor.Store(numberFloor)
	returned := c.startServer(owner.index, owner.disk.SimulateRestart())
	time.Sleep(5 * time.Second)
	if !returned.storesFirstSegment() {
		t.Fatal("the former holder does not serve segment 1")
	}
	return returned
}

func TestSegmentThatTheRestoredRecordLacksIsRepaired(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.restoreWithoutRecord(t)
		time.Sleep(time.Minute)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if actual := len(slices.DeleteFunc(slices.Clone(c.servers), func(s *testServer) bool { return !s.storesFirstSegment() })); actual < 2 {
				t.Errorf("%d running servers store segment 1 after 60 s, expected 2", actual)
			}
		})
	})
}

func TestDrainWaitsForSegmentsThatTheRestoredRecordLacks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		returned := startCluster(t, 2, 2).restoreWithoutRecord(t)
		if err := returned.drainWithin(t, 4*time.Minute); err == nil {
			t.Fatal("the drain ended while no other server had segment 1, expected it to wait")
		}
		if err := returned.drainWithin(t, ownership.Retention); err != nil {
			t.Fatalf("the drain outlasted the retention: %v", err)
		}
	})
}

func TestSegmentThatNoServerHasBlocksNoDrainAndReservesNoBandwidth(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 4)
		owner, backup, _ := c.stopHoldersAtOnce()
		for _, holder := range []*testServer{owner, backup} {
			disk := holder.disk.SimulateRestart()
			disk.FlipBit(0) // The header of segment 1.
			c.startServer(holder.index, disk)
		}
		time.Sleep(10 * time.Second)
		owner, _ = c.getHolders()
		if actual, expected := owner.GetRepairBps(), int64(4*8*len(makeBody("a", 0))/48); actual != expected {
			t.Errorf("GetRepairBps() = %d, expected %d for the 4 segments that exist", actual, expected)
		}
		if err := owner.drainWithin(t, 30*time.Second); err != nil {
			t.Fatal(err)
		}
		owner.stop()
		c.startServer(owner.index, memfs.New()).expectSegment(t, 1)
	})
}

// delayedConn delays each write, like one direction of a long path.
type delayedConn struct{ net.Conn }

func (c delayedConn) Write(data []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return c.Conn.Write(data)
}

func TestDrainEndsWhileOneOfManyStreamsStartsEpochs(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const streamCount = 100
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Outlasts the sleeps of the connections.
		c := startCluster(t, 1, 4)
		c.fabric.WrapConn = func(_, _ cluster.NodeID, connection net.Conn) net.Conn { return delayedConn{connection} }
		drained := c.servers[0]
		startBroadcast := func(stream, broadcastID string) int {
			request := newUpload(broadcastID, 0, makeBody(broadcastID, 0))
			request.URL.Path = strings.Replace(request.URL.Path, testStream, stream, 1)
			return drained.serveRequest(request).Code
		}
		for index := range streamCount {
			if status := startBroadcast(fmt.Sprint("stream-", index), "a"); status != http.StatusCreated {
				t.Fatalf("first upload of stream %d = %d, expected 201", index, status)
			}
		}
		var restartCount atomic.Int64
		peertest.StartService(t, func(ctx context.Context) error {
			for timing.SleepFor(ctx, 6*time.Second) {
				if startBroadcast("stream-99", fmt.Sprint("restart-", restartCount.Load())) == http.StatusCreated {
					restartCount.Add(1)
				}
			}
			return nil
		})
		time.Sleep(15 * time.Second)
		if err := drained.drainWithin(t, 30*time.Second); err != nil || restartCount.Load() == 0 {
			t.Fatalf("DrainStreams() = %v after %d restarts of one broadcast, expected nil and some restarts", err, restartCount.Load())
		}
	})
}

func TestDrainWaitsForAnEpochThatTheServerHasAgreedToHold(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		prepare := &ingestpb.Message{Stream: testStream, Kind: &ingestpb.Message_Prepare{Prepare: &ingestpb.Prepare{}}}
		c.servers[0].useNode(func(node *ownership.Node, now time.Time) {
			node.HandleMessage(now, c.servers[1].options.Self.ID, prepare, nil)
		})
		if err := c.servers[0].drainWithin(t, 8*time.Second); err == nil {
			t.Fatal("the drain ended while a swap could still make the server a holder, expected it to wait")
		}
		if err := c.servers[0].drainWithin(t, 5*time.Second); err != nil {
			t.Fatal(err)
		}
	})
}

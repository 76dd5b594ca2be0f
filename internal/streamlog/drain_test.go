package streamlog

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
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func (s *testServer) drainWithin(t *testing.T, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return s.DrainStreams(ctx)
}

func TestDrainOfAFormerHolderCopiesItsUnresolvedRange(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 4)
		_, backup, server := c.stopHoldersUntilForcedFailover()
		// The holders have no connection to the unreported holder yet, so the drain precedes its report.
		formerHolder := c.startServer(backup.index, backup.disk.SimulateRestart())
		if err := formerHolder.drainWithin(t, 30*time.Second); err != nil {
			t.Fatal(err)
		}
		formerHolder.stop()
		server.expectWindow(t, 4)
	})
}

func (s *testServer) storesFirstSegment() bool {
	return s.lookUpSegment(&logpb.ReadRequest{Stream: testStream, Number: 1}).Segment != nil
}

// restoreWithoutRecord lets a stream continue after a restore without its holders, and returns the former
// owner, which has come back with the only copy of segment 1.
func (c *testCluster) restoreWithoutRecord(t *testing.T) *testServer {
	const minNumber = 1 << 20
	c.servers[0].publishSegments(t, 0, 4)
	owner, _, server := c.stopHoldersAtOnce()
	restored := metadata.StreamRecord{
		Stream: testStream, Revision: c.metadata.getRecord(testStream).Revision, Retired: true,
		Epoch: minNumber, ReservedLimit: minNumber, ExpiredThrough: minNumber, FirstNumber: minNumber + 1,
	}
	if _, swapped, err := c.metadata.SwapStream(t.Context(), restored, metadata.SwapOptions{}); !swapped {
		t.Fatalf("the restored record was not stored: %v", err)
	}
	server.expectSaved(t, "b", 0, http.StatusCreated, minNumber+1)
	c.metadata.minNumber.Store(minNumber)
	returned := c.startServer(owner.index, owner.disk.SimulateRestart())
	time.Sleep(5 * time.Second)
	if !returned.storesFirstSegment() {
		t.Fatal("the former holder does not serve segment 1")
	}
	return returned
}

// listServersWithFirstSegment returns the running servers that serve segment 1.
func (c *testCluster) listServersWithFirstSegment() []*testServer {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *testServer) bool { return !s.storesFirstSegment() })
}

func TestSegmentThatTheRestoredRecordLacksIsRepaired(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 4)
		c.restoreWithoutRecord(t)
		for lossCount := range 5 {
			time.Sleep(30 * time.Second)
			storing := c.listServersWithFirstSegment()
			if len(storing) < 2 || len(storing) > 3 {
				t.Fatalf("%d running servers store segment 1 after %d lost disks, expected 2 or 3", len(storing), lossCount)
			}
			lost := storing[lossCount%len(storing)]
			lost.stop()
			c.startServer(lost.index, memfs.New()).expectWindow(t, 4)
		}
		if time.Sleep(ownership.Retention + time.Second); len(c.listServersWithFirstSegment()) > 0 {
			t.Error("a server stores segment 1 one retention after the last start, expected it to expire")
		}
		for _, server := range c.servers {
			if server.lifetime.Err() == nil && slices.ContainsFunc(server.options.Log.ListEntries(), func(entry segmentlog.Entry) bool { return entry.Number == 1 }) {
				t.Errorf("the log of %s has the expired segment 1", server.options.Self.ID)
			}
		}
	})
}

func TestDamagedSegmentThatTheRestoredRecordLacksIsRepaired(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		returned := c.restoreWithoutRecord(t)
		damaged := slices.DeleteFunc(c.listServersWithFirstSegment(), func(s *testServer) bool { return s == returned })[0]
		damaged.runWithNodeLock(func(node *ownership.Node, now time.Time) {
			node.HandleDamage(now, segmentlog.Key{Stream: testStream, Epoch: 1, Number: 1})
		})
		for _, expected := range []int{4, 5} {
			if response, _ := (localHolder{damaged.Service}).RetainSegment(t.Context(), &logpb.RetainRequest{Stream: testStream}); len(response.Numbers) != expected {
				t.Fatalf("intact numbers = %v, expected %d", response.Numbers, expected)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

func TestDrainWaitsForSegmentsThatTheRestoredRecordLacks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		returned := c.restoreWithoutRecord(t)
		other := slices.DeleteFunc(c.listServersWithFirstSegment(), func(s *testServer) bool { return s == returned })[0]
		other.stop()
		if err := returned.drainWithin(t, 4*time.Minute); err == nil {
			t.Fatal("the drain ended while one other server had segment 1, expected it to wait")
		}
		c.startServer(other.index, memfs.New())
		if err := returned.drainWithin(t, 10*time.Second); err != nil || len(c.listServersWithFirstSegment()) != 3 {
			t.Fatalf("DrainStreams() = %v with segment 1 on %d servers, expected nil and two other servers", err, len(c.listServersWithFirstSegment()))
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
		prepare := &logpb.Message{Stream: testStream, Kind: &logpb.Message_Prepare{Prepare: &logpb.Prepare{}}}
		c.servers[0].runWithNodeLock(func(node *ownership.Node, now time.Time) {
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

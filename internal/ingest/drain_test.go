package ingest

import (
	"context"
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/ingest/segmentlog/memfs"
	"bitlark.example/bitlark/internal/metadata"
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

func TestDrainWaitsForSegmentsThatTheRestoredRecordLacks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const numberFloor = 1 << 20
		c := startCluster(t, 2, 2)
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
		if returned.lookUpSegment(&ingestpb.ReadRequest{Stream: testStream, Number: 1}).Segment == nil {
			t.Fatal("the former holder does not serve segment 1")
		}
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

package streamlog

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest"
)

func TestSavesOfOnePairExceedTheRateOfOneConnection(t *testing.T) {
	expectTimelySavesOnLimitedConnections(t, 0)
}

func TestForwardedUploadsOfOnePairExceedTheRateOfOneConnection(t *testing.T) {
	expectTimelySavesOnLimitedConnections(t, 1)
}

// expectTimelySavesOnLimitedConnections uploads at the server with entryIndex, while server 0 owns all streams.
// Each connection has a maximum rate, as with a full TCP window on a long path. The streams need 1.6 times that rate.
func expectTimelySavesOnLimitedConnections(t *testing.T, entryIndex int) {
	const (
		streamCount, segmentCount = 32, 15
		segmentDuration           = 8 * time.Second
		transferTime              = 400 * time.Millisecond
	)
	runInBubble(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Outlasts the sleeps of the connections.
		c, timePerByte := startCluster(t, 2, 1), new(atomic.Int64)
		c.fabric.WrapConn = func(_, _ cluster.NodeID, connection net.Conn) net.Conn { return slowPathConn{connection, timePerByte} }
		c.publishRound(0, windowShape{streamCount, 1, testMaxSegmentBytes, segmentDuration}, 0)
		timePerByte.Store(int64(transferTime / testMaxSegmentBytes))
		startedAt := time.Now()
		var publishers sync.WaitGroup
		for streamIndex := range streamCount {
			publishers.Go(func() {
				for index := 1; index <= segmentCount; index++ {
					dueAt := startedAt.Add(time.Duration(index*streamCount+streamIndex) * segmentDuration / streamCount)
					time.Sleep(time.Until(dueAt))
					upload := ingest.Upload{
						Stream: fmt.Sprint("stream-0-", streamIndex), Key: testKey, BroadcastID: "a", Index: uint64(index),
						Duration: segmentDuration, Body: make([]byte, testMaxSegmentBytes),
					}
					_, err := c.servers[entryIndex].UploadSegment(t.Context(), upload)
					if delay := time.Since(dueAt); err != nil || delay >= 2*time.Second {
						t.Errorf("upload %d of %s returned %v after %v, expected nil within 2s", index, upload.Stream, err, delay)
						return
					}
				}
			})
		}
		publishers.Wait()
	})
}

func TestAcknowledgementDoesNotWaitBehindTheBodiesOfTheBackup(t *testing.T) {
	const streamCount, transferTime = 16, time.Second
	runInBubble(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Outlasts the sleeps of the connections.
		c, timePerByte := startCluster(t, 2, 1), new(atomic.Int64)
		c.fabric.WrapConn = func(_, _ cluster.NodeID, connection net.Conn) net.Conn { return slowPathConn{connection, timePerByte} }
		uploadSegment := func(ownerIndex, streamIndex int, index uint64, byteCount int) {
			_, err := c.servers[ownerIndex].UploadSegment(t.Context(), ingest.Upload{
				Stream: fmt.Sprint("stream-", ownerIndex, "-", streamIndex), Key: testKey, BroadcastID: "a", Index: index,
				Duration: 8 * time.Second, Body: make([]byte, byteCount),
			})
			if err != nil {
				t.Errorf("upload %d of stream %d of server %d = %v, expected nil", index, streamIndex, ownerIndex, err)
			}
		}
		for streamIndex := range streamCount {
			uploadSegment(0, streamIndex, 0, 1)
			uploadSegment(1, streamIndex, 0, 1)
		}
		time.Sleep(8 * time.Second)
		timePerByte.Store(int64(transferTime / testMaxSegmentBytes))
		var publishers sync.WaitGroup
		defer publishers.Wait()
		for streamIndex := range streamCount / 2 {
			publishers.Go(func() { uploadSegment(1, streamIndex, 1, testMaxSegmentBytes) })
		}
		time.Sleep(transferTime / 10)
		startedAt := time.Now()
		for streamIndex := range streamCount {
			uploadSegment(0, streamIndex, 1, 1)
		}
		if delay := time.Since(startedAt); delay >= transferTime/2 {
			t.Errorf("%d small uploads took %v, expected less than %v", streamCount, delay, transferTime/2)
		}
	})
}

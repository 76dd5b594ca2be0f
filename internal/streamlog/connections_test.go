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

package streamlog

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest"
)

// The busiest receiver's incoming link determines the duration of the repairs.
func TestRepairsAfterACrashSpreadOverTheSurvivors(t *testing.T) {
	const streamCount = 20
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 2)
		c.publishWindows(windowShape{streamCount, 1, 1, 2 * time.Second})
		survivors := c.servers[1:]
		receivedCounts := make([]int, len(survivors))
		for index, survivor := range survivors {
			receivedCounts[index] = -survivor.getSummary().EntryCount
		}
		c.servers[0].stop()
		time.Sleep(20 * time.Second)
		totalCount := 0
		for index, survivor := range survivors {
			receivedCounts[index] += survivor.getSummary().EntryCount
			totalCount += receivedCounts[index]
		}
		if totalCount != streamCount {
			t.Fatalf("the survivors have received %v windows, expected a sum of %d", receivedCounts, streamCount)
		}
		if expected := streamCount/len(survivors) + 1; slices.Max(receivedCounts) > expected {
			t.Errorf("the survivors have received %v windows, expected at most %d each", receivedCounts, expected)
		}
	})
}

func TestRollingRestartLeavesNoServerAboveTwiceTheMeanStreamCount(t *testing.T) {
	const streamCount = 240
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 6)
		for index := range streamCount {
			upload := ingest.Upload{Stream: fmt.Sprint("stream-", index), Key: testKey, BroadcastID: "a", Duration: 2 * time.Second, Body: []byte{1}}
			if _, err := c.servers[index%len(c.servers)].UploadSegment(t.Context(), upload); err != nil {
				t.Fatal(err)
			}
		}
		for _, index := range []int{0, 2, 4, 6, 8, 10, 1, 3, 5, 7, 9, 11} { // One region after the other.
			server := c.servers[index]
			c.metadata.updateMember(index, func(member *cluster.Member) { member.Draining = true })
			if err := server.drainWithin(t, 30*time.Second); err != nil {
				t.Fatal(err)
			}
			server.stop()
			c.metadata.updateMember(index, func(member *cluster.Member) { member.Draining = false })
			c.startServer(index, server.disk.SimulateRestart())
			time.Sleep(2 * time.Second)
			counts := make(map[cluster.NodeID]int)
			for stream := range streamCount {
				record := c.metadata.getRecord(fmt.Sprint("stream-", stream))
				counts[record.Owner.ID]++
				counts[record.Backup.ID]++
			}
			if meanCount := 2 * streamCount / len(c.servers); slices.Max(slices.Collect(maps.Values(counts))) > 2*meanCount {
				t.Fatalf("streams by server after the restart of server-%d = %v, expected at most twice the mean of %d", index, counts, meanCount)
			}
		}
	})
}

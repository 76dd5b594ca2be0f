package streamlog

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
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
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if expected := streamCount/len(survivors) + 1; slices.Max(receivedCounts) > expected {
				t.Errorf("the survivors have received %v windows, expected at most %d each", receivedCounts, expected)
			}
		})
	})
}

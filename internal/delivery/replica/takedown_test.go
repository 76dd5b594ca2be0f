package replica

import (
	"errors"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

func TestTakedownHoldsAgainstASourceThatContinues(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		const lastNumber = 5
		r := c.acquireReplica("a")
		time.Sleep(segmentDuration)
		c.hubs["a"].ApplyTakedown(testStream, 2, lastNumber)
		assertEqual(t, "Ended", r.GetSnapshot().Ended, true)
		time.Sleep(2 * segmentDuration)
		assertEqual(t, "segment count", len(r.GetSnapshot().Segments), 0)
		if _, err := r.FetchSegment(t.Context(), 3); !errors.Is(err, segment.ErrExpired) {
			t.Fatalf("FetchSegment = %v, expected %v", err, segment.ErrExpired)
		}
		time.Sleep(3 * segmentDuration)
		assertEqual(t, "oldest number", r.GetSnapshot().Segments[0].Number, lastNumber+1)
		assertEqual(t, "Ended", r.GetSnapshot().Ended, false)
	})
}

func TestEarlierTakedownDoesNotEndAReplicaWithoutSegments(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		location := c.getLocation()
		location.Epoch = 3
		c.hubs["a"].HoldReplica(location, nil, time.Second)
		r := c.acquireReplica("a")
		assertEqual(t, "segment count", len(r.GetSnapshot().Segments), 0)
		c.hubs["a"].ApplyTakedown(testStream, 2, 0)
		assertEqual(t, "Ended", r.GetSnapshot().Ended, false)
	})
}

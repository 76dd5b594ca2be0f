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

func TestTakedownReachesReplicasThatLackEtcd(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		replicas := []*Replica{c.startReplica("a", "owner"), c.startReplica("b", "a")}
		time.Sleep(2 * segmentDuration)
		c.updateState(func() { c.silent = true })
		lastNumber := uint64(len(c.listSaved()))
		c.hubs["owner"].ApplyTakedown(testStream, 2, lastNumber)
		time.Sleep(2 * roundTrip)
		for _, r := range replicas {
			assertEqual(t, "segment count", len(r.GetSnapshot().Segments), 0)
			assertEqual(t, "Ended", r.GetSnapshot().Ended, true)
			r.hub.ApplyTakedown(testStream, 1, 0)
			assertEqual(t, "IsTakenDown after an older takedown", r.hub.IsTakenDown(testStream, lastNumber), true)
		}
	})
}

// A source of 074a7c2 sends such a proof, and no takedown.
func TestEndWithoutANumberDoesNotRenewAProof(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		r := c.startReplica("a", "owner")
		time.Sleep(segmentDuration)
		c.updateState(func() { c.silent = true })
		time.Sleep(segmentDuration)
		c.hubs["owner"].updateReplica(testStream, func(source *Replica) { source.cache.proof = segment.Proof{Ended: true, ValidAt: time.Now()} })
		time.Sleep(2 * heartbeatInterval)
		if age := time.Since(r.GetCurrentAt()); age < segmentDuration {
			t.Errorf("proof age = %v, expected at least %v", age, segmentDuration)
		}
	})
}

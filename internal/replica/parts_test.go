package replica

import (
	"reflect"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/segment/segmenttest"
)

// partTransitTime is enough for a chain of replicas, and for a change of source.
const partTransitTime = 600 * time.Millisecond

// partedSegment is published by a test, part by part.
type partedSegment struct {
	cluster *testCluster
	whole   *segment.Segment
	parts   []*segment.Part
}

// stopAndDivide stops the broadcast of runBroadcast, and returns a segment that follows segment 1.
func (c *testCluster) stopAndDivide(number uint64) partedSegment {
	c.updateState(func() { c.silent = true })
	whole := makeSegment(number, 1)
	return partedSegment{c, whole, segmenttest.DivideSegment(whole, 4)}
}

func (s partedSegment) publishParts(indexes ...int) {
	location := s.cluster.getLocation()
	for _, index := range indexes {
		s.parts[index].SavedAt = time.Now()
		for _, id := range []cluster.NodeID{location.Owner, location.Backup} {
			if s.cluster.hubs[id].PublishPart(location, s.parts[index]); s.parts[index].IsLast {
				s.cluster.hubs[id].PublishSegment(location, s.whole)
			}
		}
	}
	time.Sleep(partTransitTime)
}

func (s partedSegment) assertOpen(r *Replica, partCount int) {
	t := s.cluster.t
	t.Helper()
	held := r.GetSnapshot().Open.getParts(s.whole.Number)
	assertEqual(t, "part count", len(held), partCount)
	for index, actual := range held {
		if expected := s.parts[index]; actual.PartInfo != expected.PartInfo || actual.Segment != expected.Segment || string(actual.Body) != string(expected.Body) || actual.SavedAt.After(expected.SavedAt) {
			t.Fatalf("part %d = %+v, expected %+v", index, actual, expected)
		}
	}
}

func (s partedSegment) assertWhole(r *Replica) {
	s.cluster.t.Helper()
	snapshot := r.GetSnapshot()
	if actual := snapshot.GetNewest(); snapshot.Open != nil || actual.Info != s.whole.Info || !reflect.DeepEqual(actual.Parts, s.whole.Parts) || string(actual.Body) != string(s.whole.Body) {
		s.cluster.t.Fatalf("the replica has %+v and the open segment %+v, expected only %+v", actual, snapshot.Open, s.whole)
	}
}

func TestPartsPassAChainOnceAndBecomeTheSegment(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startReplica("a", "owner")
		r, next := c.startReplica("b", "a"), c.stopAndDivide(2)
		time.Sleep(partTransitTime)
		before, chargedBytes := r.GetSnapshot(), c.chargedBytes.Load()
		next.publishParts(0, 1)
		next.assertOpen(r, 2)
		assertEqual(t, "Changed is closed", notify.IsClosed(before.Changed), false)
		assertEqual(t, "PartsChanged is closed", notify.IsClosed(before.PartsChanged), true)
		next.publishParts(2, 3)
		next.assertWhole(r)
		assertEqual(t, "bytes on two links", c.chargedBytes.Load()-chargedBytes, int64(2*len(next.whole.Body)))
	})
}

func TestReplicaCatchesUpInsideASegment(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		next := c.stopAndDivide(2)
		next.publishParts(0, 1)
		c.startReplica("a", "owner")
		c.startReplica("c", "owner")
		r := c.startReplica("b", "a", "c")
		time.Sleep(partTransitTime)
		next.assertOpen(r, 2)

		c.killServer("a")
		next.publishParts(2)
		next.assertOpen(r, 3)
		next.publishParts(3)
		next.assertWhole(r)
		assertEqual(t, "window reads", c.windowReadCount.Load(), 0)
	})
}

func TestReplicaWithoutTheOmittedPartsFetchesTheSegment(t *testing.T) {
	runClusterTest(t, func(_ *testing.T, c *testCluster) {
		r, next := c.startReplica("a", "owner"), c.stopAndDivide(2)
		next.publishParts(0, 1)
		r.applyUpdate(func(r *Replica) { r.cache.open = nil })
		next.publishParts(2, 3)
		next.assertWhole(r)
	})
}

func TestOriginThatLacksAPartForwardsTheRestWithTheSegment(t *testing.T) {
	runClusterTest(t, func(_ *testing.T, c *testCluster) {
		r, next := c.startReplica("a", "owner"), c.stopAndDivide(2)
		next.publishParts(0, 2)
		next.assertOpen(r, 1)
		next.publishParts(3)
		next.assertWhole(r)
	})
}

func TestNewHolderContinuesTheOpenSegment(t *testing.T) {
	runClusterTest(t, func(_ *testing.T, c *testCluster) {
		next := c.stopAndDivide(2)
		next.publishParts(0, 1)
		c.killServer("owner")
		c.updateState(func() { c.location.Epoch, c.location.Owner, c.location.Backup = 2, "backup", "a" })
		next.publishParts(2)
		r := c.startReplica("b", "a")
		time.Sleep(partTransitTime)
		next.assertOpen(r, 3)
		next.publishParts(3)
		next.assertWhole(r)
	})
}

func TestLaterSegmentReplacesAnAbandonedOne(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		r, abandoned, next := c.startReplica("a", "owner"), c.stopAndDivide(2), c.stopAndDivide(1000)
		abandoned.publishParts(0, 1)
		next.publishParts(0)
		abandoned.publishParts(0, 2)
		next.assertOpen(r, 1)
		next.publishParts(1, 2, 3)
		next.assertWhole(r)
		assertEqual(t, "segment count", len(r.GetSnapshot().Segments), 2)
	})
}

func TestTakedownRemovesAndRefusesParts(t *testing.T) {
	runClusterTest(t, func(_ *testing.T, c *testCluster) {
		r, next := c.startReplica("a", "owner"), c.stopAndDivide(2)
		next.publishParts(0)
		c.hubs["a"].ApplyTakedown(testStream, 1, 100)
		next.assertOpen(r, 0)
		next.publishParts(1)
		next.assertOpen(r, 0)
	})
}

func TestCorruptPartIsNotKept(t *testing.T) {
	runClusterTest(t, func(_ *testing.T, c *testCluster) {
		r, next := c.startReplica("a", "owner"), c.stopAndDivide(2)
		next.parts[0].Body = []byte("bad")
		next.publishParts(0)
		next.assertOpen(r, 0)
	})
}

package replica

import (
	"context"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/segment/segmenttest"
	"bitlark.example/bitlark/internal/transport/peer"
)

func TestPartsThatOvertakeTheOpenSegmentFollowItsEnd(t *testing.T) {
	var cache segmentCache
	open, later := makeSegment(2, 1), segmenttest.DivideSegment(makeSegment(3, 2), 4)
	cache.insertPart(segmenttest.DivideSegment(open, 4)[0])
	cache.insertPart(later[0])
	cache.insertPart(later[1])
	assertEqual(t, "parts before the end of segment 2", cache.getPartPosition(), partPosition{2, 1})
	cache.insertSegment(open, time.Now())
	assertEqual(t, "parts after its end", cache.getPartPosition(), partPosition{3, 2})
}

func TestKnowledgeOfGapsOutlastsThem(t *testing.T) {
	var cache segmentCache
	now := time.Now()
	for number := uint64(1); number <= 100; number++ {
		added := makeSegment(number, number-1)
		now = now.Add(segmentDuration)
		added.IsGap, added.SavedAt = number > 3, now
		cache.insertSegment(added, now)
	}
	assertEqual(t, "previous content", cache.segments[len(cache.segments)-1].GetPreviousContentNumber(), 3)
}

func TestProofOfAStartingBroadcastNeedsNoExpiredSegment(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.updateState(func() { c.silent = true })
		r := c.startReplica("a", "owner")
		time.Sleep(proofInterval)
		c.hubs["owner"].PublishProof(c.getLocation(), segment.Proof{NewestNumber: 9, IsStarting: true, IsExpired: true, ValidAt: time.Now()})
		time.Sleep(proofInterval)
		assertEqual(t, "IsStarting", r.GetSnapshot().IsStarting, true)
		assertEqual(t, "ExpiredNumber", r.GetSnapshot().ExpiredNumber, 9)
	})
}

func TestQueryNamesNoSegmentThatIsTakenDown(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		r := c.startReplica("a", "owner")
		time.Sleep(proofInterval)
		c.hubs["a"].ApplyTakedown(testStream, c.getLocation().Epoch, 1)
		number, _ := r.QueryNewestNumber(time.Time{})
		assertEqual(t, "newest number", number, 0)
	})
}

// lowRenditionWindow has abandoned each number in the default rendition.
type lowRenditionWindow struct{}

func (lowRenditionWindow) ReadSegment(_ context.Context, key cluster.ReplicaKey, number uint64) (*segment.Segment, error) {
	if key != testStream+"/low" {
		return nil, segment.ErrExpired
	}
	return makeSegment(number, number-1), nil
}

func TestSegmentOutlastsTheAbandonmentOfItsNumberInTheDefaultRendition(t *testing.T) {
	hub := New(Options{Network: new(peer.Network), Window: lowRenditionWindow{}})
	if fetched, err := newReplica(hub, testStream).FetchRendition(t.Context(), "low", 4); err != nil || fetched.Number != 4 {
		t.Errorf("FetchRendition() = %+v, %v; expected segment 4", fetched, err)
	}
}

package replica

import (
	"context"
	"crypto/sha256"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/transport/peer"
)

// saveRenditions saves number in a broadcast with names, whose bitrates descend. The rendition "stopped" gets a gap.
func (c *testCluster) saveRenditions(number uint64, names ...string) {
	var declared []segment.Rendition
	for index, name := range names {
		declared = append(declared, segment.Rendition{Name: name, BitrateBps: testBitrateBps / int64(index+1)})
	}
	renditions, _ := segment.NewRenditions(declared) // The names are valid.
	c.updateState(func() {
		c.silent, c.location.Renditions = true, renditions // An opened broadcast has its epoch before its renditions.
		for index, name := range names {
			saved := &segment.Segment{SavedAt: time.Now(), Info: segment.Info{
				Number: number, Duration: segmentDuration, IsGap: name == "stopped", RenditionRef: segment.RenditionRef{Renditions: renditions, RenditionIndex: index},
			}}
			if !saved.IsGap {
				saved.Body, saved.Size, saved.Digest, saved.PeakBitrateBps = []byte(name), len(name), sha256.Sum256([]byte(name)), int64(1000-index)
			}
			for _, id := range []cluster.NodeID{"owner", "backup"} {
				c.hubs[id].PublishSegment(c.location, saved)
				c.hubs[id].PublishProof(c.location, segment.Proof{NewestNumber: number, ValidAt: time.Now(), RenditionRef: saved.RenditionRef})
			}
		}
	})
	time.Sleep(proofInterval)
}

func (c *testCluster) acquireRendition(id cluster.NodeID, selector string) *Replica {
	c.t.Helper()
	r, err := c.hubs[id].AcquireRendition(c.t.Context(), testStream, selector)
	if err != nil {
		c.t.Fatal(err)
	}
	return r
}

func TestServerCopiesOnlyTheRenditionsInUse(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		names := []string{"high", "low", "stopped"}
		c.saveRenditions(2, names...)
		low, high, stopped := c.acquireRendition("a", "low"), c.acquireRendition("b", "high"), c.acquireRendition("c", "stopped")
		c.saveRenditions(3, names...)
		assertEqual(t, "key on a", c.getReport("a").Stream, testStream+"/low")
		assertEqual(t, "key on b", c.getReport("b").Stream, testStream)
		assertEqual(t, "bitrate on a", low.GetSnapshot().Location.BitrateBps, testBitrateBps/2)
		assertEqual(t, "body on a", string(low.GetSnapshot().GetNewest().Body), "low")
		assertEqual(t, "rendition on a", low.GetSnapshot().GetNewest().GetRenditionName(), "low")
		assertEqual(t, "gap on c", stopped.GetSnapshot().GetNewest().IsGap, true)
		assertEqual(t, "copies", c.hubs["owner"].GetCopyBps()+c.hubs["backup"].GetCopyBps(), testBitrateBps+testBitrateBps/2+testBitrateBps/3)
		measured := high.GetSnapshot().MeasuredRenditions
		index, _ := measured.FindIndex("low")
		assertEqual(t, "measured rendition on b", measured.GetRendition(index), segment.Rendition{Name: "low", BitrateBps: 999, Codecs: "low"})

		c.hubs["a"].ApplyTakedown(testStream, c.getLocation().Epoch, 3)
		assertEqual(t, "segments after a takedown", len(low.GetSnapshot().Segments), 0)
	})
}

func TestNewBroadcastSupersedesTheReplicaOfARenditionThatItLacks(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.saveRenditions(2, "high", "low")
		low := c.acquireRendition("a", "low")
		c.saveRenditions(3, "high", "low")
		c.saveRenditions(4, "source", "audio")
		assertEqual(t, "key of the location", low.GetSnapshot().Location.Stream, testStream)
		assertEqual(t, "reports on a", len(c.hubs["a"].ListReplicas()), 0)
		assertEqual(t, "copies", c.hubs["owner"].GetCopyBps()+c.hubs["backup"].GetCopyBps(), 0)
		assertEqual(t, "key for the viewer", c.acquireRendition("a", "low").GetKey(), testStream)

		c.saveRenditions(5, "source", "low")
		low = c.acquireRendition("a", "low")
		c.saveRenditions(6, "source", "low")
		assertEqual(t, "body after its return", string(low.GetSnapshot().GetNewest().Body), "low")
		assertEqual(t, "number after its return", low.GetSnapshot().GetNewest().Number, 6)
	})
}

// expiredWindow is the Window of a rendition that has lost every number.
type expiredWindow struct{}

func (expiredWindow) ReadSegment(context.Context, cluster.ReplicaKey, uint64) (*segment.Segment, error) {
	return nil, segment.ErrExpired
}

func TestAbandonedSubstituteIsAGap(t *testing.T) {
	r := newReplica(New(Options{Network: new(peer.Network), Window: expiredWindow{}}), testStream)
	renditions, _ := segment.NewRenditions([]segment.Rendition{{Name: "high", BitrateBps: 2}, {Name: "low", BitrateBps: 1}})
	saved := makeSegment(2, 1)
	saved.Renditions = renditions
	selected, err := r.SelectRendition(t.Context(), "low", &Snapshot{Segments: []*segment.Segment{saved}}, time.Now().Add(time.Minute))
	if err != nil {
		t.Fatal(err)
	}
	if gap := selected.GetNewest(); !gap.IsGap || gap.Number != 2 || gap.Body != nil || gap.GetRenditionName() != "low" {
		t.Errorf("the substitute is %+v, expected a gap of rendition low at number 2", gap)
	}
}

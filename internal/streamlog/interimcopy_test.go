package streamlog

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"
)

func TestWindowOutlastsTheLossOfOneHolderAfterTheOtherDuringAMetadataOutage(t *testing.T) {
	const segmentCount = 40
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 6)
		c.servers[0].publishSegments(t, 0, segmentCount-1)
		owner, backup := c.getHolders()
		c.metadata.setDownSince(time.Now())
		owner.stop()
		time.Sleep(time.Minute)
		backup.stop()
		c.metadata.setDownSince(time.Time{})
		time.Sleep(time.Minute)
		for _, reader := range slices.DeleteFunc(slices.Clone(c.servers), func(s *testServer) bool { return s == owner || s == backup }) {
			for index := range segmentCount {
				if saved, err := reader.ReadSegment(t.Context(), testStream, uint64(index+1)); err != nil || !bytes.Equal(saved.Body, makeBody("a", index)) {
					t.Fatalf("read of number %d at %s = %v, expected its segment", index+1, reader.options.Self.ID, err)
				}
			}
		}
	})
}

func TestDrainOfTheOnlyInterimCopyHandsItOver(t *testing.T) {
	const segmentCount = 10
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 8)
		c.servers[0].publishSegments(t, 0, segmentCount-1)
		owner, backup := c.getHolders()
		c.metadata.setDownSince(time.Now())
		backup.stop()
		time.Sleep(40 * time.Second)
		owner.stop()
		c.metadata.setDownSince(time.Time{})
		running := slices.DeleteFunc(slices.Clone(c.servers), func(s *testServer) bool { return s == owner || s == backup })
		interim := running[slices.IndexFunc(running, func(s *testServer) bool { return s.getSummary().EntryCount > 0 })]
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := interim.DrainStreams(ctx); err != nil {
			t.Fatal(err)
		}
		interim.stop()
		owner, backup = c.getHolders()
		for _, holder := range []*testServer{owner, backup} {
			if actual := holder.getSummary().EntryCount; actual != segmentCount {
				t.Errorf("%s stores %d segments after the drain, expected %d", holder.options.Self.ID, actual, segmentCount)
			}
		}
		owner.expectSegment(t, 0)
	})
}

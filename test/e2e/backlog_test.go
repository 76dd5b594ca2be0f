package e2e

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/testcluster"
	"bitlark.example/bitlark/internal/testwait"
)

func TestBacklogOnFullServersSkipsNothing(t *testing.T) {
	// Each server carries 8 viewers and a copy, so the backlog needs about 8 s of its link.
	const capacityMbps, bitrateBps, viewerCount, backlogCount, stream = 4, 400_000, 16, 10, "backlog"
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 2, ServerCapacityMbps: capacityMbps})
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: c.DirectoryURLs, Stream: stream, Key: c.CreateKey(stream), BitrateBps: bitrateBps})
	if err != nil {
		t.Fatal(err)
	}
	var viewers []*testViewer
	publishAndWait := func(segmentCount int) {
		var number uint64
		for range segmentCount {
			body := make([]byte, bitrateBps/8)
			rand.Read(body)
			if number, err = publisher.PublishSegment(t.Context(), client.Segment{Body: body, Duration: time.Second}); err != nil {
				t.Fatal(err)
			}
		}
		for len(viewers) < viewerCount {
			viewers = append(viewers, startViewer(t, c.DirectoryURLs, stream, ""))
		}
		testwait.WaitUntil(t, progressTimeout, func() error {
			for index, viewer := range viewers {
				if deliveries := viewer.listEvents(); len(deliveries) == 0 || deliveries[len(deliveries)-1].Number != number {
					return fmt.Errorf("viewer %d lacks segment %d", index, number)
				}
			}
			return nil
		})
	}
	publishAndWait(1)
	publishAndWait(backlogCount)
	for index, viewer := range viewers {
		if actual := len(viewer.listEvents()); actual != 1+backlogCount {
			t.Errorf("viewer %d received %d segments, expected %d", index, actual, 1+backlogCount)
		}
	}
}

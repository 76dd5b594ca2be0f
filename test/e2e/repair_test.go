package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// publishEndedBroadcast uploads segmentCount segments of 1 s at once, and ends the broadcast.
func publishEndedBroadcast(t *testing.T, c *testcluster.Cluster, stream string, bitrateBps int64, segmentCount int) (saved []acknowledgement) {
	t.Helper()
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: c.DirectoryURLs, Stream: stream, Key: c.CreateKey(stream), BitrateBps: bitrateBps})
	if err != nil {
		t.Fatal(err)
	}
	for range segmentCount {
		body := make([]byte, bitrateBps/8)
		rand.Read(body)
		number, err := publisher.PublishSegment(t.Context(), client.Segment{Body: body, Duration: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		saved = append(saved, acknowledgement{Number: number, Digest: sha256.Sum256(body)})
	}
	if err := publisher.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	return saved
}

func TestFullServerRepairsInTimeAndKeepsItsViewers(t *testing.T) {
	// The window needs 30% of a link for 48 s, and the viewers ask for 120% of all links.
	const capacityMbps, windowBitrateBps, windowSegmentCount, liveBitrateBps, viewerCount = 4, 4_000_000, 14, 200_000, 96
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 4, ServerCapacityMbps: capacityMbps})
	saved := publishEndedBroadcast(t, c, "ended", windowBitrateBps, windowSegmentCount)
	broadcast := startBroadcast(t, c, "live", broadcastOptions{Interval: time.Second, BitrateBps: liveBitrateBps, BodyBytes: liveBitrateBps / 8})
	viewers := make([]*testViewer, viewerCount)
	for index := range viewers {
		viewers[index] = startViewer(t, c.DirectoryURLs, "live", "")
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		for _, node := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
			if freeBps := readNodeMetric(t, node, "bitlark_delivery_free_bps"); freeBps >= liveBitrateBps {
				return fmt.Errorf("%s has %v bit/s free, expected no room for a viewer", node.ID, freeBps)
			}
		}
		return nil
	})
	broadcast.waitForMore(t, 2)
	holders := c.GetStream("ended")
	var survivorViewers []*testViewer
	for _, viewer := range listServedViewers(viewers) {
		if viewer.waitForMore(t, 0).Server == holders.Backup {
			survivorViewers = append(survivorViewers, viewer)
		}
	}
	if len(survivorViewers) == 0 {
		t.Fatalf("%s has no viewer", holders.Backup)
	}

	c.KillNode(holders.Owner)
	waitForIngestRepair(t, c, "ended", holders.Owner)
	for _, viewer := range survivorViewers {
		viewer.waitForCount(t, len(viewer.listEvents())+1)
	}
	for _, viewer := range viewers {
		viewer.Stop()
	}
	c.KillNode(holders.Backup)
	checkWindow(t, c.DirectoryURLs[0], "ended", saved)
}

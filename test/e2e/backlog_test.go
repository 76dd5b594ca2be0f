package e2e

import (
	"crypto/rand"
	"fmt"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

const (
	backlogStream     = "backlog"
	backlogBitrateBps = 400_000
	// backlogCount segments of 1 s need about 8 s of a full server's link.
	backlogCount = 10
)

// fullCluster is two servers that one stream's viewers fill. Each carries 8 viewers and a copy.
type fullCluster struct {
	*testcluster.Cluster
	t         *testing.T
	publisher *client.Publisher
	viewers   []*testViewer
}

func startFullCluster(t *testing.T) *fullCluster {
	const capacityMbps, viewerCount = 4, 16
	c := &fullCluster{Cluster: testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 2, ServerCapacityMbps: capacityMbps}), t: t}
	var err error
	c.publisher, err = client.NewPublisher(client.PublisherOptions{
		URLs: c.DirectoryURLs, Stream: backlogStream, Key: c.CreateKey(backlogStream), BitrateBps: backlogBitrateBps,
	})
	if err != nil {
		t.Fatal(err)
	}
	number := c.publishSegments(1)
	for range viewerCount {
		c.viewers = append(c.viewers, startViewer(t, c.DirectoryURLs, backlogStream, ""))
	}
	c.waitForViewers(number)
	return c
}

// publishSegments uploads segments of 1 s back to back, and returns the last number.
func (c *fullCluster) publishSegments(segmentCount int) (number uint64) {
	for range segmentCount {
		body := make([]byte, backlogBitrateBps/8)
		rand.Read(body)
		var err error
		if number, err = c.publisher.PublishSegment(c.t.Context(), client.Segment{Body: body, Duration: time.Second}); err != nil {
			c.t.Fatal(err)
		}
	}
	return number
}

func (c *fullCluster) waitForViewers(number uint64) {
	testwait.WaitUntil(c.t, progressTimeout, func() error {
		for index, viewer := range c.viewers {
			if deliveries := viewer.listEvents(); len(deliveries) == 0 || deliveries[len(deliveries)-1].Number != number {
				return fmt.Errorf("viewer %d lacks segment %d", index, number)
			}
		}
		return nil
	})
}

func TestBacklogOnFullServersIsDeliveredOrMarked(t *testing.T) {
	c := startFullCluster(t)
	joinRetryCounts := make([]int, len(c.viewers)) // A join that queues on so small a link starts a second attempt.
	for index, viewer := range c.viewers {
		joinRetryCounts[index] = len(viewer.Retries.listEvents())
	}
	// At the declared bitrate, these segments of 1 s arrive within 4 s of their saves.
	const owedCount = 4
	lastNumber := c.publishSegments(backlogCount)
	lastOwedNumber := lastNumber - backlogCount + owedCount
	c.waitForViewers(lastNumber)
	for index, viewer := range c.viewers {
		viewer.checkDeliveries(t, &testBroadcast{Stream: backlogStream})
		for _, delivery := range viewer.listEvents() {
			if delivery.Gap != (client.Gap{}) && delivery.Gap.First <= lastOwedNumber {
				t.Errorf("viewer %d has gap %v, expected every segment up to %d", index, delivery.Gap, lastOwedNumber)
			}
		}
		if retries := viewer.Retries.listEvents()[joinRetryCounts[index]:]; len(retries) > 0 {
			t.Errorf("viewer %d retried after %v, expected no refusal or failure", index, retries)
		}
	}
}

func TestBacklogAfterAnOutageIsSavedAtOnceOnFullServers(t *testing.T) {
	const stallTime, outageTime, maxUploadTime = 4 * time.Second, 3600 * time.Millisecond, 3 * time.Second
	c := startFullCluster(t)
	backup := c.GetStream(backlogStream).Backup
	time.Sleep(stallTime) // The broadcaster's backlog grows.
	// Without the metadata store there is no takeover, so the epoch continues.
	c.SignalNode(c.ListIDs(cluster.RoleMetadata)[0], syscall.SIGSTOP)
	c.SignalNode(backup, syscall.SIGSTOP)
	time.Sleep(outageTime)
	c.SignalNode(backup, syscall.SIGCONT)
	startedAt := time.Now()
	segmentCount := int((stallTime + outageTime) / time.Second)
	number := c.publishSegments(segmentCount)
	if actual := time.Since(startedAt); actual > maxUploadTime {
		t.Errorf("%d uploads took %v, expected at most %v", segmentCount, actual, maxUploadTime)
	}
	c.SignalNode(c.ListIDs(cluster.RoleMetadata)[0], syscall.SIGCONT)
	c.waitForViewers(number)
}

package replica

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/replica/replicapb"
)

func TestSubscriptionsOfAReturningServerNeitherOverflowNorAreChargedUnsent(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		hub, body := c.hubs["owner"], make([]byte, 1_500_000)
		for index := range 200 {
			location := c.getLocation()
			location.Stream, location.BitrateBps = fmt.Sprint("stream-", index), 1
			for number := range uint64(4) {
				saved := makeSegment(number+1, number)
				saved.Body, saved.Size = body, len(body)
				hub.PublishSegment(location, saved)
			}
		}
		c.network.isolateServer("g")
		hub.visitReplicas(func(r *Replica) { r.handleSubscribe("g", 1, partPosition{}, time.Now()) })
		synctest.Wait()
		assertEqual(t, "overflows", testutil.ToFloat64(hub.metrics.queueOverflows), 0)
		unsent, written := hub.segmentMessenger.CountUnsentBytes("g"), int(testutil.ToFloat64(hub.metrics.sentBytes))
		if charged := int(c.chargedBytes.Load()); unsent+charged < 80*len(body) || written >= unsent || charged > written {
			t.Errorf("unsent, written and charged bytes = %d, %d and %d, expected a segment of 80 streams, and only the network's buffer",
				unsent, written, charged)
		}
		assertEqual(t, "charged bytes", int(c.chargedBytes.Load()), maxSendBufferBytes+len(body))
		c.killServer("owner") // The test's network would copy the queue.
	})
}

func TestBacklogOfAPeerBuildsNoDeficitAheadOfViewers(t *testing.T) {
	if actual := measureDeficit(t, 100); actual > 100*time.Millisecond {
		t.Errorf("largest deficit of the link = %v, expected at most 100ms", actual)
	}
}

// A path that is faster than the server's capacity keeps the peer's queue short.
func TestCatchUpOnAFastPathBuildsNoDeficitAheadOfViewers(t *testing.T) {
	if actual := measureDeficit(t, 1); actual > 150*time.Millisecond {
		t.Errorf("largest deficit of the link = %v, expected at most 150ms", actual)
	}
}

func TestCopiesWithinTheCapacityAreChargedInFull(t *testing.T) {
	const capacityBps, byteCount = 1e9, 1_500_000
	var charged link
	for index, now := 0, time.Now(); index < 1000; index, now = index+1, now.Add(8*byteCount*time.Second/capacityBps) {
		assertEqual(t, "charged bytes", charged.limitCharge(now, byteCount, capacityBps), byteCount)
	}
}

// measureDeficit writes 100 segments to a peer whose queue has queuedCount.
func measureDeficit(t *testing.T, queuedCount int) (maxDeficit time.Duration) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		hub, body := c.hubs["owner"], make([]byte, 1_500_000)
		var linkReadyAt time.Time
		options := hub.options
		options.GetEgressBacklog = func() time.Duration { return max(time.Until(linkReadyAt), 0) }
		options.ChargeEgress = func(byteCount int) { // The capacity is 1 Gbit/s.
			linkReadyAt = time.Now().Add(options.GetEgressBacklog() + time.Duration(8*byteCount))
			maxDeficit = max(maxDeficit, options.GetEgressBacklog())
		}
		handler := segmentHandler{&Hub{options: options, metrics: hub.metrics, lifetime: t.Context(), segmentMessenger: hub.segmentMessenger}}
		handler.getLink("f")
		c.network.isolateServer("f")
		for range queuedCount {
			hub.segmentMessenger.SendMessage("f", &replicapb.Segment{}, body)
		}
		for range 100 {
			handler.HandleWrite("f", len(body))
		}
		c.killServer("owner") // The test's network would copy the queue.
	})
	return maxDeficit
}

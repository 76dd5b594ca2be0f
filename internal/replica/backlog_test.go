package replica

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/testkit/knownissue"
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
		if unsent, charged := hub.segmentMessenger.CountUnsentBytes("g"), int(c.chargedBytes.Load()); unsent+charged < 80*len(body) || charged >= unsent {
			t.Errorf("unsent bytes = %d and charged bytes = %d, expected a segment of 80 streams, and only the network's buffer", unsent, charged)
		}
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
	actual := measureDeficit(t, 1)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual > 150*time.Millisecond {
			t.Errorf("largest deficit of the link = %v, expected at most 150ms", actual)
		}
	})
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

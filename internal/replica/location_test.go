package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// slowLocator answers after the timeout of silent directory nodes.
type slowLocator struct{ Locator }

func (l slowLocator) LocateStream(ctx context.Context, key cluster.ReplicaKey) (cluster.StreamLocation, []cluster.NodeID, error) {
	time.Sleep(time.Second)
	return l.Locator.LocateStream(ctx, key)
}

func TestLookupOutlastsTheViewerThatStartedIt(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		synctest.Wait()
		hub := c.hubs["a"]
		hub.options.Locator = slowLocator{c}
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		if _, err := hub.AcquireReplica(ctx, testStream); err == nil {
			t.Fatal("AcquireReplica has succeeded before the lookup's answer, expected a timeout")
		}
		time.Sleep(2 * time.Second)
		if !hub.HasReplica(testStream) {
			t.Error("the viewer's retry finds no replica, expected the one that its lookup has started")
		}
		time.Sleep(lingerDuration)
		if hub.HasReplica(testStream) {
			t.Error("the replica outlasts its linger, expected its removal")
		}
	})
}

package replica

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func TestServerWithManySilentPeersLimitsItsMessageRate(t *testing.T) {
	const streamCount, sourcesPerStream, duration = 200, 4, 20 * time.Second
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // See runRegionalClusterTest.
	synctest.Test(t, func(t *testing.T) {
		members, peers := []cluster.Member{{ID: "a"}}, make([]cluster.NodeID, streamCount*sourcesPerStream)
		for index := range peers {
			peers[index] = cluster.NodeID(fmt.Sprint("peer-", index))
			members = append(members, cluster.Member{ID: peers[index], Role: cluster.RoleServer, Live: true})
		}
		c := &testCluster{t: t, fabric: peertest.NewFabric(members...), hubs: make(map[cluster.NodeID]*Hub), stops: make(map[cluster.NodeID]func())}
		for _, id := range peers {
			c.fabric.NewOptions(id) // Its listener accepts no connection.
		}
		c.startServer("a")
		hub := c.hubs["a"]
		for index := range streamCount {
			sources := peers[index*sourcesPerStream:][:sourcesPerStream]
			hub.HoldReplica(cluster.StreamLocation{Stream: fmt.Sprint("stream-", index), Epoch: 1, Owner: sources[0], Backup: sources[1], Live: true}, sources, time.Hour)
		}
		time.Sleep(duration)

		// Healthy subscriptions would have carried this many proofs.
		if actual, limit := int(testutil.ToFloat64(hub.metrics.sentBatches)), streamCount*int(duration/proofInterval); actual > limit {
			t.Errorf("%d control messages in %v, expected at most %d", actual, duration, limit)
		}
		hub.visitReplicas(func(r *Replica) {
			if age := time.Since(r.upstream.probedAt); age > maxServedProofAge {
				t.Errorf("the last probe for %s is %v old, expected at most %v", r.key, age, maxServedProofAge)
			}
		})
	})
}

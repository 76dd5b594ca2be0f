package streamlog

import (
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

func TestPoolDeletesUnusedClients(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		pool := newHolderPool(startCluster(t, 1, 1).servers[0].options.Network, "self", nil)
		defer pool.closeConnections()
		useClient := func(id cluster.NodeID) {
			if _, err := pool.getHolder(connectionKey{id: id}); err != nil {
				t.Fatal(err)
			}
		}
		useClient("busy")
		busy := pool.connections[connectionKey{id: "busy"}]
		for index := range 10 {
			time.Sleep(unusedClientLifetime/2 + time.Second)
			useClient(cluster.NodeID(fmt.Sprint("server-", index)))
			useClient("busy")
		}
		if len(pool.connections) != 3 || pool.connections[connectionKey{id: "busy"}] != busy {
			t.Errorf("clients = %v, expected the first client of busy, and those of the last two servers", pool.connections)
		}
	})
}

package ownership

import (
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

func TestOnlyALastingQueueMakesAServerSlow(t *testing.T) {
	for queueTime, expected := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		n, _ := NewNode(time.Now(), Options{})
		for range queueTime / TickInterval {
			n.now = n.now.Add(TickInterval)
			n.ObserveQueueDelay(n.now, 2*TickInterval)
		}
		if actual := n.isSlow(); actual != expected {
			t.Errorf("isSlow after a queue of %v = %t, expected %t", queueTime, actual, expected)
		}
	}
}

func TestSlowServersAreListedOnlyWhileTheyAreFew(t *testing.T) {
	for _, test := range []struct {
		peerCount, slowCount int
		reportAge            time.Duration
		expectedCount        int
	}{
		{1, 1, 0, 1}, {2, 2, 0, 0}, {11, 4, 0, 4}, {11, 5, 0, 0}, {11, 11, 0, 0},
		{11, 1, cluster.SlownessLifetime - time.Second, 1}, {11, 1, cluster.SlownessLifetime, 0}, {11, 4, idleStateLifetime, 0},
	} {
		n, _ := NewNode(time.Now(), Options{})
		for index := range test.peerCount {
			slowness := cluster.SlownessNone
			if index < test.slowCount {
				slowness = cluster.SlownessRecent
			}
			n.recordSlowness(cluster.NodeID(fmt.Sprint(index)), slowness)
		}
		n.now = n.now.Add(test.reportAge)
		if actual := n.listSlowServers(); len(actual) != test.expectedCount {
			t.Errorf("slow servers for %+v = %v", test, actual)
		}
	}
}

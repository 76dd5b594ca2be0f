package e2e

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestOnlyOneOfThreeServersCanBeDrained(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	ids, key := c.ListIDs(cluster.RoleServer), c.CreateKey("chess")
	var acceptedCount atomic.Int64
	drainAll := func() {
		var calls sync.WaitGroup
		for _, id := range ids {
			calls.Go(func() {
				if _, err := c.Admin.DrainServer(t.Context(), id); err == nil {
					acceptedCount.Add(1)
				}
			})
		}
		calls.Wait()
	}
	drainAll()
	if actual := acceptedCount.Load(); actual != 1 {
		t.Fatalf("%d concurrent drains were accepted, expected 1", actual)
	}
	publishTexts(t, c, "chess", key, "a")
}

func TestIdleServerIsRegisteredAsDrainingBeforeItExits(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	publishTexts(t, c, "chess", c.CreateKey("chess"), "a")
	holders := c.GetStream("chess")
	idle := slices.DeleteFunc(c.ListIDs(cluster.RoleServer), func(id string) bool { return id == holders.Owner || id == holders.Backup })[0]
	c.SignalNode(etcdID, syscall.SIGSTOP)
	c.SignalNode(idle, syscall.SIGTERM)
	time.Sleep(300 * time.Millisecond) // The drain of an idle server takes 50 ms.
	c.SignalNode(etcdID, syscall.SIGCONT)
	c.WaitForExit(idle, time.Minute)
	c.SignalNode(holders.Owner, syscall.SIGTERM)
	c.WaitForExit(holders.Owner, time.Minute) // Below drain-timeout.
}

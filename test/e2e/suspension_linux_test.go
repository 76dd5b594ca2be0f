package e2e

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/timeouts"
)

// The owner and a replica resume while no other server can tell them of the newer segments.
func TestSuspendedServersGiveNoStaleAnswer(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 4})
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{})
	status := c.GetStream("chess")
	others := slices.DeleteFunc(c.ListIDs(cluster.RoleServer), func(id string) bool { return id == status.Owner || id == status.Backup })
	suspended, running := []string{status.Owner, others[0]}, []string{status.Backup, others[1]}
	for _, id := range suspended {
		viewer := startViewer(t, []string{c.GetNode(id).URL}, "chess", "")
		viewer.waitForMore(t, 2)
	}
	resumeOwner, resumeReplica := c.SuspendNode(suspended[0]), c.SuspendNode(suspended[1])
	for missed := broadcast.waitForMore(t, 2); time.Since(missed.AcknowledgedAt) < timeouts.FreshnessBound; {
		broadcast.waitForMore(t, 1)
	}
	broadcast.Stop()
	for _, id := range running {
		c.SignalNode(id, syscall.SIGSTOP)
	}
	resumeOwner()
	resumeReplica()

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var joins sync.WaitGroup
	for _, id := range suspended {
		joins.Go(func() {
			response, _, err := sendRequest(ctx, http.MethodGet, c.GetNode(id).URL+"/v1/streams/chess/live", "", nil)
			if err != nil || response.StatusCode != http.StatusOK {
				return
			}
			number, _ := strconv.ParseUint(response.Header.Get(api.HeaderSegment), 10, 64)
			for _, saved := range broadcast.listEvents() {
				if age := time.Since(saved.AcknowledgedAt); saved.Number > number && age > timeouts.FreshnessBound {
					t.Errorf("join at %s has segment %d, but segment %d was saved %v ago", id, number, saved.Number, age)
					return
				}
			}
		})
	}
	joins.Wait()

	for _, id := range running {
		c.SignalNode(id, syscall.SIGCONT)
	}
	startBroadcast(t, c, "later", broadcastOptions{})
	for _, id := range suspended {
		startViewer(t, []string{c.GetNode(id).URL}, "later", "").waitForMore(t, 1)
	}
}

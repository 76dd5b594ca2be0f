package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// TestOverloadRefusesOnlyNewViewers offers 150% of the capacity, and then frees half of the slots.
func TestOverloadRefusesOnlyNewViewers(t *testing.T) {
	// Each server has room for 17 new viewers of 1 Mbit/s.
	const capacityMbps, slotCount, viewerCount = 20, 2 * 17, 60
	c := testcluster.Start(t, testcluster.Options{Regions: 2, ServersPerRegion: 1, ServerCapacityMbps: capacityMbps})
	broadcast := startBroadcast(t, c, "overload", broadcastOptions{})
	var viewers []*testViewer
	for range viewerCount {
		viewers = append(viewers, startViewer(t, c.DirectoryURLs, broadcast.Stream, ""))
	}
	waitForServed := func(expected int) {
		testwait.WaitUntil(t, progressTimeout, func() error {
			if actual := len(listServedViewers(viewers)); actual < expected {
				return fmt.Errorf("%d viewers were served, expected %d", actual, expected)
			}
			return nil
		})
	}
	waitForServed(slotCount - 2) // Copying may take the last slot of each server.
	broadcast.waitForMore(t, 6)
	admitted := listServedViewers(viewers)
	if len(admitted) > slotCount {
		t.Fatalf("%d viewers were admitted, expected at most %d", len(admitted), slotCount)
	}
	for _, viewer := range viewers {
		if slices.Contains(admitted, viewer) {
			continue
		}
		problem, isProblem := errors.AsType[*client.Problem](viewer.Retries.waitForCount(t, 1))
		if !isProblem || problem.Status != http.StatusServiceUnavailable || problem.RetryAfter < time.Second {
			t.Errorf("a waiting viewer received %v, expected 503 with a retry hint", viewer.Retries.listEvents())
		}
	}
	for _, viewer := range admitted[:len(admitted)/2] {
		viewer.Stop()
		if err := viewer.Viewer.Close(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	remaining, retryCount := admitted[len(admitted)/2:], 0
	for _, viewer := range remaining {
		retryCount -= len(viewer.Retries.listEvents())
	}
	waitForServed(len(admitted) + len(admitted)/2)
	for _, viewer := range remaining {
		retryCount += len(viewer.Retries.listEvents())
		if skippedCount := viewer.checkDeliveries(t, broadcast); skippedCount != 0 {
			t.Errorf("an admitted viewer skipped %d segments", skippedCount)
		}
	}
	if retryCount != 0 {
		t.Errorf("admitted viewers were refused or closed %d times", retryCount)
	}
}

// TestViewersLeaveTheirServerWithoutSkipping drains or kills a server that only delivers.
func TestViewersLeaveTheirServerWithoutSkipping(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"drained": syscall.SIGTERM, "killed": syscall.SIGKILL} {
		t.Run(name, func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{})
			broadcast := startBroadcast(t, c, "moving", broadcastOptions{})
			status, servers := c.GetStream(broadcast.Stream), c.ListNodes(cluster.RoleServer, cluster.AllRegions)
			for servers[0].ID == status.Owner || servers[0].ID == status.Backup {
				servers = servers[1:]
			}
			var viewers []*testViewer
			for range 20 {
				viewers = append(viewers, startViewer(t, append([]string{servers[0].URL}, c.DirectoryURLs...), broadcast.Stream, ""))
			}
			for _, viewer := range viewers {
				viewer.waitForCount(t, 1)
			}
			c.SignalNode(servers[0].ID, signal)
			c.WaitForExit(servers[0].ID, progressTimeout)
			lastNumber := broadcast.waitForMore(t, 2).Number
			for _, viewer := range viewers {
				for viewer.waitForCount(t, 1).Number < lastNumber {
					viewer.waitForMore(t, 1)
				}
				if skippedCount := viewer.checkDeliveries(t, broadcast); skippedCount != 0 {
					t.Errorf("a viewer skipped %d segments", skippedCount)
				}
				if retries := viewer.Retries.listEvents(); signal == syscall.SIGTERM && len(retries) > 0 {
					t.Errorf("a planned move caused the retries %v", retries)
				}
			}
		})
	}
}

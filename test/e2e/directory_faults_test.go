package e2e

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// sendDirectoryLookup returns the Location of one lookup without following it.
func sendDirectoryLookup(ctx context.Context, directoryURL, stream string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, directoryURL+"/v1/streams/"+stream+"/live", nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusTemporaryRedirect {
		return "", fmt.Errorf("lookup of %q = %s, expected 307", stream, response.Status)
	}
	return response.Header.Get("Location"), nil
}

func TestViewersOutliveDirectoryNodes(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 3, DirectoriesPerRegion: 2})
	local, remote := c.ListNodes(cluster.RoleDirectory, "region-0"), c.ListNodes(cluster.RoleDirectory, "region-1")
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{URLs: []string{remote[0].URL}})
	admitted := startViewer(t, []string{local[0].URL}, "chess", "")
	server := c.GetNode(admitted.waitForMore(t, 1).Server)

	c.KillNode(local[0].ID)
	c.SignalNode(local[1].ID, syscall.SIGSTOP)
	admitted.waitForMore(t, 12) // Longer than any freshness proof lasts.
	late := startViewer(t, []string{remote[1].URL}, "chess", "region-0")
	checkViewersContinue(t, broadcast, admitted, late)

	c.SignalNode(local[1].ID, syscall.SIGCONT)
	c.RestartNodes(local[0].ID)
	for _, directory := range local {
		testwait.WaitUntil(t, progressTimeout, func() error {
			location, err := sendDirectoryLookup(t.Context(), directory.URL, "chess")
			if err != nil {
				t.Fatalf("%s refused after its recovery: %v", directory.ID, err)
			}
			if !strings.HasPrefix(location, server.URL+"/") {
				return fmt.Errorf("%s redirects to %s, expected the holder %s", directory.ID, location, server.URL)
			}
			return nil
		})
	}
	checkViewersContinue(t, broadcast, admitted, late)
}

func TestUnfollowedLookupsDisplaceNoViewer(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 4, ServerCapacityMbps: 200})
	local := c.ListNodes(cluster.RoleDirectory, "region-0")[0]
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{URLs: []string{c.ListNodes(cluster.RoleDirectory, "region-1")[0].URL}})
	var lookupCount atomic.Int64
	peertest.StartService(t, func(ctx context.Context) error {
		for ctx.Err() == nil {
			if _, err := sendDirectoryLookup(ctx, local.URL, "chess"); err != nil && ctx.Err() == nil {
				return err
			}
			lookupCount.Add(1)
			time.Sleep(time.Millisecond) // Leaves CPU time to the cluster.
		}
		return nil
	})
	var viewers []*testViewer
	for range 10 {
		viewers = append(viewers, startViewer(t, []string{local.URL}, "chess", ""))
	}
	checkViewersContinue(t, broadcast, viewers...)
	for _, viewer := range viewers {
		if server := c.GetNode(viewer.waitForCount(t, 1).Server); server.Region != local.Region {
			t.Errorf("viewer of %s is served by %s", local.Region, server.ID)
		}
		viewer.Stop()
		if err := viewer.Viewer.Close(t.Context()); err != nil {
			t.Error(err)
		}
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		if replicas := c.GetStream("chess").Replicas; len(replicas) > 0 || lookupCount.Load() < 2000 {
			return fmt.Errorf("replicas after %d unfollowed lookups = %v, expected none", lookupCount.Load(), replicas)
		}
		return nil
	})
}

func TestFullRegionSpillsAndFullClusterRefuses(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{ServerCapacityMbps: 12})
	urls := []string{c.ListNodes(cluster.RoleDirectory, "region-0")[0].URL}
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{})
	var viewers []*testViewer
	for range 60 { // The four servers have fewer than 48 slots.
		viewers = append(viewers, startViewer(t, urls, "chess", ""))
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		servedCounts, refusedCount := make(map[string]int), 0
		for _, viewer := range viewers {
			if deliveries := viewer.listEvents(); len(deliveries) > 0 {
				servedCounts[c.GetNode(deliveries[0].Server).Region]++
			} else if len(viewer.Retries.listEvents()) > 0 {
				refusedCount++
			}
		}
		if servedCounts["region-0"] < 14 || servedCounts["region-1"] < 14 || refusedCount < 12 {
			return fmt.Errorf("served %v and refused %d, expected 14 in each region and 12 refused", servedCounts, refusedCount)
		}
		return nil
	})
	for _, viewer := range viewers {
		if len(viewer.listEvents()) > 0 && viewer.checkDeliveries(t, broadcast) > 0 {
			t.Error("an admitted viewer skipped a segment")
		}
	}
}

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

const chessLivePath = "/v1/streams/chess/live"

// joinAt follows the redirects of one join, and returns the response that has the segment.
func joinAt(t *testing.T, baseURL string) *http.Response {
	t.Helper()
	response, body := fetchURL(t, baseURL+chessLivePath)
	if response.StatusCode != http.StatusOK {
		t.Fatalf("join at %s = %s %s, expected 200", baseURL, response.Status, body)
	}
	return response
}

func TestEntryServersPackSingleViewersAndHostARaid(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 4})
	var list api.EntryList
	for _, role := range []cluster.Role{cluster.RoleDirectory, cluster.RoleServer} {
		node := c.ListNodes(role, "region-0")[0]
		// A directory node that is ready before that of region-1 has registered gets its first summary later.
		testwait.WaitUntil(t, progressTimeout, func() error {
			_, body := fetchURL(t, node.URL+api.PathEntryList)
			if err := json.Unmarshal([]byte(body), &list); err != nil || len(list.Servers) < 4 || list.Servers[3].Region != node.Region {
				t.Fatalf("entry list of %s = %s (%v), expected the four servers of its region first", node.ID, body, err)
			}
			if len(list.Servers) < 5 || list.Servers[4].Region == node.Region {
				return fmt.Errorf("entry list of %s = %s, expected the four servers of its region and then others", node.ID, body)
			}
			return nil
		})
		if response, _ := fetchURL(t, node.URL+"/watch/chess"); response.StatusCode != http.StatusOK {
			t.Errorf("watch page of %s = %s, expected 200", node.ID, response.Status)
		}
	}
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{})
	var viewers []*testViewer
	for _, entry := range list.Servers[:4] {
		viewers = append(viewers, startViewer(t, []string{entry.URL}, "chess", ""))
		time.Sleep(500 * time.Millisecond) // It sets the join rate.
	}
	// The planner packs them after one ShrinkDelay without growth, which may follow one with growth. The third is for the drains.
	testwait.WaitUntil(t, placement.DefaultSettings().ShrinkDelay*3, func() error {
		firstServers, currentServers := make(map[string]bool), make(map[string]bool)
		for _, viewer := range viewers {
			currentServers[viewer.waitForMore(t, 1).Server] = true
			firstServers[viewer.listEvents()[0].Server] = true
		}
		if len(firstServers) < 3 || len(currentServers) != 1 {
			return fmt.Errorf("4 viewers began at %d servers and are served by %d, expected at least 3 and then 1", len(firstServers), len(currentServers))
		}
		return nil
	})
	checkViewersContinue(t, broadcast, viewers...)
	countServingServers := func() int {
		servers := make(map[string]bool)
		for _, entry := range list.Servers[:4] {
			servers[joinAt(t, entry.URL).Header.Get(api.HeaderServer)] = true
		}
		return len(servers)
	}
	for range 20 {
		countServingServers()
	}
	if actual := countServingServers(); actual != 4 {
		t.Errorf("4 viewers of a raid are served by %d servers, expected each by its entry server", actual)
	}
}

func TestPausedDirectoryNodeStopsNoJoinsOfAnotherRegion(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	paused, other := c.ListNodes(cluster.RoleDirectory, "region-0")[0], c.ListNodes(cluster.RoleDirectory, "region-1")[0]
	startBroadcast(t, c, "chess", broadcastOptions{URLs: []string{other.URL}})
	link, _, _ := strings.Cut(strings.TrimPrefix(joinAt(t, other.URL).Header.Get("Link"), "<"), ">")
	next, err := url.Parse(link)
	if err != nil {
		t.Fatal(err)
	}
	c.SignalNode(paused.ID, syscall.SIGSTOP)
	var resumes sync.WaitGroup
	for range 50 {
		resumes.Go(func() { // Any answer will do: the test is about the joins that follow.
			_, _, _ = requestStatus(t.Context(), http.MethodGet, paused.URL+chessLivePath+"?region=region-1&hops=3&token="+next.Query().Get(api.QueryToken), "", nil)
		})
	}
	t.Cleanup(resumes.Wait)
	time.Sleep(4 * time.Second) // The duration of the fault.
	c.SignalNode(paused.ID, syscall.SIGCONT)
	for range 10 {
		time.Sleep(100 * time.Millisecond)
		joinAt(t, other.URL)
		joinAt(t, paused.URL)
	}
}

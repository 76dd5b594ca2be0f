package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// sumUsage adds the minutes of stream from start until now.
func sumUsage(t *testing.T, admin *client.Admin, stream string, start time.Time) (byteCount int64, viewerSeconds float64, missingServers []string) {
	t.Helper()
	for minute := start.Truncate(time.Minute); minute.Before(time.Now()); minute = minute.Add(time.Minute) {
		usage, err := admin.GetUsage(t.Context(), minute)
		if err != nil {
			t.Fatal(err)
		}
		missingServers = usage.MissingServers
		for _, row := range usage.Streams {
			if row.Stream == stream {
				byteCount, viewerSeconds = byteCount+row.Bytes, viewerSeconds+row.ViewerSeconds
			}
		}
	}
	return byteCount, viewerSeconds, missingServers
}

func TestReadTokenListsViewersWithVideoAndTheirUsage(t *testing.T) {
	t.Parallel()
	c, start := testcluster.Start(t, testcluster.Options{}), time.Now()
	readToken, err := config.ReadAdminToken(devcluster.GetReadTokenPath(c.DataDirectory))
	reader, adminErr := client.NewAdmin(client.AdminOptions{DirectoryURLs: c.DirectoryURLs, Token: readToken})
	if err := errors.Join(err, adminErr); err != nil {
		t.Fatal(err)
	}
	adminURL := c.DirectoryURLs[0] + "/v1/admin/"
	for _, call := range [][]string{{http.MethodPost, "streams/a/key"}, {http.MethodDelete, "streams/a"}, {http.MethodPut, "streams/a/access"}, {http.MethodPost, "servers/server-0-0/drain"}} {
		waitForStatus(t, http.StatusForbidden, call[0], adminURL+call[1], readToken, "")
	}
	for _, path := range []string{"streams?sort=size", "streams?sort=viewers&after=a", "usage", "usage?minute=noon", "events?after=7"} {
		waitForStatus(t, http.StatusBadRequest, http.MethodGet, adminURL+path, readToken, "")
	}

	startBroadcast(t, c, "playlists", broadcastOptions{})
	watched := startBroadcast(t, c, "watched", broadcastOptions{})
	for range 3 {
		waitForStatus(t, http.StatusOK, http.MethodGet, openMediaPlaylist(t, c.DirectoryURLs[0]+"/hls/playlists/index.m3u8"), "", "")
	}
	for _, path := range []string{"live", "segments/1"} {
		waitForStatus(t, http.StatusOK, http.MethodHead, c.DirectoryURLs[0]+"/v1/streams/playlists/"+path, "", "")
	}
	joinedAt := time.Now()
	viewers := []*testViewer{startViewer(t, c.DirectoryURLs, "watched", "region-0"), startViewer(t, c.DirectoryURLs, "watched", "region-1")}
	testwait.WaitUntil(t, progressTimeout, func() error {
		page, err := reader.ListStreamsByViewers(t.Context(), "", 10)
		if err != nil || len(page.Streams) != 2 || page.Streams[0].Name != "watched" || page.Streams[0].ViewerCount != 2 {
			return errors.Join(err, fmt.Errorf("page = %+v, expected the stream with 2 viewers first", page))
		}
		if startedAt := page.Streams[0].StartedAt; page.Streams[1].ViewerCount != 0 || startedAt.Before(start) || startedAt.After(joinedAt) {
			t.Errorf("page = %+v, expected no viewer of the playlists, and a start between %v and %v", page, start, joinedAt)
		}
		return nil
	})
	if output := c.RunCommand("streams", "--top=1"); !regexp.MustCompile(`REJECTION\nwatched +2 [^\n]*$`).MatchString(output) {
		t.Errorf("bitlark streams --top=1 printed %q, expected only the stream with 2 viewers", output)
	}
	viewers[0].waitForMore(t, 6)
	watched.Stop()
	if err := watched.Publisher.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	saved := watched.listEvents()
	expectedBytes := int64(len(waitForStatus(t, http.StatusOK, http.MethodGet, fmt.Sprintf("%s/v1/streams/watched/segments/%d", c.DirectoryURLs[0], saved[0].Number), "", "")))
	checkUsage := func() error {
		receivedBytes, repeatedBytes := expectedBytes, int64(0)
		for _, viewer := range viewers {
			repeatedBytes += expectedBytes * int64(len(viewer.Retries.listEvents())) // A server may have sent the body of a request that has timed out.
			for _, delivery := range viewer.listEvents() {
				receivedBytes += int64(len(delivery.Body))
			}
		}
		maxSeconds := 2 * (time.Since(joinedAt) + time.Second).Seconds()
		byteCount, viewerSeconds, missing := sumUsage(t, reader, "watched", start)
		if byteCount < receivedBytes || byteCount > receivedBytes+repeatedBytes || viewerSeconds < 3 || viewerSeconds > maxSeconds || missing != nil {
			return fmt.Errorf("usage = %d bytes and %v viewer-seconds without %v, expected %d and 3 to %v from all servers", byteCount, viewerSeconds, missing, receivedBytes, maxSeconds)
		}
		return nil
	}
	testwait.WaitUntil(t, progressTimeout, checkUsage)
	if byteCount, viewerSeconds, _ := sumUsage(t, reader, "playlists", start); byteCount != 0 || viewerSeconds != 0 {
		t.Errorf("usage of the playlists = %d bytes and %v viewer-seconds, expected none", byteCount, viewerSeconds)
	}
	if output := c.RunCommand("usage"); !regexp.MustCompile(`\n\S+:00Z +watched +\d+ +[\d.]+ +(final|incomplete)`).MatchString(output) {
		t.Errorf("bitlark usage printed %q, expected a row of the watched stream", output)
	}

	server := viewers[0].listEvents()[0].Server
	c.StopNodes(server)
	testwait.WaitUntil(t, progressTimeout, func() error {
		if _, _, missing := sumUsage(t, reader, "watched", start); !slices.Equal(missing, []string{server}) {
			return fmt.Errorf("missing servers = %v, expected %s", missing, server)
		}
		return nil
	})
	c.RestartNodes(server)
	testwait.WaitUntil(t, progressTimeout, checkUsage)
}

func TestExampleSiteListsStreamsAndShowsGoLiveNotices(t *testing.T) {
	t.Parallel()
	browser, sitePath := startBrowser(t), filepath.Join(t.TempDir(), "site")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", sitePath, "bitlark.example/bitlark/examples/site").CombinedOutput(); err != nil {
		t.Fatalf("build the site: %v\n%s", err, output)
	}
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	for index, stream := range []string{"art", "baking", "chess"} {
		startBroadcast(t, c, stream, broadcastOptions{})
		for range index {
			startViewer(t, c.DirectoryURLs, stream, "")
		}
	}
	testwait.WaitUntil(t, progressTimeout, func() error { // The site shows a notice for each start that reaches the feed later.
		page, err := c.Admin.ListEvents(t.Context(), "")
		starts := slices.DeleteFunc(page.Events, func(event client.Event) bool { return event.Type != client.EventBroadcastStarted })
		if len(starts) != 3 {
			return errors.Join(err, fmt.Errorf("starts in the feed = %+v, expected 3", starts))
		}
		return nil
	})
	address := c.AllocateAddress()
	site, err := subprocess.StartProcess([]string{
		sitePath, "-listen=" + address, "-url=" + c.DirectoryURLs[0], "-token-file=" + devcluster.GetReadTokenPath(c.DataDirectory), "-page-size=2",
	}, devcluster.GetLogPath(c.DataDirectory, "site"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { subprocess.StopProcesses(progressTimeout, site) })
	testwait.WaitUntil(t, progressTimeout, func() error {
		page, err := c.Admin.ListStreamsByViewers(t.Context(), "", 2)
		if err != nil || len(page.Streams) != 2 || page.Streams[0].ViewerCount+page.Streams[1].ViewerCount != 3 {
			return errors.Join(err, fmt.Errorf("page = %+v, expected 3 viewers", page))
		}
		return nil
	})
	waitForStatus(t, http.StatusOK, http.MethodGet, "http://"+address, "", "")
	window := openWindow(t, browser, "http://"+address)
	waitForMatch(window, "#streams", `^chess 2 watching since .* UTC baking 1 watching since .* UTC$`)
	waitForMatch(window, "#connection", `are on`)

	directory := c.ListIDs(cluster.RoleDirectory)[0]
	c.KillNode(directory) // The site resumes the feed.
	c.RestartNodes(directory)
	dance := startBroadcast(t, c, "dance", broadcastOptions{})
	waitForMatch(window, "#notices", `^dance is live$`)
	window.saveScreenshot("example-site")
	if actual, expected := runInWindow(window, chromedp.Evaluate[string](`document.querySelector("#notices a").href`)), c.DirectoryURLs[0]+"/watch/dance"; actual != expected {
		t.Errorf("the notice links to %q, expected %q", actual, expected)
	}
	dance.Stop()
	if err := dance.Publisher.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	waitForMatch(window, "#notices", `^$`)
	nextURL := runInWindow(window, chromedp.Evaluate[string](`document.querySelector("#next").href`))
	waitForMatch(openWindow(t, browser, nextURL), "#streams", `art 0 watching since .* UTC$`)
}

func TestUsageNamesEachServerWhoseShareMayBeLost(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 6})
	ids, failedAt := c.ListIDs(cluster.RoleServer), time.Now()
	crashed, wiped, removed, restarted := ids[0], ids[1], ids[2], ids[3]
	c.KillNode(crashed)
	c.StopNodes(wiped, removed, restarted)
	c.WipeDisk(wiped)
	c.RestartNodes(crashed, wiped, restarted)
	testwait.WaitUntil(t, progressTimeout, func() error { return c.Admin.RemoveNode(t.Context(), removed) })
	testwait.WaitUntil(t, progressTimeout, func() error {
		usage, err := c.Admin.GetUsage(t.Context(), failedAt)
		if expected := ids[:3]; !usage.Incomplete || !slices.Equal(usage.LostServers, expected) || usage.MissingServers != nil {
			return errors.Join(err, fmt.Errorf("usage = %+v, expected an incomplete minute with the lost servers %v", usage, expected))
		}
		return nil
	})
}

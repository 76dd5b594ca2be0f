package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/access/signature"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/hlsplayer"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func startFollower(t *testing.T, c *testcluster.Cluster, stream, region string) *testViewer {
	t.Helper()
	viewer := startViewerWithOptions(t, client.ViewerOptions{DirectoryURLs: c.DirectoryURLs, Stream: stream, Region: region, FollowRaids: true})
	viewer.waitForCount(t, 1)
	return viewer
}

// checkStreamSequence waits until each viewer has watched the expected streams in that order, and stays at the last.
func checkStreamSequence(t *testing.T, expected string, viewers ...*testViewer) {
	t.Helper()
	for _, viewer := range viewers {
		compareSequence := func() error {
			var streams []string
			for _, delivery := range viewer.listEvents() {
				streams = append(streams, delivery.Stream)
			}
			if actual := strings.Join(slices.Compact(streams), " "); actual != expected {
				return fmt.Errorf("the viewer has watched %q with retries %v, expected %q", actual, viewer.Retries.listEvents(), expected)
			}
			return nil
		}
		testwait.WaitUntil(t, progressTimeout, compareSequence)
		viewer.waitForMore(t, 2)
		if err := compareSequence(); err != nil {
			t.Fatal(err)
		}
	}
}

func sumServerMetric(t *testing.T, c *testcluster.Cluster, name string) (sum int) {
	t.Helper()
	for _, server := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
		sum += int(readNodeMetric(t, server, name))
	}
	return sum
}

func announceRaid(t *testing.T, c *testcluster.Cluster, stream, target string, delay time.Duration) {
	t.Helper()
	if err := c.Admin.AnnounceRaid(t.Context(), stream, target, delay, 0); err != nil {
		t.Fatal(err)
	}
}

// waitForRaidHeader reloads playlistURL until it announces expected, which may be "".
func waitForRaidHeader(t *testing.T, playlistURL, expected string) {
	t.Helper()
	testwait.WaitUntil(t, progressTimeout, func() error {
		if response, _ := fetchURL(t, playlistURL); response.StatusCode != http.StatusOK || response.Header.Get(api.HeaderRaid) != expected {
			return fmt.Errorf("playlist = %s with headers %v, expected 200 with raid %q", response.Status, response.Header, expected)
		}
		return nil
	})
}

// buildSwitchURL returns the entry URL that switches the player of playlistURL to stream.
func buildSwitchURL(playlistURL, stream string) string {
	elements := strings.Split(playlistURL, "/")
	return fmt.Sprintf("http://%s/hls/%s/index.m3u8?token=%s&region=%s", elements[2], stream, elements[6], elements[8])
}

func TestAnnouncedRaidKeepsSlots(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 3})
	for _, stream := range []string{"first", "second", "third"} {
		startBroadcast(t, c, stream, broadcastOptions{})
	}
	raidURL := c.DirectoryURLs[0] + "/v1/admin/streams/first/raid"
	for _, body := range []string{
		``, `{}`, `[]`, `{"to": "FIRST"}`, `{"to": "a\r\nb"}`, `{"to": "second"} {}`, `{"to": "second", "delay": 5}`, `{"to": "` + strings.Repeat("a", 5000) + `"}`,
		`{"to": "second", "delay_seconds": -1}`, `{"to": "second", "delay_seconds": 601}`, `{"to": "second", "delay_seconds": "5"}`,
		`{"to": "second"}}, "delay_seconds": 5}`, `{"to": "second", "spread_seconds": -1}`, `{"to": "second", "spread_seconds": 11}`,
	} {
		waitForStatus(t, http.StatusBadRequest, http.MethodPost, raidURL, c.AdminToken, body)
	}
	waitForStatus(t, http.StatusBadRequest, http.MethodDelete, c.DirectoryURLs[0]+"/v1/admin/streams//raid", c.AdminToken, "")
	waitForStatus(t, http.StatusConflict, http.MethodPost, raidURL, c.AdminToken, `{"to": "unknown"}`)
	waitForStatus(t, http.StatusUnauthorized, http.MethodPost, raidURL, "", `{"to": "second"}`)
	waitForStatus(t, http.StatusUnauthorized, http.MethodDelete, raidURL, "", "")
	c.CheckCommandFails("404", "announce-raid", "unknown", "second")

	t.Log("A server that gains a viewer during the countdown copies the target.")
	followers := []*testViewer{startFollower(t, c, "first", "region-0"), startFollower(t, c, "first", "region-1")}
	ignoring := startViewer(t, c.DirectoryURLs, "first", "")
	waitForStatus(t, http.StatusAccepted, http.MethodPost, raidURL, c.AdminToken, `{"to": "SECOND", "delay_seconds": 600}`)
	var playlistURLs []string
	for _, server := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
		playlistURLs = append(playlistURLs, openMediaPlaylist(t, server.URL+"/hls/first/index.m3u8?hops=1"))
	}
	waitForCopies := func(announced string, expectedCount int) {
		t.Helper()
		testwait.WaitUntil(t, progressTimeout, func() error {
			for _, playlistURL := range playlistURLs {
				waitForRaidHeader(t, playlistURL, announced)
			}
			if status, err := c.Admin.GetStream(t.Context(), "second"); err != nil || len(status.Replicas) != expectedCount {
				return errors.Join(fmt.Errorf("replicas of the target = %+v, expected %d besides its holders", status.Replicas, expectedCount), err)
			}
			return nil
		})
	}
	waitForCopies("second", len(playlistURLs)-2)
	c.RunCommand("cancel-raid", "first")
	waitForCopies("", 0)

	t.Log("HLS viewers switch and leave with their slots, also through a redirect.")
	for _, playlistURL := range playlistURLs {
		switchedURL := openMediaPlaylist(t, buildSwitchURL(playlistURL, "third"))
		waitForRaidHeader(t, switchedURL, "")
		waitForStatus(t, http.StatusForbidden, http.MethodDelete, strings.Replace(switchedURL, "/s/", "/s/A", 1), "", "")
		waitForStatus(t, http.StatusNoContent, http.MethodDelete, switchedURL, "", "")
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		if slotCount := sumServerMetric(t, c, "bitlark_delivery_viewers"); slotCount != 3 {
			return fmt.Errorf("%d slots, expected 3", slotCount)
		}
		return nil
	})

	t.Log("Viewers follow a chain, and leave a cycle.")
	const placementRedirects = `bitlark_delivery_redirects_total{cause="placement"}`
	redirectCount := sumServerMetric(t, c, placementRedirects)
	announceRaid(t, c, "third", "first", 0)
	c.RunCommand("announce-raid", "first", "second", "--delay=2s", "--spread=500ms")
	announceRaid(t, c, "second", "third", 6*time.Second)
	checkStreamSequence(t, "first second third", followers...)
	checkStreamSequence(t, "first", ignoring, startFollower(t, c, "first", ""))
	if actual := sumServerMetric(t, c, placementRedirects); redirectCount == 0 || actual != redirectCount {
		t.Errorf("%d redirects before the raids and %d after them, expected some and no more", redirectCount, actual)
	}
	if slotCount, expiredCount := sumServerMetric(t, c, "bitlark_delivery_viewers"), sumServerMetric(t, c, "bitlark_delivery_expired_slots_total"); slotCount != 4 || expiredCount != 0 {
		t.Errorf("%d slots and %d expired ones, expected 4 and 0", slotCount, expiredCount)
	}
}

func TestAnnouncedRaidWithUnavailableTargetsAndFailedNodes(t *testing.T) {
	t.Parallel()
	secret, secretPath := []byte(strings.Repeat("s", 64)), filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(secretPath, secret, 0o600); err != nil {
		t.Fatal(err)
	}
	flags := []string{"--private-streams=private", "--playback-secret-file=" + secretPath}
	c := testcluster.Start(t, testcluster.Options{ServerCapacityMbps: 40, ServerFlags: flags, DirectoryFlags: flags})
	source, ending := startBroadcast(t, c, "source", broadcastOptions{}), startBroadcast(t, c, "ending", broadcastOptions{})
	startBroadcast(t, c, "private", broadcastOptions{})
	startBroadcast(t, c, "target", broadcastOptions{})
	var followers []*testViewer
	for range 5 {
		followers = append(followers, startFollower(t, c, "source", "region-1"))
	}
	endBroadcast := func(broadcast *testBroadcast) {
		broadcast.Stop()
		if err := broadcast.Publisher.Close(t.Context()); err != nil {
			t.Fatal(err)
		}
	}

	t.Log("Viewers stay if the target is private or has ended.")
	announceRaid(t, c, "source", "private", 0)
	followers[0].waitForMore(t, 4)
	announceRaid(t, c, "source", "ending", 4*time.Second)
	endBroadcast(ending)
	followers[0].waitForMore(t, 10)
	checkStreamSequence(t, "source", followers...)
	for _, viewer := range followers {
		if skippedCount, retries := viewer.checkDeliveries(t, source), viewer.Retries.listEvents(); skippedCount > 0 || len(retries) != 1 {
			t.Errorf("viewer skipped %d segments and retried after %v, expected only the private target's 403", skippedCount, retries)
		}
	}

	t.Log("An HLS viewer with a signature switches into a private stream and out of it.")
	playlistURL := openMediaPlaylist(t, c.DirectoryURLs[0]+"/hls/source/index.m3u8")
	waitForStatus(t, http.StatusForbidden, http.MethodGet, buildSwitchURL(playlistURL, "private"), "", "")
	signed := signature.CreateSignature(secret, "private", time.Now().Add(time.Hour))
	playlistURL = openMediaPlaylist(t, buildSwitchURL(playlistURL, "private")+"&hops=1&signature="+signed)
	playlistURL = openMediaPlaylist(t, buildSwitchURL(playlistURL, "target")+"&hops=1")
	if actual, expected := sumServerMetric(t, c, "bitlark_delivery_viewers"), len(followers)+1; actual != expected {
		t.Errorf("%d slots, expected %d", actual, expected)
	}
	waitForStatus(t, http.StatusNoContent, http.MethodDelete, playlistURL, "", "")

	t.Log("The end of the source ends the countdown.")
	announceRaid(t, c, "source", "target", api.MaxRaidDelay)
	followers[0].waitForMore(t, 2)
	endBroadcast(source)
	checkStreamSequence(t, "source target", followers...)

	t.Log("A raid onto a bitrate that one server cannot carry survives the loss of its directory node and a server's restart.")
	startBroadcast(t, c, "large", broadcastOptions{BitrateBps: 8e6})
	announceRaid(t, c, "target", "large", 5*time.Second)
	c.KillNode(c.ListNodes(cluster.RoleDirectory, "region-0")[0].ID)
	server := followers[0].waitForMore(t, 1).Server
	c.KillNode(server)
	c.RestartNodes(server)
	checkStreamSequence(t, "source target large", followers...)
}

func TestSpilledViewersReturnOnce(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ServerCapacityMbps: 10})
	startBroadcast(t, c, "show", broadcastOptions{})
	isSpilled := func(delivery receivedDelivery) bool { return c.GetNode(delivery.Server).Region != "region-0" }
	var local []*testViewer
	native := startFollower(t, c, "show", "region-0")
	for ; !isSpilled(native.waitForCount(t, 1)); native = startFollower(t, c, "show", "region-0") {
		local = append(local, native)
	}
	hls, player := new(testViewer), hlsplayer.NewPlayer(client.ViewerOptions{DirectoryURLs: c.DirectoryURLs, Stream: "show", Region: "region-0"})
	peertest.StartService(t, func(ctx context.Context) error {
		for delivery, err := player.ReceiveSegment(ctx); err == nil; delivery, err = player.ReceiveSegment(ctx) {
			hls.appendEvent(receivedDelivery{delivery, time.Now()})
		}
		return nil
	})
	if first := hls.waitForCount(t, 1); !isSpilled(first) {
		t.Fatalf("the HLS viewer of a full region is on %s, expected another region", first.Server)
	}
	for _, viewer := range local {
		if err := viewer.Viewer.Close(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	for name, viewer := range map[string]*testViewer{"native": native, "HLS": hls} {
		testwait.WaitUntil(t, 2*progressTimeout, func() error {
			if isSpilled(viewer.waitForMore(t, 1)) {
				return fmt.Errorf("the %s viewer is still outside its region", name)
			}
			return nil
		})
		viewer.waitForMore(t, 6)
		deliveries := viewer.listEvents()
		hasGap := slices.ContainsFunc(deliveries, func(delivery receivedDelivery) bool { return delivery.Gap.CountSegments() > 0 })
		if changes := slices.CompactFunc(deliveries, func(a, b receivedDelivery) bool { return isSpilled(a) == isSpilled(b) }); len(changes) != 2 || hasGap {
			t.Errorf("the %s viewer changed its region %d times (with a gap: %t), expected once without a gap", name, len(changes)-1, hasGap)
		}
	}
}

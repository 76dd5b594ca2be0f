package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/timeouts"
)

// signPlayback uses the secret that `bitlark dev` has created.
func signPlayback(c *testcluster.Cluster, stream string) string {
	return c.RunCommand("sign", stream, "--viewer=user-7", "--format=signature", "--playback-secret-file="+c.PlaybackSecretFile)
}

// listPlaybackRoutes reads the patterns from the source of package api, so that a new route needs no entry here.
func listPlaybackRoutes(t *testing.T) (patterns []string) {
	paths, _ := filepath.Glob("../../internal/api/*.go")
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`Route\w+ += "(.*)"`).FindAllSubmatch(source, -1) {
			if pattern := string(match[1]); access.IsPlaybackRoute(pattern) {
				patterns = append(patterns, pattern)
			}
		}
	}
	if !slices.Contains(patterns, api.RouteLive) {
		t.Fatalf("playback routes = %q, expected at least %q", patterns, api.RouteLive)
	}
	return patterns
}

func TestEveryPlaybackRouteRefusesAPrivateOrTakenDownStream(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	uploader := &partUploader{t: t, testBroadcast: &testBroadcast{Key: c.CreateKey("chess")}, baseURL: c.DirectoryURLs[0], broadcastID: "first"}
	for range 3 {
		uploader.uploadPart(true)
	}
	// Each URL first succeeds, so that a later refusal chesss the access check and no mistake of this test.
	var urls []string
	for _, id := range c.ListIDs(cluster.RoleServer, cluster.RoleDirectory) {
		baseURL := c.GetNode(id).URL
		session := strings.Split(openMediaPlaylist(t, baseURL+"/hls/chess/rewind.m3u8"), "/")
		for _, pattern := range listPlaybackRoutes(t) {
			for _, file := range []string{"media.m3u8", "2.ts", "2.0.ts"} {
				url := baseURL + strings.NewReplacer("GET ", "", "{stream}", "chess", "{number}", "2", "{part}", "0", "{name}", "segment.ts",
					"{token}", session[6], "{first}", "0", "{region}", session[8], "{file}", file).Replace(pattern) + "?start=2020-01-01T00:00:00Z"
				if !slices.Contains(urls, url) {
					waitForSuccess(t, url)
					urls = append(urls, url)
				}
			}
		}
	}
	checkRefusals := func(query string, expectedStatuses ...int) {
		t.Helper()
		deadline := time.Now().Add(timeouts.FreshnessBound)
		for _, url := range urls {
			testwait.WaitUntil(t, progressTimeout, func() error {
				isDue := time.Now().After(deadline)
				status, body, _ := requestStatus(t.Context(), http.MethodGet, url+query, "", nil)
				if status/100 == 2 && isDue {
					t.Fatalf("GET %s = %d %.100q, %v after the call", url+query, status, body, timeouts.FreshnessBound)
				} else if !slices.Contains(expectedStatuses, status) {
					return fmt.Errorf("GET %s = %d %.200q, expected one of %v", url+query, status, body, expectedStatuses)
				}
				return nil
			})
		}
	}

	c.RunCommand("access", "chess", "private")
	checkRefusals("", http.StatusForbidden)
	checkRefusals("&signature="+signPlayback(c, "other"), http.StatusForbidden)
	signedQuery := "&signature=" + signPlayback(c, "chess")
	for _, url := range urls {
		waitForSuccess(t, url+signedQuery)
	}
	c.RunCommand("takedown", "chess")
	checkRefusals(signedQuery, http.StatusNotFound, http.StatusGone)
}

func TestPrivateStreamStopsUnsignedViewersAndKeepsRenewedOnes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	broadcast := startBroadcast(t, c, "show", broadcastOptions{})
	options := client.ViewerOptions{DirectoryURLs: c.DirectoryURLs, Stream: "show"}
	unsigned, err := client.NewViewer(options)
	if err != nil {
		t.Fatal(err)
	}
	defer unsigned.Close(t.Context())
	if _, err := unsigned.ReceiveSegment(t.Context()); err != nil {
		t.Fatal(err)
	}
	options.Signature = "1-expired"
	renewed := startViewerWithOptions(t, options)
	renewed.waitForCount(t, 1)
	renewed.Viewer.SetSignature(signPlayback(c, "show"))

	c.RunCommand("access", "show", "private")
	deadline := time.Now().Add(timeouts.FreshnessBound)
	for err == nil && time.Now().Before(deadline) {
		_, err = unsigned.ReceiveSegment(t.Context())
	}
	if problem, _ := errors.AsType[*client.Problem](err); problem == nil || problem.Status != http.StatusForbidden {
		t.Errorf("error of the unsigned viewer = %v, expected status 403", err)
	}
	if summary, err := c.Admin.GetStreamHealth(t.Context(), "show"); !summary.Private {
		t.Errorf("health = %+v, %v; expected a private stream", summary, err)
	}
	renewed.waitForMore(t, 2)
	renewed.checkNoSkipOrRetry(t, broadcast)
	c.RunCommand("access", "show", "public")
	waitForSuccess(t, c.DirectoryURLs[1]+"/v1/streams/show/live")
}

func TestAccessCallIsRefusedIfTheSettingsExcludeIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, DirectoryFlags: []string{"--playback-secret-file="}})
	c.CheckCommandFails("no node has a playback secret", "access", "show", "private")
	for _, body := range []string{"", "{}", `{"private": "yes"}`, `{"privat": true}`} {
		waitForStatus(t, http.StatusBadRequest, http.MethodPut, c.DirectoryURLs[0]+"/v1/admin/streams/show/access", c.AdminToken, body)
	}
	const directoryID = "directory-0-0"
	c.KillNode(directoryID)
	c.SetFlags(directoryID, "--private-streams=paid-*", "--playback-secret-file="+writeTestFile(t, filepath.Join(t.TempDir(), "secret"), "the-playback-secret"))
	c.RestartNodes(directoryID)
	c.CheckCommandFails("matches a pattern of private-streams", "access", "paid-1", "public")
}

// One server is paused during the call and then cut off from etcd, so it learns of the change only from its lease.
func TestServerWithoutEtcdAppliesAChangeOfAccess(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	outdated, etcdAddress := c.GetNode("server-0-0"), c.AllocateAddress()
	cutEtcdLink := startSeverableProxy(t, etcdAddress, strings.TrimPrefix(c.GetFlag(etcdID, "client-url"), "https://"))
	c.KillNode(outdated.ID)
	c.SetFlags(outdated.ID, "--etcd-endpoints=https://"+etcdAddress)
	c.RestartNodes(outdated.ID)
	waitForUploadStatus(t, c, http.StatusCreated, "show", c.CreateKey("show"), "first", 0)
	segmentURL := outdated.URL + "/v1/streams/show/segments/1"
	waitForSuccess(t, segmentURL)

	c.SignalNode(outdated.ID, syscall.SIGSTOP)
	cutEtcdLink()
	c.RunCommand("access", "show", "private")
	time.Sleep(timeouts.FreshnessBound - timeouts.HeaderDeadline) // The call has waited for the rest.
	c.SignalNode(outdated.ID, syscall.SIGCONT)
	if status, body, _ := requestStatus(t.Context(), http.MethodGet, segmentURL, "", nil); status != http.StatusServiceUnavailable && status != http.StatusForbidden {
		t.Fatalf("segment 1 = %d %s, expected 503 or 403", status, body)
	}
	waitForStatus(t, http.StatusForbidden, http.MethodGet, segmentURL, "", "")
	waitForSuccess(t, segmentURL+"?signature="+signPlayback(c, "show"))

	t.Log("A change that a majority misses is unconfirmed.")
	for _, id := range []string{"server-0-1", "server-0-2"} {
		c.SignalNode(id, syscall.SIGSTOP)
		defer c.SignalNode(id, syscall.SIGCONT)
	}
	c.CheckCommandFails(`["server-0-1" "server-0-2"] do not answer`, "access", "show", "private")
}

func TestPrivateStreamStaysPrivateAfterARestoreOfAnEarlierBackup(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	backupPath, members := filepath.Join(t.TempDir(), "backup.json"), c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	waitForUploadStatus(t, c, http.StatusCreated, "paid-1", c.CreateKey("paid-1"), "first", 0)
	c.RunCommand("etcd", "backup", backupPath)
	c.RunCommand("access", "paid-1", "private")
	for _, id := range append([]string{etcdID}, members...) {
		c.KillNode(id)
	}
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID)
	c.RunCommand("etcd", "restore", backupPath)
	c.RestartNodes(members...)
	waitForHistoryLostGauge(t, c, 0)
	for _, id := range members {
		waitForSuccess(t, c.GetNode(id).URL+"/v1/streams/paid-1/segments/1?signature="+signPlayback(c, "paid-1"))
		checkUnsignedRequestsFail(t, c, id)
	}
}

func TestStreamBecomesPublicOnlyWithItsVersion(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	c.RunCommand("access", "show", "private")
	waitForStatus(t, http.StatusPreconditionRequired, http.MethodPut, c.DirectoryURLs[0]+"/v1/admin/streams/show/access", c.AdminToken, `{"private": false}`)
	if summary, err := c.Admin.GetStreamHealth(t.Context(), "show"); !summary.Private {
		t.Errorf("health after a call without a version = %+v, %v; expected a private stream", summary, err)
	}
}

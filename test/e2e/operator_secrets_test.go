package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestClusterSecretRotatesUnderLoad(t *testing.T) {
	t.Parallel()
	const oldSecret, newSecret = "the-old-cluster-secret\n", "the-new-cluster-secret\n"
	dataDirectory := t.TempDir()
	secretPath := writeTestFile(t, filepath.Join(dataDirectory, "cluster-secret"), oldSecret)
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3, DataDirectory: dataDirectory})
	load := startCheckedLoad(t, c, 2, 6)
	for _, content := range []string{oldSecret + newSecret, newSecret + oldSecret, newSecret} {
		writeTestFile(t, secretPath, content)
		for _, node := range c.Nodes {
			c.StopNodes(node.ID)
			c.RestartNodes(node.ID)
		}
		load.waitForProgress()
	}
	load.checkPromises(c.DirectoryURLs[0])
}

func startPrivateCluster(t *testing.T, flags ...string) *testcluster.Cluster {
	t.Setenv("BITLARK_PLAYBACK_SECRET_FILE", writeTestFile(t, filepath.Join(t.TempDir(), "playback-secret"), "the-playback-secret"))
	flags = append(flags, "--private-streams=paid-*")
	return testcluster.Start(t, testcluster.Options{ServerFlags: flags, DirectoryFlags: flags})
}

func TestPrivateStreamPlaysOnlyWithASignature(t *testing.T) {
	c := startPrivateCluster(t)
	startDemoWithHistory(t, c, "paid-1", 3)
	c.GetStream("paid-1")
	signature := c.RunCommand("sign", "paid-1", "--format=signature")
	for _, id := range c.ListIDs(cluster.RoleDirectory, cluster.RoleServer) {
		for _, path := range []string{"/v1/streams/paid-1/segments/1", "/v1/streams/paid-1/live", "/hls/paid-1/index.m3u8", "/hls/paid-1/rewind.m3u8"} {
			if response, _ := fetchURL(t, c.GetNode(id).URL+path); response.StatusCode != http.StatusForbidden {
				t.Errorf("unsigned %s at %s = %d, expected 403", path, id, response.StatusCode)
			}
		}
		if response, body := fetchURL(t, c.GetNode(id).URL+"/v1/streams/paid-1/segments/1?signature="+signature); response.StatusCode != http.StatusOK {
			t.Errorf("signed window fetch at %s = %d %s, expected 200", id, response.StatusCode, body)
		}
	}
	c.CheckCommandFails("is private", "watch", "paid-1")

	// Every server that has one of the viewers is drained, so each of them moves.
	browser, entryURL := startBrowser(t), c.RunCommand("sign", "paid-1")
	players := map[string]videoPlayer{
		"ffmpeg":     startPipePlayer(t, "ffmpeg", "-v", "warning", "-nostdin", "-i", entryURL, "-map", "0:v", "-s", "256x144", "-f", "rawvideo", "-"),
		"watch page": openBrowserPlayer(t, browser, c.RunCommand("sign", "paid-1", "--format=page")),
	}
	watch := startExternalProgram(t, testcluster.GetBinaryPath("bitlark"), "watch", "paid-1", "--url="+c.DirectoryURLs[0], "--signature="+signature)
	waitForPlayback(t, "signed", players, time.Second)
	for _, server := range waitForAudience(t, c, "paid-1", 3) {
		testwait.WaitUntil(t, progressTimeout, func() error { // The drain itself lasts while ffmpeg keeps asking.
			if status, err := c.Admin.DrainServer(t.Context(), server); err != nil || status.ViewerCount > 0 {
				return errors.Join(fmt.Errorf("%s has %d viewers", server, status.ViewerCount), err)
			}
			return nil
		})
	}
	waitForPlayback(t, "after the drain", players, 7*time.Second)
	if output := watch.readOutput(); strings.Contains(output, "retrying") || strings.Contains(output, "error") || strings.Contains(output, "skipped") {
		t.Errorf("output of watch = %s", output)
	}

	session := openHLSSession(t, c.RunCommand("sign", "paid-1", "--valid-for=3s"))
	if response, _ := fetchURL(t, regexp.MustCompile(`~[^/]*`).ReplaceAllString(session.playlistURL, "")); response.StatusCode != http.StatusForbidden {
		t.Errorf("playlist with a token but no signature = %d, expected 403", response.StatusCode)
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		if _, body := fetchURL(t, session.playlistURL); !strings.Contains(body, "signature expired") {
			return fmt.Errorf("playlist after the expiry = %s", body)
		}
		return nil
	})
}

func TestCredentialsNeverReachLogsOrMetrics(t *testing.T) {
	c := startPrivateCluster(t, "--log-level=debug")
	broadcast := startBroadcast(t, c, "paid-1", broadcastOptions{})
	clusterSecret, err := os.ReadFile(c.GetFlag("server-0-0", "secret-file"))
	if err != nil {
		t.Fatal(err)
	}
	signature := c.RunCommand("sign", "paid-1", "--format=signature")
	response, _ := fetchURL(t, c.DirectoryURLs[0]+"/v1/streams/paid-1/live?signature="+signature)
	link, err := url.Parse(strings.TrimSuffix(strings.TrimPrefix(response.Header.Get("Link"), "<"), `>; rel="next"`))
	if err != nil {
		t.Fatal(err)
	}
	const wrongKey = "KEYOFANOTHERSTREAM"
	token, otherKey := link.Query().Get("token"), c.CreateKey("encoder")

	// Each credential is sent in valid and invalid requests, to a whole cluster and then to one that
	// has lost its holders and etcd.
	sendRequests := func(ids ...string) {
		var requests sync.WaitGroup
		for _, id := range ids {
			for _, route := range []string{
				"PUT /ingest/encoder/" + otherKey + "/1/index0.ts", "PUT /ingest/encoder/" + otherKey + "/index.m3u8", "PUT /ingest/encoder/" + otherKey,
				"PUT /ingest/encoder/" + wrongKey + "/index0.ts", "PUT /v1/streams/paid-1/broadcasts/second/segments/0",
				"GET " + link.RequestURI(), "DELETE " + link.RequestURI(), "GET " + link.RequestURI() + "&%zz",
				"GET /v1/streams/paid-1/segments/1?signature=" + signature, "GET /hls/paid-1/s/" + token + "~" + signature + "/1/region-0/0.ts",
				"POST /v1/admin/streams/paid-1/key",
			} {
				requests.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
					defer cancel()
					method, target, _ := strings.Cut(route, " ")
					_, _, _ = requestStatus(ctx, method, c.GetNode(id).URL+target, broadcast.Key, []byte("not video")) // Any outcome may be logged.
				})
			}
		}
		requests.Wait()
	}
	sendRequests("directory-0-0", "server-0-0")
	broadcast.Stop()
	for _, id := range []string{"metadata-0", "directory-1-0", "server-0-0", "server-0-1", "server-1-0"} {
		c.KillNode(id)
	}
	sendRequests("directory-0-0", "server-1-1")

	outputs := map[string]string{"dev": c.ReadLog("dev")}
	for _, node := range c.Nodes {
		outputs[node.ID] = c.ReadLog(node.ID) + strings.Join(node.Argv, " ")
	}
	for _, id := range []string{"directory-0-0", "server-1-1"} {
		_, outputs["metrics of "+id] = fetchURL(t, c.GetNode(id).URL+"/metrics")
	}
	if !strings.Contains(outputs["directory-0-0"], `"level":"DEBUG"`) {
		t.Error("directory-0-0 has no debug message")
	}
	for name, credential := range map[string]string{
		"stream key": broadcast.Key, "ingest key": otherKey, "wrong key": wrongKey, "admin token": c.AdminToken, "viewer token": token,
		"cluster secret": strings.TrimSpace(string(clusterSecret)), "playback secret": "the-playback-secret", "signature": signature,
	} {
		for source, output := range outputs {
			if offset := strings.Index(output, credential); offset >= 0 {
				t.Errorf("%s has the %s: %.400s", source, name, output[max(offset-200, 0):])
			}
		}
	}
}

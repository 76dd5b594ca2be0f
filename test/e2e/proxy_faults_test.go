package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestProxiesLogNoCredentialOfAFailedAttempt(t *testing.T) {
	t.Parallel()
	const credential = "credential-0123456789"
	c := testcluster.Start(t, testcluster.Options{Regions: 1, TLS: true})
	for _, name := range []string{"nginx", "haproxy"} {
		proxyURL, proxy := startProxyProcess(t, c, name, filepath.Dir(c.CAFile))
		c.KillNode("directory-0-0")
		for _, path := range []string{"/v1/streams/paid/live?signature=" + credential, "/hls/paid/s/" + credential + "/1/east/media.m3u8", "/ingest/paid/" + credential + "/index0.ts"} {
			if response, _ := fetchURL(t, proxyURL+path); response.StatusCode < 500 {
				t.Fatalf("%s without a directory node answers %s with %d, expected a failed attempt", name, path, response.StatusCode)
			}
		}
		if output := proxy.readOutput(); strings.Contains(output, credential) {
			t.Errorf("output of %s has a credential:\n%s", name, output)
		}
		c.RestartNodes("directory-0-0")
	}
}

func TestNginxExcludesNoRunningDirectoryNode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, TLS: true})
	startBroadcast(t, c, "show", broadcastOptions{})
	proxyURL := startProxy(t, c, "nginx", filepath.Dir(c.CAFile))
	checkHealthy := func(cause string) {
		t.Helper()
		if response, _ := fetchURL(t, proxyURL+"/healthz"); response.StatusCode != http.StatusOK {
			t.Fatalf("status after %s = %d, expected 200", cause, response.StatusCode)
		}
	}
	for range 3 {
		if response, _ := fetchURL(t, proxyURL+"/v1/streams/show/live?campaign="+strings.Repeat("a", 7000)); response.StatusCode == http.StatusBadGateway {
			t.Error("status of a join with a long query = 502")
		}
	}
	checkHealthy("long queries")
	c.KillNode("directory-0-0")
	fetchURL(t, proxyURL+"/healthz")
	c.RestartNodes("directory-0-0")
	checkHealthy("a restart")
}

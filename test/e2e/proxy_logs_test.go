package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/testcluster"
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

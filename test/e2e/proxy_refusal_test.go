package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"

	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestNginxRepeatsAFileThatADirectoryNodeRefuses(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, TLS: true})
	var requestCount atomic.Int64
	directory := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && requestCount.Add(1)%2 == 1 {
			writer.WriteHeader(http.StatusBadGateway)
		}
	}))
	defer directory.Close()
	c.DirectoryURLs = []string{directory.URL}
	proxyURL := startProxy(t, c, "nginx", filepath.Dir(c.CAFile))
	for _, name := range []string{"index0.ts", "init.mp4"} {
		if status, _, err := requestStatus(t.Context(), http.MethodPut, proxyURL+"/ingest/show/key/"+name, "", []byte("video")); status != http.StatusOK {
			t.Errorf("status of %s = %d with error %v, expected the second node's 200", name, status, err)
		}
	}
}

// After an outage of all servers, every directory node is unhealthy until its next checks, and ffmpeg sends init.mp4 once.
func TestHAProxyForwardsAFileWhileNoDirectoryNodeIsHealthy(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, TLS: true})
	var checkCount atomic.Int64
	directory := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/healthz" {
			checkCount.Add(1)
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer directory.Close()
	c.DirectoryURLs = []string{directory.URL}
	proxyURL := startProxy(t, c, "haproxy", filepath.Dir(c.CAFile))
	testwait.WaitUntil(t, progressTimeout, func() error {
		if count := checkCount.Load(); count < 9 { // One is startProxy's. HAProxy has the node twice, and needs three.
			return fmt.Errorf("the node has had %d checks, expected 9", count)
		}
		return nil
	})
	for range 3 {
		if status, _, err := requestStatus(t.Context(), http.MethodPut, proxyURL+"/ingest/show/key/init.mp4", "", []byte("video")); status != http.StatusOK {
			t.Fatalf("status = %d with error %v, expected the node's 200", status, err)
		}
	}
}

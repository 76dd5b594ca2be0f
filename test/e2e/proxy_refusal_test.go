package e2e

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"

	"bitlark.example/bitlark/internal/testcluster"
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

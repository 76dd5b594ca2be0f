package e2e

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestProxySettingsCancelAnAbandonedAdminCall(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1, TLS: true})
	for _, name := range []string{"nginx", "haproxy"} {
		t.Run(name, func(t *testing.T) { checkAbandonedCallIsCanceled(t, c, name) })
	}
}

func checkAbandonedCallIsCanceled(t *testing.T, c *testcluster.Cluster, proxyName string) {
	ctx, abandonCall := context.WithCancel(t.Context())
	isCanceled := make(chan bool, 1)
	pausedNode := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodDelete {
			return
		}
		abandonCall()
		select {
		case <-request.Context().Done():
			isCanceled <- true
		case <-time.After(8 * time.Second): // Below each proxy's own timeout.
			isCanceled <- false
		}
	}))
	defer pausedNode.Close()
	c.DirectoryURLs = []string{pausedNode.URL}
	proxyURL := startProxy(t, c, proxyName, filepath.Dir(c.CAFile))
	if status, body, err := requestStatus(ctx, http.MethodDelete, proxyURL+"/v1/admin/streams/show", "", nil); ctx.Err() == nil {
		t.Fatalf("the request ended with %d %q %v before it reached the node", status, body, err)
	}
	if !<-isCanceled {
		t.Error("the proxy keeps the request at the node after its client has left")
	}
}

package directory_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

func TestCutOffNodeLetsAProxyChooseAnother(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, eastURL+"/ingest/chess/"+streamKey+"/index0.ts", strings.NewReader("video"))
		request.Header.Set("X-Forwarded-For", "192.0.2.1")
		node := f.directories[cluster.NodeID(request.Host)]
		f.lookUp(chessURL, http.StatusTemporaryRedirect)
		f.metadata.stopEtcd()
		time.Sleep(time.Minute)
		if err := node.CheckReachability(); err != nil {
			t.Fatalf("CheckReachability() in an etcd outage = %v, expected nil", err)
		}
		for _, server := range f.servers {
			time.AfterFunc(30*time.Second, server.pauseServer(t))
		}
		time.Sleep(15 * time.Second)
		response, sentAt := httptest.NewRecorder(), time.Now()
		node.mux.ServeHTTP(response, request)
		if elapsed := time.Since(sentAt); response.Code != http.StatusServiceUnavailable || elapsed > time.Second || node.CheckReachability() == nil {
			t.Errorf("the file got %d after %v, and CheckReachability() = %v; expected 503 within 1 s, and an error", response.Code, elapsed, node.CheckReachability())
		}
		time.Sleep(20 * time.Second)
		if err := node.CheckReachability(); err != nil {
			t.Errorf("CheckReachability() after the servers' return = %v, expected nil", err)
		}
	})
}

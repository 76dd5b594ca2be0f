package directory_test

import (
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

type flushRecorder struct {
	*httptest.ResponseRecorder
	flushedAt time.Time
}

func (r *flushRecorder) Flush() { r.flushedAt = cmp.Or(r.flushedAt, time.Now()) }

func TestCutOffNodeLetsAProxyChooseAnother(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, eastURL+"/ingest/chess/"+streamKey+"/init.mp4", strings.NewReader("video"))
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
		if node.CheckReachability() == nil {
			t.Error("CheckReachability() without a server = nil, expected an error")
		}
		// The proxy repeats the file elsewhere, so this node must not hold a second copy.
		mediaFile, mediaResponse, mediaSentAt := request.Clone(t.Context()), httptest.NewRecorder(), time.Now()
		mediaFile.URL.Path, mediaFile.Body = strings.Replace(request.URL.Path, "init.mp4", "index0.ts", 1), io.NopCloser(strings.NewReader("video"))
		node.mux.ServeHTTP(mediaResponse, mediaFile)
		if elapsed := time.Since(mediaSentAt); mediaResponse.Code != http.StatusBadGateway || elapsed > time.Second {
			t.Errorf("the media file ended with %d after %v, expected 502 within 1 s", mediaResponse.Code, elapsed)
		}
		response, sentAt := &flushRecorder{ResponseRecorder: httptest.NewRecorder()}, time.Now()
		node.mux.ServeHTTP(response, request)
		if delay := response.flushedAt.Sub(sentAt); response.Code != http.StatusBadGateway || delay.Abs() > time.Second {
			t.Errorf("the proxy got %d after %v, expected 502 within 1 s", response.Code, delay)
		}
		// The handler returns early only if a server has the file.
		if elapsed := time.Since(sentAt); elapsed < 14*time.Second || elapsed > 20*time.Second {
			t.Errorf("the node has held the file for %v, expected until the servers' return after 15 s", elapsed)
		}
		time.Sleep(time.Second)
		if err := node.CheckReachability(); err != nil {
			t.Errorf("CheckReachability() after the servers' return = %v, expected nil", err)
		}
	})
}

func TestSectionThatArrivesAtTheStartOfACutIsRefusedToItsProxy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.lookUp(chessURL, http.StatusTemporaryRedirect)
		for _, server := range f.servers {
			time.AfterFunc(30*time.Second, server.pauseServer(t))
		}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, eastURL+"/ingest/chess/"+streamKey+"/init.mp4", strings.NewReader("video"))
		request.Header.Set("X-Forwarded-For", "192.0.2.1")
		response, sentAt := &flushRecorder{ResponseRecorder: httptest.NewRecorder()}, time.Now()
		f.directories[cluster.NodeID(request.Host)].mux.ServeHTTP(response, request)
		if delay := response.flushedAt.Sub(sentAt); response.Code != http.StatusBadGateway || delay.Abs() > 10*time.Second {
			t.Errorf("the proxy got %d after %v, expected 502 within 10 s", response.Code, delay)
		}
	})
}

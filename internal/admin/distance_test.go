package admin

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

// silentBackupLinks reach only the owner.
type silentBackupLinks struct{ partitionedLinks }

func (l silentBackupLinks) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == "backup" {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return l.partitionedLinks.RoundTrip(request)
}

// A request through a distant follower takes three round trips of 400 ms, which is timeouts.PathAllowance.
func TestTakedownSucceedsFarFromEtcdWithASilentBackup(t *testing.T) {
	t.Parallel()
	var requestTime atomic.Int64
	options := metadatatest.StartEtcd(t, 1).NewOptions(t, cluster.Member{ID: "directory"})
	options.Dial = metadatatest.NewDelayedDial(func() time.Duration { return time.Duration(requestTime.Load()) })
	client := metadatatest.StartClient(t, options)
	record := metadata.StreamRecord{Stream: "show", Live: true, Owner: metadata.Holder{ID: "owner"}, Backup: metadata.Holder{ID: "backup"}}
	if _, _, err := client.SwapStream(t.Context(), record, metadata.SwapOptions{}); err != nil {
		t.Fatal(err)
	}
	owner, links := new(fakeRecipient), silentBackupLinks{partitionedLinks{handlers: make(map[string]http.Handler)}}
	links.handlers["owner"] = NewRevocationHandler(http.NotFoundHandler(), cluster.Member{ID: "owner"}, owner, links)
	mux, recorder := accesstest.NewMux(), httptest.NewRecorder()
	New(Options{Metadata: Revoker{Client: client, Transport: links}, Directory: new(commandCluster), Logger: slog.New(slog.DiscardHandler)}).RegisterRoutes(mux)

	requestTime.Store(int64(1200 * time.Millisecond))
	request := httptest.NewRequest(http.MethodDelete, "/v1/admin/streams/show", nil)
	request.Header.Set("Authorization", "Bearer "+accesstest.AdminToken)
	mux.ServeHTTP(recorder, request)
	if recorder.Code != http.StatusNoContent || !owner.isInformed.Load() {
		t.Errorf("takedown = %d %s, and the owner is informed = %t; expected 204 and true", recorder.Code, recorder.Body, owner.isInformed.Load())
	}
}

package admin

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// commandCluster serves the admin calls of a client with two URLs from a real etcd. It is also the only server.
type commandCluster struct {
	fakeNode
	etcd     *metadatatest.Etcd
	metadata *metadata.Client
	admin    *client.Admin
	public   http.Handler
	server   http.Handler
	// requests are all that the client has sent. Each function returns a new copy.
	requests []func() *http.Request
	// afterSuccess, unless nil, runs once after a successful request, whose response is then lost.
	afterSuccess func()
	drainCount   int
}

func (*commandCluster) CheckLive(context.Context, string) error { return nil }
func (c *commandCluster) StartDrainIfReplaceable(context.Context, int) error {
	c.drainCount++
	return nil
}

func (c *commandCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if request.URL.Host == "server" {
		c.server.ServeHTTP(recorder, request)
		return recorder.Result(), nil
	}
	body, _ := io.ReadAll(request.Body)
	copyRequest := func() *http.Request {
		copied := request.Clone(context.Background())
		copied.Body = io.NopCloser(bytes.NewReader(body))
		return copied
	}
	c.requests = append(c.requests, copyRequest)
	c.public.ServeHTTP(recorder, copyRequest())
	if run := c.afterSuccess; run != nil && recorder.Code < http.StatusMultipleChoices {
		c.afterSuccess = nil
		run()
		return nil, errors.New("the response is lost")
	}
	return recorder.Result(), nil
}

func addAdminToken(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Set("Authorization", "Bearer "+accesstest.AdminToken)
		next.ServeHTTP(writer, request)
	}
}

func newCommandCluster(t *testing.T) *commandCluster {
	c := &commandCluster{etcd: metadatatest.StartEtcd(t, 1)}
	mux := accesstest.NewMux()
	c.public = addAdminToken(mux)
	c.metadata = c.etcd.StartClient(t, cluster.Member{ID: "directory", Role: cluster.RoleDirectory, BootID: 1})
	New(Options{Transport: c, Metadata: c.metadata, Directory: c, Logger: slog.New(slog.DiscardHandler)}).RegisterRoutes(mux)
	mux.Handle(api.RouteRotateKey, access.ClassAdmin, api.NewJSONHandler(func(request *http.Request) (result api.KeyResult, err error) {
		result.Key, err = c.metadata.RotateKey(request.Context(), request.PathValue("stream"))
		return result, err
	}))
	var err error
	if c.admin, err = client.NewAdmin(client.AdminOptions{Token: accesstest.AdminToken, DirectoryURLs: []string{"http://first", "http://second"}, Transport: c}); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *commandCluster) replayRequests() {
	for _, copyRequest := range c.requests {
		c.public.ServeHTTP(httptest.NewRecorder(), copyRequest())
	}
}

// readStreamState returns the keys, takedowns and raids of all streams.
func (c *commandCluster) readStreamState(t *testing.T) []any {
	t.Helper()
	maintenance, err := metadata.NewMaintenance(c.etcd.NewOptions(t, cluster.Member{}))
	if err != nil {
		t.Fatal(err)
	}
	defer maintenance.Close()
	backup, err := maintenance.CreateBackup(t.Context(), time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	state := []any{backup}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.metadata.WatchRaids(ctx, func(raids map[string]api.Raid) { state = append(state, raids); cancel() })
	return state
}

func (c *commandCluster) listCalls(t *testing.T) map[string]func(stream string) error {
	return map[string]func(string) error{
		"key":      func(stream string) error { _, err := c.admin.RotateKey(t.Context(), stream); return err },
		"takedown": func(stream string) error { return c.admin.TakeDownStream(t.Context(), stream) },
		"raid":     func(stream string) error { return c.admin.AnnounceRaid(t.Context(), stream, "target", time.Minute, 0) },
		"cancel":   func(stream string) error { return c.admin.CancelRaid(t.Context(), stream) },
	}
}

func TestRepeatedAndLateCallsDoNotUndoLaterOnes(t *testing.T) {
	t.Parallel()
	c := newCommandCluster(t)
	calls := c.listCalls(t)
	for first, later := range map[string]string{"key": "takedown", "takedown": "key", "raid": "cancel", "cancel": "raid"} {
		var expected []any
		c.afterSuccess = func() {
			if err := calls[later](first); err != nil {
				t.Fatal(err)
			}
			expected = c.readStreamState(t)
		}
		if err := calls[first](first); err != nil {
			t.Fatal(err)
		}
		if actual := c.readStreamState(t); !reflect.DeepEqual(actual, expected) {
			t.Errorf("the retry of %s after %s changed %+v to %+v", first, later, expected, actual)
		}
		c.replayRequests()
		if actual := c.readStreamState(t); !reflect.DeepEqual(actual, expected) {
			t.Errorf("late copies of %s and %s changed %+v to %+v", first, later, expected, actual)
		}
	}
}

func TestRetriedRotationReturnsTheValidKey(t *testing.T) {
	t.Parallel()
	c := newCommandCluster(t)
	c.afterSuccess = func() {}
	key, err := c.admin.RotateKey(t.Context(), "s")
	c.replayRequests()
	if err := errors.Join(err, c.metadata.VerifyKey(t.Context(), "s", key)); err != nil {
		t.Errorf("key of a retried rotation: %v", err)
	}
}

func TestLateDrainAndRemovalSpareTheNextProcess(t *testing.T) {
	t.Parallel()
	c := newCommandCluster(t)
	for _, id := range []cluster.NodeID{"other-0", "other-1"} {
		c.etcd.StartClient(t, cluster.Member{ID: id, Role: cluster.RoleServer, BootID: 2})
	}
	waitForServer := func(bootID cluster.BootID, isLive bool) {
		testwait.WaitUntil(t, time.Minute, func() error {
			if member, _ := c.metadata.GetRoster().GetMember("server"); member.BootID != bootID || member.Live != isLive {
				return errors.New("the roster lacks the server's latest change")
			}
			return nil
		})
	}
	runServer := func(bootID cluster.BootID, useServer func()) {
		t.Run("process", func(t *testing.T) {
			self := cluster.Member{ID: "server", Role: cluster.RoleServer, BootID: bootID}
			c.server = NewServerHandler(self, c, nil, prometheus.NewRegistry())
			c.etcd.StartClient(t, self).RevokeLeaseOnExit()
			waitForServer(bootID, true)
			useServer()
		})
		waitForServer(bootID, false)
	}
	runServer(3, func() {
		if _, err := c.admin.DrainServer(t.Context(), "server"); err != nil {
			t.Error(err)
		}
	})
	if err := c.admin.RemoveNode(t.Context(), "server"); err != nil {
		t.Fatal(err)
	}
	runServer(4, c.replayRequests)
	c.replayRequests()
	if c.drainCount != 1 {
		t.Errorf("%d drains have started, expected 1", c.drainCount)
	}
	if _, found := c.etcd.StartClient(t, cluster.Member{ID: "reader"}).GetRoster().GetMember("server"); !found {
		t.Error("a late removal deleted the registration of the server's next process")
	}
}

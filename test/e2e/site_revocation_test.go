package e2e

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestRevocationsReachHoldersWithoutEtcd(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	servers := c.ListIDs(cluster.RoleServer)
	getUploadURL := func(id string, index int) string {
		return fmt.Sprintf("%s/v1/streams/show/broadcasts/run/segments/%d", c.GetNode(id).URL, index)
	}
	checkNotSaved := func(key string, index int) {
		t.Helper()
		for _, id := range servers {
			// A server that has never cached the key waits for etcd.
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			status, _, _ := requestStatus(ctx, http.MethodPut, getUploadURL(id, index), key, []byte("revoked"))
			if cancel(); status == http.StatusOK || status == http.StatusCreated {
				t.Fatalf("upload with a revoked key at %s = %d, expected a refusal", id, status)
			}
		}
	}
	oldKey := c.CreateKey("show")
	hasStarted := t.Run("while the servers' link to etcd exists", func(t *testing.T) {
		proxyAddress := c.AllocateAddress()
		startDelayProxy(t, proxyAddress, strings.TrimPrefix(c.GetFlag(etcdID, "client-url"), "https://"), new(atomic.Int64))
		c.StopNodes(servers...)
		for _, id := range servers {
			c.SetFlags(id, "--etcd-endpoints=https://"+proxyAddress)
		}
		c.RestartNodes(servers...)
		waitForUploadStatus(t, c, http.StatusCreated, "show", oldKey, "run", 0)
	})
	if !hasStarted {
		return
	}

	newKey := c.CreateKey("show")
	checkNotSaved(oldKey, 1)
	waitForUploadStatus(t, c, http.StatusCreated, "show", newKey, "run", 2)

	requireNoError(t, c.Admin.TakeDownStream(t.Context(), "show"))
	checkNotSaved(newKey, 3)
	for _, id := range c.ListIDs(cluster.RoleServer, cluster.RoleDirectory) {
		waitForStatus(t, http.StatusGone, http.MethodGet, c.GetNode(id).URL+"/v1/streams/show/segments/1", "", "")
		if status, _, _ := requestStatus(t.Context(), http.MethodGet, c.GetNode(id).URL+"/v1/streams/show/live", "", nil); status == http.StatusOK {
			t.Errorf("join at %s after the takedown = 200, expected a refusal", id)
		}
	}
}

package e2e

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testcluster"
	"bitlark.example/bitlark/internal/testwait"
)

// The paused servers miss the takedown as partitioned ones would.
func TestTakedownThatAMajorityMissesIsUnconfirmedAndNamesThem(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	waitForUploadStatus(t, c, http.StatusCreated, "show", c.CreateKey("show"), "first", 0)
	backup := c.GetStream("show").Backup
	majority := slices.DeleteFunc(c.ListIDs(cluster.RoleServer), func(id string) bool { return id == backup })
	for _, id := range majority {
		c.SignalNode(id, syscall.SIGSTOP)
	}
	status, body, err := requestStatus(t.Context(), http.MethodDelete, c.DirectoryURLs[0]+"/v1/admin/streams/show", c.AdminToken, nil)
	for _, id := range majority {
		if status != http.StatusServiceUnavailable || !strings.Contains(string(body), id) {
			t.Errorf("takedown = %d %s %v, expected a 503 that names %s", status, body, err, id)
		}
		c.SignalNode(id, syscall.SIGCONT)
	}
	c.RunCommand("takedown", "show")
}

func TestRevocationsAreConfirmedAfterACrashOfBothHolders(t *testing.T) {
	t.Parallel()
	for name, revoke := range map[string]func(*testing.T, *testcluster.Cluster) error{
		"takedown": func(t *testing.T, c *testcluster.Cluster) error { return c.Admin.TakeDownStream(t.Context(), "show") },
		"rotation": func(t *testing.T, c *testcluster.Cluster) error {
			_, err := c.Admin.RotateKey(t.Context(), "show")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 4})
			waitForUploadStatus(t, c, http.StatusCreated, "show", c.CreateKey("show"), "first", 0)
			stream := c.GetStream("show")
			c.KillNode(stream.Owner)
			c.KillNode(stream.Backup)
			killedAt := time.Now()
			testwait.WaitUntil(t, progressTimeout, func() error { return revoke(t, c) })
			t.Logf("The %s was confirmed after %v.", name, time.Since(killedAt))
		})
	}
}

package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestStoredTakedownRevokesItsKeyAfterARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key, backupPath := c.CreateKey("show"), filepath.Join(t.TempDir(), "backup.json")
	c.RunCommand("etcd", "backup", backupPath)
	c.RunCommand("takedown", "show")
	for _, id := range c.ListIDs(cluster.RoleServer) {
		waitForStateFile(t, c, id, "key-table.log", "show", true)
	}
	ids := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	for _, id := range append([]string{etcdID}, ids...) {
		c.KillNode(id)
	}
	c.ReplaceDisk(etcdID, t.TempDir())
	c.RestartNodes(etcdID)
	c.RunCommand("etcd", "restore", backupPath)
	c.RestartNodes(ids...)

	var status int
	testwait.WaitUntil(t, progressTimeout, func() (err error) {
		status, _, err = requestStatus(t.Context(), http.MethodPut, c.DirectoryURLs[0]+"/v1/streams/show/broadcasts/revoked/segments/0", key, []byte("x"))
		if status == http.StatusServiceUnavailable {
			return fmt.Errorf("upload = %d, expected a final status", status)
		}
		return err
	})
	if status != http.StatusUnauthorized {
		t.Errorf("upload with the revoked key = %d, expected 401", status)
	}
	waitForUploadStatus(t, c, http.StatusCreated, "show", c.CreateKey("show"), "next", 0)
}

func TestKeyInUseOutlastsARestoreDuringAPauseOfAllNodes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	backupPath := filepath.Join(t.TempDir(), "backup.json")
	c.RunCommand("etcd", "backup", backupPath)
	key, ids := c.CreateKey("show"), c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	waitForUploadStatus(t, c, http.StatusCreated, "show", key, "first", 0)
	for _, id := range ids {
		c.SignalNode(id, syscall.SIGSTOP)
	}
	c.KillNode(etcdID)
	c.ReplaceDisk(etcdID, t.TempDir())
	c.RestartNodes(etcdID)
	c.RunCommand("etcd", "restore", backupPath)
	for _, id := range ids {
		c.SignalNode(id, syscall.SIGCONT)
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		for _, id := range ids {
			if startCount := strings.Count(c.ReadLog(id), "node started"); startCount < 2 {
				return fmt.Errorf("start count of %s = %d, expected 2", id, startCount)
			}
		}
		return nil
	})
	waitForUploadStatus(t, c, http.StatusCreated, "show", key, "first", 1)
}

func TestUnusedFirstKeyOutlastsARestoreOfAnEarlierBackup(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	earlierKey, backupPath := c.CreateKey("earlier"), filepath.Join(t.TempDir(), "backup.json")
	c.RunCommand("etcd", "backup", backupPath)
	key := c.CreateKey("show")
	c.KillNode(etcdID)
	c.ReplaceDisk(etcdID, t.TempDir())
	c.RestartNodes(etcdID)
	c.RunCommand("etcd", "restore", backupPath)
	waitForUploadStatus(t, c, http.StatusCreated, "earlier", earlierKey, "first", 0)
	var status int
	testwait.WaitUntil(t, progressTimeout, func() (err error) {
		status, _, err = requestStatus(t.Context(), http.MethodPut, c.DirectoryURLs[0]+"/v1/streams/show/broadcasts/first/segments/0", key, []byte("content"))
		if status >= http.StatusInternalServerError {
			return fmt.Errorf("status of the upload = %d, expected a final one", status)
		}
		return err
	})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if status != http.StatusCreated {
			t.Errorf("status of an upload with the first key = %d, expected 201", status)
		}
	})
}

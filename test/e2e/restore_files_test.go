package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// The nodes start again within their processes, while the files that they have read are being replaced.
func TestRestoreMakesNoNodeReadItsFilesAgain(t *testing.T) {
	c, directory := testcluster.Start(t, testcluster.Options{Regions: 1}), t.TempDir()
	members, backupPath := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory), filepath.Join(directory, "backup.json")
	authority := issueCertificate(t, nil, 1, filepath.Join(directory, "authority"))
	internal := issueCertificate(t, authority, 2, filepath.Join(directory, "internal"))
	regionMapPath := filepath.Join(directory, "regions.yaml")
	writeTestFile(t, regionMapPath, "region-0: [10.0.0.0/8]\n")
	c.StopNodes(members...)
	c.SetFlags("directory-0-0", "--region-map-file="+regionMapPath)
	for _, id := range members {
		c.SetFlags(id, "--peer-ca-file="+authority.certPath, "--peer-cert-file="+internal.certPath, "--peer-key-file="+internal.keyPath)
	}
	c.RestartNodes(members...)
	key := c.CreateKey("chess")
	c.RunCommand("etcd", "backup", backupPath)

	for _, path := range []string{internal.keyPath, authority.certPath, regionMapPath} {
		writeTestFile(t, path, "[incomplete")
	}
	c.KillNode("metadata-0")
	c.WipeDisk("metadata-0")
	c.RestartNodes("metadata-0")
	waitForLogs := func(message string, expectedCount int, ids ...string) {
		testwait.WaitUntil(t, progressTimeout, func() error {
			for _, id := range ids {
				if count := strings.Count(c.ReadLog(id), message); count < expectedCount {
					return fmt.Errorf("%s has logged %q %d times, expected %d", id, message, count, expectedCount)
				}
			}
			return nil
		})
	}
	waitForLogs(historyLostMessage, 1, "server-0-0")
	c.RunCommand("etcd", "restore", backupPath)
	waitForLogs("node started", 3, members...)
	publishTexts(t, c, "chess", key, "after the restore")
}

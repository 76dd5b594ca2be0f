package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestDrainAfterSIGTERMContinuesAcrossARestore(t *testing.T) {
	c := startEtcdLoss(t, "empty")
	c.running.Stop()
	holders := c.GetStream(c.running.Stream)
	c.KillNode(etcdID)
	c.SignalNode(holders.Owner, syscall.SIGTERM)
	testwait.WaitUntil(t, progressTimeout, func() error {
		if !strings.Contains(c.ReadLog(holders.Owner), "drain started") {
			return fmt.Errorf("%s has not started its drain", holders.Owner)
		}
		return nil
	})
	c.ReplaceDisk(etcdID, c.snapshot)
	c.RestartNodes(etcdID)
	waitForHistoryLostGauge(t, c.Cluster, 1)
	c.RunCommand("etcd", "restore", c.backupPath)
	c.WaitForExit(holders.Owner, 2*time.Minute)
	if log := c.ReadLog(holders.Owner); !strings.Contains(log, "drain finished") {
		t.Fatalf("the server has exited before the end of its drain:\n%s", log)
	}
	c.KillNode(holders.Backup)
	checkWindow(t, c.DirectoryURLs[0], c.running.Stream, c.running.listEvents())
}

func TestDrainedServerStaysOutOfServiceAcrossARestore(t *testing.T) {
	c := startEtcdLoss(t, "empty")
	c.running.Stop()
	drained := c.GetStream(c.running.Stream).Owner
	c.RunCommand("drain", drained)
	c.KillNode(etcdID)
	c.ReplaceDisk(etcdID, c.snapshot)
	c.RestartNodes(etcdID)
	restoreFencedEtcd(t, c.Cluster, c.backupPath)
	if status, body, err := requestStatus(t.Context(), http.MethodGet, c.GetNode(drained).URL+"/healthz", "", nil); status != http.StatusServiceUnavailable {
		t.Errorf("/healthz of the drained server = %d %s %v, expected 503", status, body, err)
	}
}

package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestServerReportsItsDiskFaultAndRecovers(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	server := c.GetNode(c.ListIDs(cluster.RoleServer)[0])
	logDirectory := filepath.Join(server.DataDir, "segments")
	if err := os.Rename(logDirectory, logDirectory+".detached"); err != nil {
		t.Fatal(err)
	}
	health := waitForStatus(t, http.StatusServiceUnavailable, http.MethodGet, server.URL+"/healthz", "", "")
	status := c.RunCommand("status")
	for expected, actual := range map[string]string{
		"the disk of server " + server.ID + " fails writes": string(health),
		"the disk of data-dir " + server.DataDir:            status,
		"disk-fault":                                        status,
		"bitlark_node_disk_fault 1":                         string(waitForStatus(t, http.StatusOK, http.MethodGet, server.URL+"/metrics", "", "")),
	} {
		if !strings.Contains(actual, expected) {
			t.Errorf("expected %q in:\n%s", expected, actual)
		}
	}
	if err := os.Rename(logDirectory+".detached", logDirectory); err != nil {
		t.Fatal(err)
	}
	waitForStatus(t, http.StatusOK, http.MethodGet, server.URL+"/healthz", "", "")
}

package e2e

import (
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// All servers have one host. Without the setting, the backup would be in the other region.
func TestFailureDomainSeparatesTheHolders(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 1, ServerFlags: []string{"--failure-domain=rack-1"}})
	owner := c.ListNodes(cluster.RoleServer, "region-0")[0]
	c.DefineNode("separate", owner.ID, "--failure-domain=rack-2")
	c.RestartNodes("separate")
	c.KillNode(owner.ID) // Its next process begins with a roster that has the new server.
	c.RestartNodes(owner.ID)
	repeatUpload(t, owner.URL, c.CreateKey("chess"), "a", 0)
	if actual := c.GetStream("chess"); actual.Owner != owner.ID || actual.Backup != "separate" {
		t.Errorf("holders = %s and %s, expected %s and separate", actual.Owner, actual.Backup, owner.ID)
	}
	waitForServerState(t, c, "separate", api.NodeServing)
	if actual := readServerStatuses(t, c)["separate"].FailureDomain; actual != "rack-2" {
		t.Errorf("failure_domain = %q, expected rack-2", actual)
	}
	if table := c.RunCommand("status"); !strings.Contains(table, " rack-1\n") {
		t.Errorf("status = %s, expected the failure domain rack-1", table)
	}
}

package e2e

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestDamagedStateFileIsLoggedAsJSON(t *testing.T) {
	t.Parallel()
	const id = "server-0-0"
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	c.KillNode(id)
	writeTestFile(t, filepath.Join(c.GetNode(id).DataDir, "etcd-position.json"), "{damaged}\ncrc32c 00000000\n")
	c.RestartNodes(id)
	isLogged := false
	for line := range strings.Lines(c.ReadLog(id)) {
		var entry struct{ Msg, Node string }
		if strings.Contains(line, "state file ignored") {
			isLogged = json.Unmarshal([]byte(line), &entry) == nil && entry.Node == id
		}
	}
	if !isLogged {
		t.Errorf("the log has no JSON line about the damaged file with the node's ID:\n%s", c.ReadLog(id))
	}
}

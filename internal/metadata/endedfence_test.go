package metadata_test

import (
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

func TestProvisionalRecordNamesTheFenceThatTheRestoreHasEnded(t *testing.T) {
	t.Parallel()
	k := &keyLoss{T: t, etcd: metadatatest.StartEtcd(t, 1), volume: t.TempDir()}
	k.options = k.etcd.NewOptions(t, newMember("a"))
	k.startServer()
	for _, step := range []string{"image", "key", "backup", "loss"} {
		k.runStep(step)
	}
	waitForFence(t, k.server)
	expected := k.server.GetFenceID()
	k.runStep("stop")
	k.runStep("restore")
	client := k.etcd.StartClient(t, newMember("other"))
	checkFenceID := func(awaited string) {
		if actual := getRecord(t, client, "s"); !actual.IsProvisional || actual.EndedFenceID != expected {
			t.Errorf("record while %s is awaited = %+v, expected a provisional one with the fence ID %q", awaited, actual, expected)
		}
	}
	checkFenceID("a server of the backup")
	returnServer(t, k.etcd, "a", metadata.RetainedHistory{Servers: []cluster.NodeID{"a", "late"}})
	checkFenceID("a server that another has named")
}

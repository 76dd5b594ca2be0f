package metadata_test

import (
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

func TestProvisionalRecordNamesItsRestore(t *testing.T) {
	t.Parallel()
	k := &keyLoss{T: t, etcd: metadatatest.StartEtcd(t, 1), volume: t.TempDir()}
	k.options = k.etcd.NewOptions(t, newMember("a"))
	k.startServer()
	for _, step := range []string{"image", "key", "backup", "loss"} {
		k.runStep(step)
	}
	waitForFence(t, k.server)
	fenceID := k.server.GetFenceID()
	k.runStep("stop")
	k.runStep("restore")
	client := k.etcd.StartClient(t, newMember("other"))
	expected := client.GetPosition().Generation.ID
	checkRestoreID := func(awaited string) {
		if actual := getRecord(t, client, "s"); !actual.IsProvisional || actual.RestoreID != expected || expected == fenceID {
			t.Errorf("record while %s is awaited = %+v, expected a provisional one with the restore ID %q", awaited, actual, expected)
		}
	}
	checkRestoreID("a server of the backup")
	returnServer(t, k.etcd, "a", metadata.RetainedHistory{Servers: []cluster.NodeID{"a", "late"}})
	checkRestoreID("a server that another has named")
}

package metadata_test

import (
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

func TestRestoreKeepsTheLatestAccess(t *testing.T) {
	t.Parallel()
	for steps, expected := range map[string]bool{
		"start key backup private loss fence stop restore start":                                  true,
		"start private key backup public loss fence stop restore start":                           false,
		"start key private backup stop wipe-server loss restore start":                            true,
		"start key public image backup private loss fence stop restore start":                     true,
		"start key private public private backup loss fence stop restore start public stop start": false,
	} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			k := newKeyLossWithTable(t, nil)
			for step := range strings.FieldsSeq(steps) {
				if k.runStep(step); step == "private" || step == "public" {
					requireSuccess(t, k.server.SetStreamAccess(t.Context(), "s", step == "private"))
					requireSuccess(t, k.server.SyncKeyTable(t.Context()))
				}
			}
			requireSuccess(t, k.server.SyncKeyTable(t.Context()))
			stored, err := k.server.ReadRevocation(t.Context(), "s")
			requireSuccess(t, err)
			if applied := k.server.GetKeyTable().GetAccess("s"); stored.Access.IsPrivate() != expected || applied != stored.Access {
				t.Errorf("access = %d in etcd and %d in the table, expected one version with IsPrivate %t", stored.Access, applied, expected)
			}
			k.checkKeyResult(k.keys[0], nil)
		})
	}
}

// A lease group that forms after the change may lose etcd before any member's table has it.
func TestRecordHasAChangeOfAccessThatItsWriterHasMissed(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	writer, options := etcd.StartClient(t, newMember("a")), etcd.NewOptions(t, newMember("b"))
	requireSuccess(t, writer.SetStreamAccess(t.Context(), "s", true))
	options.Position = writer.GetPosition()
	outdated := newClient(t, options) // It does not run, so its table stays empty.
	swapRecord(t, outdated, metadata.StreamRecord{Stream: "s", Live: true, Epoch: 1})
	if stored, err := outdated.GetStream(t.Context(), "s"); !stored.Access.IsPrivate() {
		t.Errorf("record = %+v, %v; expected a private one", stored, err)
	}
}

func TestReadOfAccessDoesNotAllocate(t *testing.T) {
	table, stream := metadata.NewKeyTable(nil), strings.Repeat("s", 20)
	table.MergeAccess(stream, 1<<52+1)
	if count := testing.AllocsPerRun(100, func() { table.MergeAccess(stream, table.GetAccess(stream)) }); count != 0 {
		t.Errorf("allocation count = %v, expected 0", count)
	}
}

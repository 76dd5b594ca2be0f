package metadata_test

import (
	"testing"

	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

func TestEmptyNodesDoNotTrustARolledBackExternalEtcd(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	image := copyVolume(t, etcd)
	useNumbers(t, etcd)
	replaceVolume(t, etcd, image)
	// An external etcd does not write this key at its start.
	deletion, err := openMaintenance(t, etcd).GetEtcdClient().Delete(t.Context(), "/bitlark/cold-start-floor")
	if requireSuccess(t, err); deletion.Deleted != 1 {
		t.Fatalf("%d keys were deleted, expected the floor of the embedded member", deletion.Deleted)
	}
	record := getRecord(t, etcd.StartClient(t, newMember("empty")), "s")
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual := max(record.Ceiling, record.ColdStartFloor); actual < usedCeiling {
			t.Errorf("the stream continues above number %d, expected at least %d", actual, usedCeiling)
		}
	})
}

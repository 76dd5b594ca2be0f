package metadata_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
)

// leaseResolution is twice the unit in which etcd reports the lifetime of a lease. A start that follows an election sooner is not detected.
const leaseResolution = 2 * time.Second

func startExternalEtcd(t *testing.T) *metadatatest.Etcd {
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	etcd.IsExternal = true
	requireSuccess(t, openMaintenance(t, etcd).InitializeCluster(t.Context(), 0))
	return etcd
}

// deleteEmbeddedFloor deletes the key that an external etcd does not write at its start.
func deleteEmbeddedFloor(t *testing.T, etcd *metadatatest.Etcd) {
	deletion, err := openMaintenance(t, etcd).GetEtcdClient().Delete(t.Context(), store.ColdStartKey)
	if requireSuccess(t, err); deletion.Deleted != 1 {
		t.Fatalf("%d keys were deleted, expected the minimum number of the embedded member", deletion.Deleted)
	}
}

func TestEmptyNodesDoNotTrustARolledBackExternalEtcd(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	image := copyVolume(t, etcd)
	useNumbers(t, etcd)
	time.Sleep(leaseResolution)
	replaceVolume(t, etcd, image)
	deleteEmbeddedFloor(t, etcd)
	record := getRecord(t, etcd.StartClient(t, newMember("empty")), "s")
	if actual := max(record.ReservedLimit, record.ColdStartMinimum); actual < usedReservedLimit {
		t.Errorf("the stream continues above number %d, expected at least %d", actual, usedReservedLimit)
	}
}

func TestStartOfANodeRaisesNoFloorInAnExternalEtcd(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	useNumbers(t, etcd)
	time.Sleep(leaseResolution)
	if actual := getRecord(t, etcd.StartClient(t, newMember("later")), "s").ColdStartMinimum; actual != 0 {
		t.Errorf("cold-start minimum = %d, expected 0", actual)
	}
}

// The node has no evidence of a rollback, as if it had been partitioned since before the copy.
func TestRunningNodeRaisesTheFloorAfterAStartOfAnExternalEtcd(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	client := etcd.StartClient(t, newMember("a"))
	time.Sleep(leaseResolution)
	readExpiry := func() string {
		stored, err := openMaintenance(t, etcd).GetEtcdClient().Get(t.Context(), "/bitlark/uptime")
		requireSuccess(t, err)
		return string(stored.Kvs[0].Value)
	}
	previousExpiry := readExpiry()
	copyVolume(t, etcd)
	record := getRecord(t, client, "s")
	record.IsUnsealed = true
	_, _, err := client.SwapStream(t.Context(), record)
	if requireSuccess(t, err); readExpiry() == previousExpiry {
		t.Error("an epoch without a seal was swapped before the node had detected the start")
	}
}

// writeUptime makes a node on an external etcd raise the minimum number.
func writeUptime(t *testing.T, h *replayHarness) {
	h.etcd.IsExternal = true
	_, stop := h.startNode("external", metadata.Position{})
	stop()
	h.etcd.IsExternal = false
	h.checkReplay("a detected start of an external etcd")
}

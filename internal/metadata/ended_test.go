package metadata_test

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

var liveRecord = metadata.StreamRecord{Stream: "s", Epoch: 2, Live: true, BroadcastID: "lost"}

// restoreWithoutAnEnd is restoreAfterChange with a backup that lacks the end of liveRecord.
func restoreWithoutAnEnd(t *testing.T) (*metadatatest.Etcd, metadata.RetainedHistory) {
	return restoreAfterChange(t, func(_ *metadatatest.Etcd, client *metadata.Client) {
		swapRecord(t, client, metadata.StreamRecord{Stream: "s", Epoch: 3, EndedBroadcasts: []uint64{metadata.HashBroadcastID(liveRecord.BroadcastID)}})
	})
}

func checkEnded(t *testing.T, step string, record metadata.StreamRecord, expected bool) {
	t.Helper()
	if actual := slices.Contains(record.EndedBroadcasts, metadata.HashBroadcastID(liveRecord.BroadcastID)); actual != expected {
		t.Errorf("after %s, the record lists the broadcast as ended: %v, expected %v", step, actual, expected)
	}
}

func TestTakedownAfterARestoreKeepsABroadcastEnded(t *testing.T) {
	t.Parallel()
	etcd, retained := restoreWithoutAnEnd(t)
	client := returnServer(t, etcd, "a", retained)
	requireSuccess(t, client.TakeDownStream(t.Context(), "s", ownership.BuildTakedownRecord))
	checkEnded(t, "the takedown", getRecord(t, client, "s"), true)
}

func TestSwapAfterARestoreKeepsABroadcastEnded(t *testing.T) {
	t.Parallel()
	etcd, retained := restoreWithoutAnEnd(t)
	client := returnServer(t, etcd, "a", retained)
	current, swapped, err := client.SwapStream(t.Context(), liveRecord, metadata.SwapOptions{})
	if err != nil || swapped {
		t.Fatalf("swap that starts the ended broadcast = %v, %v; expected a conflict", swapped, err)
	}
	checkEnded(t, "the conflict", current, true)
	current.BroadcastID = liveRecord.BroadcastID // An outdated record that names the broadcast still needs failovers.
	swapRecord(t, client, current)
}

func TestRestoreKeepsABroadcastEndedThatATakedownHasEnded(t *testing.T) {
	t.Parallel()
	etcd, retained := restoreAfterChange(t, func(lost *metadatatest.Etcd, holder *metadata.Client) {
		swapRecord(t, holder, liveRecord)
		requireSuccess(t, lost.StartClient(t, cluster.Member{ID: "directory"}).TakeDownStream(t.Context(), "s", ownership.BuildTakedownRecord))
		getRecord(t, holder, "s")
	})
	checkEnded(t, "the restore", getRecord(t, returnServer(t, etcd, "a", retained), "s"), true)
}

func TestTakedownEndsTheBroadcastOfAHolderThatHasMissedIt(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	requireSuccess(t, openMaintenance(t, etcd).RequestRestore(t.Context(), time.Now(), metadata.Backup{
		Version: store.FormatVersion, Servers: []cluster.NodeID{"a"}, Takedowns: map[string]metadata.Takedown{"s": {Epoch: liveRecord.Epoch + 1}},
	}))
	other := liveRecord
	other.Stream = "other"
	client := returnServer(t, etcd, "a", metadata.RetainedHistory{}, liveRecord, other)
	checkEnded(t, "a takedown", getRecord(t, client, "s"), true)
	checkEnded(t, "no takedown", getRecord(t, client, "other"), false)
}

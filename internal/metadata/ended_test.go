package metadata_test

import (
	"errors"
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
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
	current, swapped, err := client.SwapStream(t.Context(), liveRecord)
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
		requireSuccess(t, lost.StartClient(t, newMember("other")).TakeDownStream(t.Context(), "s", ownership.BuildTakedownRecord))
		getRecord(t, holder, "s")
	})
	checkEnded(t, "the restore", getRecord(t, returnServer(t, etcd, "a", retained), "s"), true)
}

func TestTakedownEndsTheBroadcastOfAnAwaitedHolder(t *testing.T) {
	t.Parallel()
	etcd, retained := restoreAfterChange(t, func(_ *metadatatest.Etcd, holder *metadata.Client) { swapRecord(t, holder, liveRecord) })
	client := returnServer(t, etcd, "other", metadata.RetainedHistory{})
	requireSuccess(t, client.WriteBackTakenDownEnds(t.Context(), ownership.BuildTakedownRecord(liveRecord)))
	checkEnded(t, "a write-back without a takedown", getRecord(t, client, "s"), false)

	requireSuccess(t, client.TakeDownStream(t.Context(), "s", ownership.BuildTakedownRecord))
	_, err := client.RotateKey(t.Context(), "s")
	requireSuccess(t, err)
	if _, _, err := client.SwapStream(t.Context(), getRecord(t, client, "s")); !errors.Is(err, metadata.ErrServersAwaited) {
		t.Errorf("swap before the holder's return = %v, expected ErrServersAwaited", err)
	}
	holder := returnServer(t, etcd, "a", retained)
	requireSuccess(t, holder.WriteBackTakenDownEnds(t.Context(), ownership.BuildTakedownRecord(liveRecord)))
	checkEnded(t, "the holder's return", swapRecord(t, client, getRecord(t, client, "s")), true)
}

package metadata_test

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func getRecord(t *testing.T, client *metadata.Client, stream string) metadata.StreamRecord {
	t.Helper()
	record, err := client.GetStream(t.Context(), stream)
	requireSuccess(t, err)
	return record
}

// restoreWith fences the etcd of h, republishes records and restores backup. It returns a node of the new generation.
func restoreWith(t *testing.T, h *replayHarness, position metadata.Position, backup metadata.Backup, records ...metadata.StreamRecord) *metadata.Client {
	position.Revision += 1000
	formerHolder, stop := h.startNode("a", position)
	requireSuccess(t, formerHolder.RepublishRecords(t.Context(), records))
	stop()
	backup.Version = store.FormatVersion
	_, err := h.maintenance.RestoreBackup(t.Context(), time.Now(), backup)
	requireSuccess(t, err)
	client, _ := h.startNode("a", position)
	return client
}

func TestRestoreKeepsNoRecordOfAClosedEpoch(t *testing.T) {
	t.Parallel()
	h := newReplayHarness(t)
	client, stop := h.startNode("a", metadata.Position{})
	ended := []uint64{7}
	swapRecord(t, client, metadata.StreamRecord{Stream: "retired-in-etcd", Epoch: 3, Retired: true, EndedBroadcasts: ended})
	swapRecord(t, client, metadata.StreamRecord{Stream: "later-in-etcd", Epoch: 4, EndedBroadcasts: ended})
	swapRecord(t, client, metadata.StreamRecord{Stream: "current", Epoch: 2})
	stop()
	outdatedStreams := []string{"retired-in-etcd", "later-in-etcd", "retired-in-backup", "taken-down"}
	var held []metadata.StreamRecord
	for _, stream := range append(outdatedStreams, "current") {
		held = append(held, metadata.StreamRecord{Stream: stream, Epoch: 2, Live: true, BroadcastID: "first", ReservedLimit: 100})
	}
	client = restoreWith(t, h, client.GetPosition(), metadata.Backup{
		Takedowns: map[string]metadata.Takedown{"taken-down": {Epoch: 3}},
		Histories: map[string]metadata.StreamHistory{"retired-in-backup": {ClosedEpoch: 3, EndedBroadcasts: ended}},
	}, held...)

	minNumber := client.GetPosition().Generation.MinNumber
	for _, stream := range outdatedStreams {
		if actual := getRecord(t, client, stream); !actual.Retired || actual.Live || actual.Epoch < 2 || actual.FirstNumber != minNumber+1 || (stream != "taken-down" && !slices.Equal(actual.EndedBroadcasts, ended)) {
			t.Errorf("record = %+v, expected it retired from epoch 2, above the minimum number and with its ended broadcasts", actual)
		}
	}
	if actual := getRecord(t, client, "current"); !actual.Live {
		t.Errorf("record = %+v, expected the republished one", actual)
	}
	requireSuccess(t, client.TakeDownStream(t.Context(), "current", ownership.BuildTakedownRecord))
	if actual := getRecord(t, client, "current"); actual.ExpiredThrough < minNumber || actual.Epoch <= minNumber {
		t.Errorf("record after a takedown = %+v, expected it to close all epochs and numbers up to %d", actual, minNumber)
	}
}

// The holders have crashed between the swap that ended their broadcast and the write of held-streams.json.
func TestRestoreKeepsTheWindowAndTheEndIfTheHoldersAreOneEpochBehind(t *testing.T) {
	t.Parallel()
	ended := []uint64{metadata.HashBroadcastID("first")}
	buildHeld := func(stream string) metadata.StreamRecord {
		return metadata.StreamRecord{Stream: stream, Epoch: 1, Live: true, BroadcastID: "first", ReservedLimit: 100}
	}
	lost, h := newReplayHarness(t), newReplayHarness(t)
	lostClient, _ := lost.startNode("a", metadata.Position{})
	client, stop := h.startNode("a", metadata.Position{})
	streams := map[string]*metadata.Client{"republished": lostClient, "in-etcd": client}
	for stream, writer := range streams {
		swapRecord(t, writer, metadata.StreamRecord{Stream: stream, Epoch: 2, ReservedLimit: 100, EndedBroadcasts: ended})
	}
	stop()
	backup, err := lost.maintenance.CreateBackup(t.Context(), time.Now())
	requireSuccess(t, err)
	client = restoreWith(t, h, client.GetPosition(), backup, buildHeld("republished"), buildHeld("in-etcd"))
	for stream := range streams {
		if actual := getRecord(t, client, stream); actual.Retired || actual.Live || actual.ReservedLimit != 100 || !slices.Equal(actual.EndedBroadcasts, ended) {
			t.Errorf("record = %+v, expected an offline one with the window and the ended broadcast", actual)
		}
	}
}

// Only a segment forces the record of its epoch to the holders' disks.
func TestRestoreKeepsTheRecordOfEachEpochWithSegmentsInTheWindow(t *testing.T) {
	t.Parallel()
	ended := []uint64{7, metadata.HashBroadcastID("first"), metadata.HashBroadcastID("second")}
	lost, h := newReplayHarness(t), newReplayHarness(t)
	lostClient, _ := lost.startNode("a", metadata.Position{})
	client, stop := h.startNode("a", metadata.Position{})
	stop()
	var held []metadata.StreamRecord
	heldEpochs := map[string]uint64{"in-window": 3, "expired": 2}
	for stream, epoch := range heldEpochs {
		swapRecord(t, lostClient, metadata.StreamRecord{Stream: stream, Epoch: 7, EndedBroadcasts: ended, Ranges: []metadata.EpochRange{{Epoch: 3, First: 5, Last: 9}}})
		held = append(held, metadata.StreamRecord{Stream: stream, Epoch: epoch, Live: true, BroadcastID: "first", ReservedLimit: 100, EndedBroadcasts: ended[:1]})
	}
	backup, err := lost.maintenance.CreateBackup(t.Context(), time.Now())
	requireSuccess(t, err)
	client = restoreWith(t, h, client.GetPosition(), backup, held...)
	for stream := range heldEpochs {
		if actual, isKept := getRecord(t, client, stream), stream == "in-window"; actual.Retired == isKept || actual.Live || !slices.Equal(actual.EndedBroadcasts, ended) {
			t.Errorf("record = %+v, expected Retired = %v, no live broadcast and the ends %v", actual, !isKept, ended)
		}
	}
}

package metadata_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func TestNoEpochFollowsATakedownWithoutANewKey(t *testing.T) {
	t.Parallel()
	client := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("a"))
	previous := swapRecord(t, client, metadata.StreamRecord{Stream: "s", Live: true, Epoch: 1, FirstNumber: 1, ReservedLimit: 1000})
	if err := client.TakeDownStream(t.Context(), "s", ownership.BuildTakedownRecord); err != nil {
		t.Fatal(err)
	}
	record, isSwapped, err := client.SwapStream(t.Context(), previous, metadata.SwapOptions{})
	if err != nil || isSwapped || !record.Retired || record.FirstNumber != 1001 {
		t.Fatalf("swap by the former owner = %+v, %t, %v; expected a conflict with a retired record above the reserved limit", record, isSwapped, err)
	}
	record.Retired, record.Live = false, true
	if _, _, err := client.SwapStream(t.Context(), record, metadata.SwapOptions{}); !errors.Is(err, metadata.ErrInvalidKey) {
		t.Fatalf("swap without a key = %v, expected %v", err, metadata.ErrInvalidKey)
	}
	if _, err := client.RotateKey(t.Context(), "s"); err != nil {
		t.Fatal(err)
	}
	swapRecord(t, client, record)
}

func TestRestoreOmitsTheKeyOfATakedown(t *testing.T) {
	t.Parallel()
	options := metadatatest.StartEtcd(t, 1).NewOptions(t, newMember("a"))
	client, clientErr := metadata.NewClient(options)
	maintenance, err := metadata.NewMaintenance(options)
	if err := errors.Join(clientErr, err); err != nil {
		t.Fatal(err)
	}
	defer maintenance.Close()
	stopClient := peertest.StartService(t, client.Run)
	if err := errors.Join(client.WaitForRegistration(t.Context()), client.TakeDownStream(t.Context(), "removed", ownership.BuildTakedownRecord)); err != nil {
		t.Fatal(err)
	}
	client.RevokeLeaseOnExit()
	stopClient()
	backup := metadata.Backup{Version: store.FormatVersion, KeyDigests: map[string][]byte{"removed": make([]byte, 32), "kept": make([]byte, 32)}}
	backup.Takedowns = map[string]metadata.Takedown{"kept": {Epoch: 2, LastNumber: 1000}} // It precedes the key.
	if _, err := maintenance.RestoreBackup(t.Context(), time.Now(), backup); err != nil {
		t.Fatal(err)
	}
	if restored, err := maintenance.CreateBackup(t.Context(), time.Now()); len(restored.KeyDigests) != 1 || restored.KeyDigests["kept"] == nil || len(restored.Takedowns) != 2 {
		t.Errorf("backup = %+v, %v; expected both takedowns, and only the key of stream kept", restored, err)
	}
}

// No running node has evidence of the rollback, so etcd accepts the commands. The server with the lost history reports later.
func TestRevocationsAfterAColdStartOutrankALostHistory(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	oldVolume := copyVolume(t, etcd)
	startNode := func(id cluster.NodeID) (*metadata.Client, func()) {
		client := newClient(t, etcd.NewOptions(t, newMember(id)))
		stopClient := peertest.StartService(t, client.Run)
		requireSuccess(t, client.WaitForRegistration(t.Context()))
		return client, stopClient
	}
	rotateKey := func(client *metadata.Client, stream string) metadata.StreamKey {
		_, err := client.RotateKey(t.Context(), stream)
		current, readErr := client.ReadRevocation(t.Context(), stream)
		requireSuccess(t, errors.Join(err, readErr))
		return current.Key
	}
	earlier, stopEarlier := startNode("a")
	lostEntries := make(metadata.KeyEntries)
	for _, stream := range slices.Repeat([]string{"removed", "rotated"}, 3) {
		lostEntries[stream] = metadata.KeyEntry{Key: rotateKey(earlier, stream)}
	}
	lostNumber := uint64(time.Now().UnixMicro())
	lostRecord := swapRecord(t, earlier, metadata.StreamRecord{Stream: "removed", Live: true, Epoch: 5, FirstNumber: 1, ReservedLimit: lostNumber})
	stopEarlier()
	replaceVolume(t, etcd, oldVolume)

	later, _ := startNode("b")
	requireSuccess(t, later.TakeDownStream(t.Context(), "removed", ownership.BuildTakedownRecord))
	rotateKey(later, "rotated")
	expectedKey := rotateKey(later, "rotated")
	requireSuccess(t, later.SyncKeyTable(t.Context()))
	table := later.GetKeyTable()
	table.MergeEntries(lostEntries)
	if entry := table.GetEntry("removed"); entry.Key.Digest != nil || entry.Takedown.Epoch < lostRecord.Epoch || entry.Takedown.LastNumber < lostNumber {
		t.Errorf("entry = %+v, expected no key, and a takedown of epoch %d and number %d", entry, lostRecord.Epoch, lostNumber)
	}
	if key := table.GetEntry("rotated").Key; !bytes.Equal(key.Digest, expectedKey.Digest) {
		t.Errorf("key = %+v, expected %+v from after the cold start", key, expectedKey)
	}
}

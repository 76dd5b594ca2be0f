package metadata_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
)

func TestRestoreChecksItsInputAndKeepsNewerKeys(t *testing.T) {
	etcd := metadatatest.StartEtcd(t, 1)
	maintenance, err := metadata.NewMaintenance(etcd.NewOptions(t, cluster.Member{}))
	if err != nil {
		t.Fatal(err)
	}
	defer maintenance.Close()
	now := time.Now()
	newBackup := func(streamCount int, digestByte string) metadata.Backup {
		backup := metadata.Backup{Version: store.FormatVersion, KeyDigests: make(map[string][]byte)}
		for index := range streamCount {
			backup.KeyDigests[fmt.Sprint("stream-", index)] = []byte(strings.Repeat(digestByte, 32))
		}
		return backup
	}
	newer := newBackup(1, "a")
	newer.KeyOrders = map[string]uint64{"stream-0": 1}
	if _, err := maintenance.RestoreBackup(t.Context(), now, newer); err != nil {
		t.Fatal(err)
	}
	for expected, backup := range map[string]metadata.Backup{
		"format version 0":            {},
		"before the backup":           {Version: store.FormatVersion, CreatedAt: now.Add(time.Hour)},
		"invalid name or key digest":  newBackup(1, "too long"),
		"behind the previous restore": newBackup(2, "b"),
	} {
		if _, err := maintenance.RestoreBackup(t.Context(), now.Add(-time.Second), backup); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}

	const streamCount = 2500 // More than one transaction and one page.
	generation, err := maintenance.RestoreBackup(t.Context(), now.Add(time.Second), newBackup(streamCount, "c"))
	if err != nil {
		t.Fatal(err)
	}
	restored, err := maintenance.CreateBackup(t.Context(), now)
	if err != nil || len(restored.KeyDigests) != streamCount || restored.KeyDigests["stream-0"][0] != 'a' || restored.KeyDigests["stream-1"][0] != 'c' {
		t.Errorf("etcd has %d keys (%v), expected %d with the earlier key of stream-0", len(restored.KeyDigests), err, streamCount)
	}
	record, err := etcd.StartClient(t, cluster.Member{ID: "a"}).GetStream(t.Context(), "unknown")
	if err != nil || record.Revision != 0 || record.FirstNumber != generation.MinNumber+1 {
		t.Errorf("record = %+v, %v; expected it to start above %d", record, err, generation.MinNumber)
	}
}

func TestRestoreDeletesWriterKeysWithoutCausingAFence(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	options := etcd.NewOptions(t, newMember("a"))
	maintenance, err := metadata.NewMaintenance(options)
	if err != nil {
		t.Fatal(err)
	}
	defer maintenance.Close()
	t.Run("before the restore", func(t *testing.T) {
		client := metadatatest.StartClient(t, options)
		client.RevokeLeaseOnExit()
		swapRecord(t, client, metadata.StreamRecord{Stream: "s"})
		options.Position = client.GetPosition()
		if keyCount, err := maintenance.CountWriterKeys(t.Context()); err != nil || keyCount != 1 {
			t.Errorf("etcd has %d writer keys (%v), expected 1", keyCount, err)
		}
	})
	if _, err := maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: store.FormatVersion}); err != nil {
		t.Fatal(err)
	}
	if keyCount, err := maintenance.CountWriterKeys(t.Context()); err != nil || keyCount != 0 {
		t.Errorf("etcd has %d writer keys (%v), expected 0", keyCount, err)
	}
	options.Self.BootID++
	client := metadatatest.StartClient(t, options)
	client.RequireCheckpoint(options.Position.Checkpoint)
	swapRecord(t, client, getRecord(t, client, "s"))
}

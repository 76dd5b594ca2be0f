package metadata_test

import (
	"errors"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

func TestPruningKeepsEvidenceOfStoppedServer(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	var bootID cluster.BootID
	startProcess := func(t *testing.T, id cluster.NodeID, position metadata.Position) *metadata.Client {
		options := etcd.NewOptions(t, newMember(id))
		bootID++
		options.Self.BootID, options.Position = bootID, position
		return metadatatest.StartClient(t, options)
	}
	var prunedPosition, lastPosition metadata.Position
	t.Run("first process", func(t *testing.T) { prunedPosition = startProcess(t, "stopped", metadata.Position{}).GetPosition() })
	t.Run("second process", func(t *testing.T) {
		client := startProcess(t, "stopped", prunedPosition)
		swapRecord(t, client, metadata.StreamRecord{Stream: "s"})
		lastPosition = client.GetPosition()
	})
	for range 3 {
		t.Run("restart", func(t *testing.T) { startProcess(t, "running", metadata.Position{}) })
	}
	running := startProcess(t, "running", metadata.Position{})
	maintenance, err := metadata.NewMaintenance(etcd.NewOptions(t, cluster.Member{}))
	if err != nil {
		t.Fatal(err)
	}
	defer maintenance.Close()
	for _, step := range []struct{ retainedCount, expectedCount int }{{6, 6}, {1, 5}} {
		if err := running.PruneWriters(t.Context(), step.retainedCount); err != nil {
			t.Fatal(err)
		}
		if keyCount, err := maintenance.CountWriterKeys(t.Context()); err != nil || keyCount != step.expectedCount {
			t.Fatalf("etcd has %d writer keys (%v) with retainedCount %d, expected %d", keyCount, err, step.retainedCount, step.expectedCount)
		}
	}

	if _, err := startProcess(t, "old-disk", prunedPosition).GetStream(t.Context(), "s"); err != nil || prunedPosition.Checkpoint.Writer.ID != 1 {
		t.Fatalf("read at %+v = %v, expected success with the pruned writer 1", prunedPosition, err)
	}
	lastPosition.Checkpoint.Revision++ // A transaction that etcd has lost.
	if _, err := startProcess(t, "stopped", lastPosition).GetStream(t.Context(), "s"); !errors.Is(err, metadata.ErrHistoryLost) {
		t.Errorf("read with a lost checkpoint = %v, expected ErrHistoryLost", err)
	}
}

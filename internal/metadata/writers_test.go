package metadata_test

import (
	"errors"
	"fmt"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

func TestOnlyAnEarlierHorizonExcusesAMissingWriter(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	var bootID cluster.BootID
	startProcess := func(t *testing.T, id cluster.NodeID, position metadata.Position) *metadata.Client {
		options := etcd.NewOptions(t, newMember(id))
		bootID++
		options.Self.BootID, options.Position = bootID, position
		return metadatatest.StartClient(t, options)
	}
	var pruned metadata.Position
	t.Run("first process", func(t *testing.T) { pruned = startProcess(t, "listed", metadata.Position{}).GetPosition() })
	maintenance := openMaintenance(t, etcd)
	// These are the writes by which 074a7c2 prunes the first process.
	_, deleteErr := maintenance.GetEtcdClient().Delete(t.Context(), "/bitlark/writers/1")
	horizon, err := maintenance.GetEtcdClient().Put(t.Context(), "/bitlark/writer-horizon", fmt.Sprintf(`{"version":1,"value":"%020d"}`, pruned.Revision+1))
	requireSuccess(t, errors.Join(deleteErr, err))
	// A server that has joined after the copy of this etcd has a checkpoint at one of its next revisions.
	lost := pruned
	lost.Checkpoint = metadata.Checkpoint{Writer: metadata.Writer{ID: 99}, Revision: horizon.Header.Revision + 1}

	const restartCount = 3
	for range restartCount {
		t.Run("restart", func(t *testing.T) {
			_, err := startProcess(t, "listed", pruned).GetStream(t.Context(), "s")
			requireSuccess(t, err)
		})
	}
	if keyCount, err := maintenance.CountWriterKeys(t.Context()); err != nil || keyCount != restartCount {
		t.Errorf("etcd has %d writer keys (%v), expected %d", keyCount, err, restartCount)
	}
	if _, err := startProcess(t, "unlisted", lost).GetStream(t.Context(), "s"); !errors.Is(err, metadata.ErrHistoryLost) {
		t.Errorf("read with a lost checkpoint = %v, expected ErrHistoryLost", err)
	}
}

func TestLostTransactionOfAKnownWriterIsALoss(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	options := etcd.NewOptions(t, newMember("stopped"))
	t.Run("first process", func(t *testing.T) {
		client := metadatatest.StartClient(t, options)
		swapRecord(t, client, metadata.StreamRecord{Stream: "s"})
		options.Position = client.GetPosition()
	})
	other := newMember("running")
	other.BootID++
	swapRecord(t, etcd.StartClient(t, other), metadata.StreamRecord{Stream: "later"}) // etcd's revision passes the lost one.
	options.Position.Checkpoint.Revision++
	options.Self.BootID += 2
	if _, err := metadatatest.StartClient(t, options).GetStream(t.Context(), "s"); !errors.Is(err, metadata.ErrHistoryLost) {
		t.Errorf("read with a lost checkpoint = %v, expected ErrHistoryLost", err)
	}
}

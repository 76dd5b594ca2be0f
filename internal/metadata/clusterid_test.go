package metadata_test

import (
	"errors"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// createClusterWithBackup returns the position of server "a" and a backup, of a new cluster in which stream "s" has key.
func createClusterWithBackup(t *testing.T) (position metadata.Position, backup metadata.Backup, key string) {
	t.Helper()
	etcd := metadatatest.StartEtcd(t, 1)
	client := etcd.StartClient(t, newMember("a"))
	key = rotateKey(t, client, "s")
	backup, err := openMaintenance(t, etcd).CreateBackup(t.Context(), time.Now())
	requireSuccess(t, err)
	return client.GetPosition(), backup, key
}

func TestRestoreMergesNoBackupOfAnotherCluster(t *testing.T) {
	t.Parallel()
	_, foreignBackup, _ := createClusterWithBackup(t)
	position, ownBackup, key := createClusterWithBackup(t)
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	maintenance, options := openMaintenance(t, etcd), etcd.NewOptions(t, newMember("a"))
	requireSuccess(t, maintenance.RequestRestore(t.Context(), time.Now(), foreignBackup))
	options.Position = position
	server := startInFence(t, options)
	requireSuccess(t, server.ReportRecords(t.Context()))
	if _, err := maintenance.ContinueRestore(t.Context()); !errors.Is(err, recovery.ErrForeignBackup) {
		t.Fatalf("ContinueRestore = %v after the last report, expected ErrForeignBackup", err)
	}
	if err := maintenance.RequestRestore(t.Context(), time.Now(), foreignBackup); !errors.Is(err, recovery.ErrForeignBackup) {
		t.Fatalf("RequestRestore = %v after a report, expected ErrForeignBackup", err)
	}
	requireSuccess(t, maintenance.RequestRestore(t.Context(), time.Now(), ownBackup))
	requireSuccess(t, server.ReportRecords(t.Context()))
	requireSuccess(t, startAfterRestore(t, etcd).VerifyKey(t.Context(), "s", key))
}

func TestRestoreMergesNoForeignBackupWithoutAClusterID(t *testing.T) {
	t.Parallel()
	_, foreignBackup, foreignKey := createClusterWithBackup(t)
	foreignBackup.ClusterID = "" // As in a backup of an earlier release.
	position, _, _ := createClusterWithBackup(t)
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	maintenance, options := openMaintenance(t, etcd), etcd.NewOptions(t, newMember("a"))
	requireSuccess(t, maintenance.RequestRestore(t.Context(), time.Now(), foreignBackup))
	options.Position = position
	requireSuccess(t, startInFence(t, options).ReportRecords(t.Context()))
	_, err := maintenance.ContinueRestore(t.Context())
	if !errors.Is(err, recovery.ErrForeignBackup) {
		requireSuccess(t, err)
	}
	isMerged := err == nil && startAfterRestore(t, etcd).VerifyKey(t.Context(), "s", foreignKey) == nil
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if isMerged {
			t.Error("the key of another cluster is valid after the restore, expected ErrForeignBackup")
		}
	})
}

func TestRestorePreservesTheClusterID(t *testing.T) {
	t.Parallel()
	position, original, _ := createClusterWithBackup(t)
	for _, source := range []string{"backup", "server"} {
		etcd, backup := metadatatest.StartEmptyEtcd(t, 1), original
		maintenance, options := openMaintenance(t, etcd), etcd.NewOptions(t, newMember("a"))
		if source == "server" { // The backup is that of an earlier release.
			options.Position, backup = position, metadata.Backup{Version: store.FormatVersion, Servers: original.Servers}
		}
		requireSuccess(t, maintenance.RequestRestore(t.Context(), time.Now(), backup))
		requireSuccess(t, startInFence(t, options).ReportRecords(t.Context()))
		_, err := maintenance.ContinueRestore(t.Context())
		requireSuccess(t, err)
		restored, err := maintenance.CreateBackup(t.Context(), time.Now())
		if err != nil || restored.ClusterID == "" || restored.ClusterID != original.ClusterID {
			t.Errorf("ClusterID = %q (%v), expected %q from the %s", restored.ClusterID, err, original.ClusterID, source)
		}
	}
}

package metadata_test

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

// startFirstServerLate restores the key "revoked" of stream "s". It starts one of the two former servers.
func startFirstServerLate(t *testing.T) (first *metadata.Client, maintenance *metadata.Maintenance) {
	t.Helper()
	etcd, digest := metadatatest.StartEmptyEtcd(t, 1), sha256.Sum256([]byte("revoked"))
	maintenance = openMaintenance(t, etcd)
	_, err := maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{
		Version: metadata.FormatVersion, KeyDigests: map[string][]byte{"s": digest[:]}, Servers: []cluster.NodeID{"first", "late"},
		ServerAddresses: map[cluster.NodeID]string{"late": "127.0.0.1:1"},
	})
	requireSuccess(t, err)
	first = etcd.StartClient(t, newMember("first"))
	requireSuccess(t, first.FinishWriteBack(t.Context()))
	return first, maintenance
}

// listFinalAnswers describes each answer of client that takes the backup's key of stream "s" as final.
func listFinalAnswers(t *testing.T, client *metadata.Client) (answers []string) {
	t.Helper()
	if !getRecord(t, client, "s").IsProvisional && client.VerifyKey(t.Context(), "s", "revoked") == nil {
		answers = append(answers, "the key of the backup can start a broadcast")
	}
	if errors.Is(client.VerifyKey(t.Context(), "s", "current"), metadata.ErrInvalidKey) {
		answers = append(answers, "VerifyKey of another key = ErrInvalidKey")
	}
	return answers
}

func TestKeyOfTheBackupIsNotFinalIfAServerStartsLongAfterTheFirst(t *testing.T) {
	t.Parallel()
	first, _ := startFirstServerLate(t)
	if actual := listFinalAnswers(t, first); len(actual) > 0 {
		t.Errorf(`before the write-back of server "late": %q`, actual)
	}
}

func TestBackupNamesTheAwaitedServers(t *testing.T) {
	t.Parallel()
	_, maintenance := startFirstServerLate(t)
	backup, err := maintenance.CreateBackup(t.Context(), time.Now())
	requireSuccess(t, err)
	if !slices.Equal(backup.Servers, []cluster.NodeID{"first", "late"}) || backup.ServerAddresses["late"] != "127.0.0.1:1" {
		t.Errorf(`Servers = %v and ServerAddresses = %v, expected "first", and "late" with its address`, backup.Servers, backup.ServerAddresses)
	}
}

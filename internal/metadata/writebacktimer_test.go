package metadata_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testwait"
)

// expireWriteBackLeases revokes each lease of WriteBackTime.
func expireWriteBackLeases(t *testing.T, maintenance *metadata.Maintenance) {
	t.Helper()
	client := maintenance.GetEtcdClient()
	response, err := client.Leases(t.Context())
	requireSuccess(t, err)
	for _, lease := range response.Leases {
		status, err := client.TimeToLive(t.Context(), lease.ID)
		requireSuccess(t, err)
		if time.Duration(status.GrantedTTL)*time.Second == metadata.WriteBackTime {
			_, err := client.Revoke(t.Context(), lease.ID)
			requireSuccess(t, err)
		}
	}
}

// startFirstServerLate restores the key "revoked" of stream "s". It starts one of the two former servers after the WriteBackTime.
func startFirstServerLate(t *testing.T) (first *metadata.Client, maintenance *metadata.Maintenance) {
	t.Helper()
	etcd, digest := metadatatest.StartEmptyEtcd(t, 1), sha256.Sum256([]byte("revoked"))
	maintenance = openMaintenance(t, etcd)
	_, err := maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{
		Version: metadata.FormatVersion, KeyDigests: map[string][]byte{"s": digest[:]}, Servers: []cluster.NodeID{"first", "late"},
		ServerAddresses: map[cluster.NodeID]string{"late": "127.0.0.1:1"},
	})
	requireSuccess(t, err)
	expireWriteBackLeases(t, maintenance)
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

func TestKeyOfTheBackupIsNotFinalIfServersStartAfterTheWriteBackTime(t *testing.T) {
	t.Parallel()
	first, _ := startFirstServerLate(t)
	if actual := listFinalAnswers(t, first); len(actual) > 0 {
		t.Errorf(`before the write-back of server "late": %q`, actual)
	}
}

func TestKeyOfTheBackupIsNotFinalIfAServerStartsLongAfterTheFirst(t *testing.T) {
	t.Parallel()
	first, maintenance := startFirstServerLate(t)
	testwait.WaitUntil(t, time.Minute, func() error { // It also verifies that the WriteBackTime limits the wait.
		expireWriteBackLeases(t, maintenance)
		if getRecord(t, first, "s").IsProvisional {
			return errors.New("IsProvisional = true after the WriteBackTime")
		}
		return nil
	})
	actual := listFinalAnswers(t, first)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if len(actual) > 0 {
			t.Errorf(`before the write-back of server "late": %q`, actual)
		}
	})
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

func TestWriteBackTimeEndsWithoutTheExpiryOfItsLease(t *testing.T) {
	t.Parallel()
	startedAt := time.Now()
	first, _ := startFirstServerLate(t)
	var deadline time.Time
	testwait.WaitUntil(t, time.Minute, func() error {
		if _, err := first.AdvanceWriteBackTimer(t.Context(), &deadline); err != nil || !deadline.IsZero() {
			return err
		}
		return errors.New("deadline is zero")
	})
	if deadline.Sub(startedAt) < metadata.WriteBackTime || !getRecord(t, first, "s").IsProvisional {
		t.Fatalf("deadline is %v after the start, expected a provisional record for %v", deadline.Sub(startedAt), metadata.WriteBackTime)
	}
	testwait.WaitUntil(t, time.Minute, func() error {
		if hasEnded, err := first.AdvanceWriteBackTimer(t.Context(), &startedAt); err != nil || hasEnded {
			return err
		}
		return errors.New("servers are awaited after the deadline")
	})
}

// registerServer writes the keys of a live server that never starts the timer. An empty privacySummary is that of 074a7c2.
func registerServer(t *testing.T, maintenance *metadata.Maintenance, privacySummary string) {
	t.Helper()
	member := newMember("server")
	member.PrivacySummary = privacySummary
	requireSuccess(t, maintenance.PutLiveMember(t.Context(), member))
}

func TestWriteBackTimeStartsWithAServerOf074a7c2(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		privacySummary                         string
		startsLate, hasDirectory, isKnownIssue bool
		expected                               bool
	}{
		"it runs during the restore":              {expected: true},
		"it starts beside an upgraded node":       {startsLate: true, hasDirectory: true, expected: true},
		"it starts while no upgraded node runs":   {startsLate: true, expected: true, isKnownIssue: true},
		"the lease is that of an upgraded server": {privacySummary: "{}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := metadatatest.StartEmptyEtcd(t, 1)
			maintenance := openMaintenance(t, etcd)
			if !test.startsLate {
				registerServer(t, maintenance, test.privacySummary)
			}
			result, err := maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: metadata.FormatVersion, Servers: []cluster.NodeID{"server"}})
			requireSuccess(t, err)
			registerServer(t, maintenance, test.privacySummary)
			checkTimer := func() error {
				actual, err := maintenance.IsWriteBackTimerRunning(t.Context(), result.NumberFloor)
				requireSuccess(t, err)
				if actual != test.expected {
					return fmt.Errorf("IsWriteBackTimerRunning = %t, expected %t", actual, test.expected)
				}
				return nil
			}
			if test.hasDirectory {
				etcd.StartClient(t, cluster.Member{ID: "directory", Role: cluster.RoleDirectory, Region: "east", BootID: 7})
				testwait.WaitUntil(t, time.Minute, checkTimer)
			}
			if err := checkTimer(); test.isKnownIssue {
				knownissue.ExpectFailure(t, func(t testing.TB) {
					if err != nil {
						t.Error(err)
					}
				})
			} else {
				requireSuccess(t, err)
			}
		})
	}
}

package metadata_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/peer/peertest"
	"bitlark.example/bitlark/internal/timing"
)

// revocationDelayingKV makes each revocation slower than all other writes of a write-back together.
type revocationDelayingKV struct{ etcdserverpb.KVClient }

func (k revocationDelayingKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	if strings.Contains(request.String(), "/bitlark/revocation") {
		timing.SleepFor(ctx, 300*time.Millisecond)
	}
	return k.KVClient.Txn(ctx, request, options...)
}

func TestServerIsAwaitedUntilEtcdHasItsRevocations(t *testing.T) {
	t.Parallel()
	const streamCount = 3000
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	maintenance, options := openMaintenance(t, etcd), etcd.NewOptions(t, newMember("a"))
	backup := metadata.Backup{Version: metadata.FormatVersion, Servers: []cluster.NodeID{"a"}, KeyDigests: make(map[string][]byte)}
	options.RetainedKeys = make(map[string]metadata.StreamKey)
	for index := range streamCount {
		stream := fmt.Sprint("stream-", index)
		backup.KeyDigests[stream], options.RetainedKeys[stream] = make([]byte, sha256.Size), metadata.StreamKey{Order: 100}
	}
	_, err := maintenance.RestoreBackup(t.Context(), time.Now(), backup)
	requireSuccess(t, err)
	client := newClient(t, options)
	client.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient { return revocationDelayingKV{next} })
	peertest.StartService(t, client.Run)
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second) // One transaction at a time would take 50 s.
	defer cancel()
	requireSuccess(t, client.FinishWriteBack(ctx))
	stored, err := maintenance.CreateBackup(t.Context(), time.Now())
	requireSuccess(t, err)
	if len(stored.KeyDigests) > 0 {
		t.Errorf("etcd has %d of %d revoked keys after FinishWriteBack, expected none", len(stored.KeyDigests), streamCount)
	}
}

// restoreWithRetainedTakedown restores the key "key" of stream "s", and returns a server that has finished its write-back with a takedown of epoch 5.
func restoreWithRetainedTakedown(t *testing.T, keyOrder, takedownOrder, backupTakedownEpoch uint64) *metadata.Client {
	t.Helper()
	etcd, digest := metadatatest.StartEmptyEtcd(t, 1), sha256.Sum256([]byte("key"))
	_, err := openMaintenance(t, etcd).RestoreBackup(t.Context(), time.Now(), metadata.Backup{
		Version: metadata.FormatVersion, KeyDigests: map[string][]byte{"s": digest[:]}, KeyOrders: map[string]uint64{"s": keyOrder},
		Takedowns: map[string]metadata.Takedown{"s": {Epoch: backupTakedownEpoch}}, Servers: []cluster.NodeID{"a"},
	})
	requireSuccess(t, err)
	options := etcd.NewOptions(t, newMember("a"))
	options.RetainedTakedowns = map[string]metadata.Takedown{"s": {Epoch: 5, KeyOrder: takedownOrder}}
	client := newClient(t, options)
	peertest.StartService(t, client.Run)
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	requireSuccess(t, client.FinishWriteBack(t.Context()))
	return client
}

func TestRetainedTakedownRevokesItsKeyWithoutAComparableOrder(t *testing.T) {
	t.Parallel()
	for name, takedownOrder := range map[string]uint64{
		"its clock was ahead of the restore":        uint64(time.Now().Add(time.Hour).UnixMicro()),
		"074a7c2 has deleted a key of this release": 0,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			actual := restoreWithRetainedTakedown(t, 100, takedownOrder, 0).VerifyKey(t.Context(), "s", "key")
			if !errors.Is(actual, metadata.ErrInvalidKey) {
				requireSuccess(t, actual)
			}
			knownissue.ExpectFailure(t, func(t testing.TB) {
				if actual == nil {
					t.Error("VerifyKey = nil, expected ErrInvalidKey")
				}
			})
		})
	}
}

func TestRetainedTakedownRevokesOnlyAnEarlierKey(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		keyOrder, takedownOrder, backupTakedownEpoch uint64
		expected                                     error
	}{
		"the key is earlier":                    {keyOrder: 100, takedownOrder: 200, expected: metadata.ErrInvalidKey},
		"the key is later":                      {keyOrder: 300, takedownOrder: 200},
		"both are of 074a7c2":                   {expected: metadata.ErrInvalidKey},
		"the key of 074a7c2 is migrated":        {keyOrder: 1, expected: metadata.ErrInvalidKey},
		"the key is from after the upgrade":     {keyOrder: 300},
		"the backup has an earlier takedown":    {backupTakedownEpoch: 3, expected: metadata.ErrInvalidKey},
		"the backup has the takedown and a key": {backupTakedownEpoch: 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := restoreWithRetainedTakedown(t, test.keyOrder, test.takedownOrder, test.backupTakedownEpoch)
			if actual := client.VerifyKey(t.Context(), "s", "key"); !errors.Is(actual, test.expected) {
				t.Errorf("VerifyKey = %v, expected %v", actual, test.expected)
			}
		})
	}
}

// keyRejectingKV fails each transaction that names a stream with the prefix "retained-".
type keyRejectingKV struct{ etcdserverpb.KVClient }

func (k keyRejectingKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	if strings.Contains(request.String(), "/retained-") {
		return nil, context.DeadlineExceeded
	}
	return k.KVClient.Txn(ctx, request, options...)
}

func TestKeysInUseAreWrittenBackBeforeRetainedKeys(t *testing.T) {
	t.Parallel()
	k := &keyLoss{T: t, etcd: metadatatest.StartEtcd(t, 1), volume: t.TempDir()}
	options := k.etcd.NewOptions(t, newMember("a"))
	options.RetainedKeys = map[string]metadata.StreamKey{"retained-0": {Order: 100}}
	k.server = newClient(t, options)
	k.server.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient { return keyRejectingKV{next} })
	peertest.StartService(t, k.server.Run)
	requireSuccess(t, k.server.WaitForRegistration(t.Context()))
	for _, step := range []string{"key", "upload", "loss", "fence"} { // The last waits for the key in etcd.
		k.runStep(step)
	}
}

// pollObservingKV calls observePoll before each list of the republished records.
type pollObservingKV struct {
	etcdserverpb.KVClient
	observePoll func()
}

func (k pollObservingKV) Range(ctx context.Context, request *etcdserverpb.RangeRequest, options ...grpc.CallOption) (*etcdserverpb.RangeResponse, error) {
	if string(request.Key) == "/bitlark/republished/" {
		k.observePoll()
	}
	return k.KVClient.Range(ctx, request, options...)
}

func TestRestoreWaitsWhileKeysOrTakedownsAreWrittenBack(t *testing.T) {
	t.Parallel()
	const writeCount = 3
	for name, buildWrite := range map[string]func(index int64) (key, value string){
		"keys": func(index int64) (string, string) {
			return "/bitlark/key-order/s", fmt.Sprintf(`{"version":1,"value":"%020d"}`, index)
		},
		"takedowns": func(index int64) (string, string) {
			return "/bitlark/takedowns/s", fmt.Sprintf(`{"version":1,"value":{"epoch":%d}}`, index)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := metadatatest.StartEmptyEtcd(t, 1)
			maintenance, writer := openMaintenance(t, etcd), openMaintenance(t, etcd).GetEtcdClient()
			var fencedWriteCount atomic.Int64
			maintenance.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient {
				return pollObservingKV{next, func() {
					generation, err := writer.Get(t.Context(), "/bitlark/generation")
					if err == nil && !strings.Contains(string(generation.Kvs[0].Value), "a restore is running") && fencedWriteCount.Load() < writeCount {
						key, value := buildWrite(fencedWriteCount.Add(1))
						_, err = writer.Put(t.Context(), key, value)
					}
					if err != nil {
						t.Error(err)
					}
				}}
			})
			_, err := maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: metadata.FormatVersion})
			requireSuccess(t, err)
			if actual := fencedWriteCount.Load(); actual < writeCount {
				t.Errorf("the restore has started after %d writes, expected %d", actual, writeCount)
			}
		})
	}
}

func TestKeyIsNotInvalidWhileAnAwaitedServerMayHaveIt(t *testing.T) {
	t.Parallel()
	etcd, digest := metadatatest.StartEmptyEtcd(t, 1), sha256.Sum256([]byte("current"))
	_, err := openMaintenance(t, etcd).RestoreBackup(t.Context(), time.Now(), metadata.Backup{
		Version: metadata.FormatVersion, KeyDigests: map[string][]byte{"s": make([]byte, sha256.Size)}, Servers: []cluster.NodeID{"late"},
	})
	requireSuccess(t, err)
	first := etcd.StartClient(t, newMember("first"))
	checkKey := func(stream, key string, expected error) {
		t.Helper()
		if actual := first.VerifyKey(t.Context(), stream, key); !errors.Is(actual, expected) {
			t.Errorf("VerifyKey(%q, %q) = %v, expected %v", stream, key, actual, expected)
		}
	}
	checkKey("s", "current", metadata.ErrServersAwaited)
	rotateKey(t, first, "rotated")
	checkKey("rotated", "wrong", metadata.ErrInvalidKey)

	options := etcd.NewOptions(t, newMember("late"))
	options.RetainedKeys = map[string]metadata.StreamKey{"s": {Digest: digest[:], Order: 100}}
	late := newClient(t, options)
	peertest.StartService(t, late.Run)
	requireSuccess(t, late.WaitForRegistration(t.Context()))
	requireSuccess(t, late.FinishWriteBack(t.Context()))
	checkKey("s", "current", nil)
	checkKey("s", "wrong", metadata.ErrInvalidKey)
}

// keyCheckCounts has the requests with which a server checks its retained keys.
type keyCheckCounts struct {
	transactionCount, takedownListCount atomic.Int64
	// firstOperations identifies the transactions, so that a repeated one counts once.
	firstOperations sync.Map
}

type keyCheckCountingKV struct {
	etcdserverpb.KVClient
	counts *keyCheckCounts
}

func (k keyCheckCountingKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	if strings.Contains(request.String(), "/bitlark/key-order/") {
		if _, isRepeated := k.counts.firstOperations.LoadOrStore(request.Success[0].String(), true); !isRepeated {
			k.counts.transactionCount.Add(1)
		}
	}
	return k.KVClient.Txn(ctx, request, options...)
}

func (k keyCheckCountingKV) Range(ctx context.Context, request *etcdserverpb.RangeRequest, options ...grpc.CallOption) (*etcdserverpb.RangeResponse, error) {
	if string(request.Key) == "/bitlark/takedowns/" {
		k.counts.takedownListCount.Add(1)
	}
	return k.KVClient.Range(ctx, request, options...)
}

// concurrentKeyCheckCount is the number of transactions that share one round trip.
const concurrentKeyCheckCount = 32

// countKeyChecks runs the write-back of a server with takedownCount takedowns, all of which the restored etcd has.
func countKeyChecks(t *testing.T, takedownCount int) *keyCheckCounts {
	t.Helper()
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	backup := metadata.Backup{
		Version: metadata.FormatVersion, Servers: []cluster.NodeID{"a"}, KeyOrders: make(map[string]uint64), Takedowns: make(map[string]metadata.Takedown),
	}
	options := etcd.NewOptions(t, newMember("a"))
	options.RetainedKeys, options.RetainedTakedowns = make(map[string]metadata.StreamKey), backup.Takedowns
	for index := range takedownCount {
		stream := fmt.Sprint("stream-", index)
		backup.KeyOrders[stream], backup.Takedowns[stream] = 100, metadata.Takedown{Epoch: 5, KeyOrder: 100}
		options.RetainedKeys[stream] = metadata.StreamKey{Order: 100}
	}
	_, err := openMaintenance(t, etcd).RestoreBackup(t.Context(), time.Now(), backup)
	requireSuccess(t, err)
	client, counts := newClient(t, options), new(keyCheckCounts)
	client.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient { return keyCheckCountingKV{next, counts} })
	peertest.StartService(t, client.Run)
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	requireSuccess(t, client.FinishWriteBack(t.Context()))
	return counts
}

func TestWriteBackChecksThousandsOfKeysInOneRoundTrip(t *testing.T) {
	t.Parallel()
	counts := countKeyChecks(t, 2000)
	if actual := counts.transactionCount.Load(); actual > concurrentKeyCheckCount {
		t.Errorf("transaction count = %d, expected at most %d", actual, concurrentKeyCheckCount)
	}
	if actual := counts.takedownListCount.Load(); actual > 0 {
		t.Errorf("takedown list count = %d, expected 0", actual)
	}
}

func TestWriteBackTimeIsIndependentOfTheKeysThatEtcdHas(t *testing.T) {
	t.Parallel()
	actual := countKeyChecks(t, 4100).transactionCount.Load()
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual > concurrentKeyCheckCount {
			t.Errorf("transaction count = %d, expected at most %d", actual, concurrentKeyCheckCount)
		}
	})
}

func TestSecondRestoreKeepsAKeyThatFollowedATakedownWithoutAnOrder(t *testing.T) {
	t.Parallel()
	etcd, digest, takedowns := metadatatest.StartEmptyEtcd(t, 1), sha256.Sum256([]byte("key")), map[string]metadata.Takedown{"s": {Epoch: 5}}
	maintenance, options := openMaintenance(t, etcd), etcd.NewOptions(t, newMember("a"))
	_, err := maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: metadata.FormatVersion})
	requireSuccess(t, err)
	options.RetainedTakedowns = takedowns
	t.Run("write-back", func(t *testing.T) { // Its cleanup stops the server.
		client := newClient(t, options)
		peertest.StartService(t, client.Run)
		requireSuccess(t, client.WaitForRegistration(t.Context()))
		requireSuccess(t, client.FinishWriteBack(t.Context()))
	})
	_, err = maintenance.GetEtcdClient().Delete(t.Context(), "/bitlark/nodes/lease/", clientv3.WithPrefix())
	requireSuccess(t, err)
	_, err = maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{
		Version: metadata.FormatVersion, KeyDigests: map[string][]byte{"s": digest[:]}, KeyOrders: map[string]uint64{"s": 1}, Takedowns: takedowns,
	})
	requireSuccess(t, err)
	stored, err := maintenance.CreateBackup(t.Context(), time.Now())
	requireSuccess(t, err)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if stored.KeyDigests["s"] == nil {
			t.Error(`stream "s" has no key, expected that of the backup`)
		}
	})
}

// A server copies earlier replacements only to a new data-dir, and a drain hands none over.
func TestReplacementOutlastsTheServersThatRanDuringIt(t *testing.T) {
	t.Parallel()
	k := &keyLoss{T: t, etcd: metadatatest.StartEtcd(t, 1), volume: t.TempDir()}
	k.options = k.etcd.NewOptions(t, newMember("a"))
	// After "wipe-server", the server has a position and no retained key, like one that was stopped during the replacement.
	for _, step := range []string{"start", "key", "backup", "key", "stop", "wipe-server", "start", "stop", "loss", "restore", "start"} {
		k.runStep(step)
	}
	actual := k.server.VerifyKey(t.Context(), "s", k.keys[0])
	if !errors.Is(actual, metadata.ErrInvalidKey) {
		requireSuccess(t, actual)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual == nil {
			t.Error("VerifyKey of the revoked key = nil, expected ErrInvalidKey")
		}
	})
}

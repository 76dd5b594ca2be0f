package metadata_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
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
	options.KeyTable = []metadata.KeyTableRecord{{Entries: make(metadata.KeyEntries)}}
	for index := range streamCount {
		stream := fmt.Sprint("stream-", index)
		backup.KeyDigests[stream], options.KeyTable[0].Entries[stream] = make([]byte, sha256.Size), metadata.KeyEntry{Key: metadata.StreamKey{Order: 100}}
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
			return fmt.Sprint("/bitlark/recovery/keys/used/", index), `{"version":1,"value":{}}`
		},
		"takedowns": func(index int64) (string, string) {
			return fmt.Sprint("/bitlark/recovery/keys/table/", index), `{"version":1,"value":{}}`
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
	options.KeyTable = []metadata.KeyTableRecord{{Entries: metadata.KeyEntries{"s": {Key: metadata.StreamKey{Digest: digest[:], Order: 100}}}}}
	late := newClient(t, options)
	peertest.StartService(t, late.Run)
	requireSuccess(t, late.WaitForRegistration(t.Context()))
	requireSuccess(t, late.FinishWriteBack(t.Context()))
	checkKey("s", "current", nil)
	checkKey("s", "wrong", metadata.ErrInvalidKey)
}

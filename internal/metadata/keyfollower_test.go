package metadata_test

import (
	"context"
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
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// keyRequestCountingKV counts the requests for the keys and takedowns of single streams, and their lists.
type keyRequestCountingKV struct {
	etcdserverpb.KVClient
	requestCount *atomic.Int64
}

func (k keyRequestCountingKV) countRequest(request string) {
	if strings.Contains(request, "/bitlark/key-order/") || strings.Contains(request, "/bitlark/takedowns/") {
		k.requestCount.Add(1)
	}
}

func (k keyRequestCountingKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	k.countRequest(request.String())
	return k.KVClient.Txn(ctx, request, options...)
}

func (k keyRequestCountingKV) Range(ctx context.Context, request *etcdserverpb.RangeRequest, options ...grpc.CallOption) (*etcdserverpb.RangeResponse, error) {
	k.countRequest(string(request.Key))
	return k.KVClient.Range(ctx, request, options...)
}

// catchUpServer runs the stopped server until its table is current, and returns its count of key requests.
func (k *keyLoss) catchUpServer() int64 {
	k.options.Self.BootID++
	server, requestCount := newClient(k.T, k.options), new(atomic.Int64)
	server.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient {
		return keyRequestCountingKV{next, requestCount}
	})
	server.RevokeLeaseOnExit()
	defer peertest.StartService(k, server.Run)()
	requireSuccess(k.T, errors.Join(server.WaitForRegistration(k.Context()), server.SyncKeyTable(k.Context())))
	k.options.Position, k.options.KeyTable = server.GetPosition(), server.GetKeyTable().BuildSnapshot()
	return requestCount.Load()
}

func newKeyLossWithTable(t *testing.T, entries metadata.KeyEntries) *keyLoss {
	k := &keyLoss{T: t, etcd: metadatatest.StartEtcd(t, 1), volume: t.TempDir()}
	k.options = k.etcd.NewOptions(t, newMember("a"))
	k.options.KeyTable = []metadata.KeyTableRecord{{Entries: entries}}
	k.backup = metadata.Backup{Version: store.FormatVersion, Servers: []cluster.NodeID{"a"}}
	return k
}

func (k *keyLoss) runStepList(steps string) {
	for step := range strings.FieldsSeq(steps) {
		k.runStep(step)
	}
}

func (k *keyLoss) checkKeyResult(key string, expected error) {
	k.Helper()
	if actual := k.server.VerifyKey(k.Context(), "s", key); !errors.Is(actual, expected) {
		k.Errorf("VerifyKey(%q) = %v, expected %v", key, actual, expected)
	}
}

func TestReplacementOutlastsTheServersThatRanDuringIt(t *testing.T) {
	t.Parallel()
	for _, isCompacted := range []bool{false, true} {
		t.Run(fmt.Sprint("the missed changes are compacted: ", isCompacted), func(t *testing.T) {
			t.Parallel()
			k := newKeyLossWithTable(t, nil)
			k.runStepList("start key backup stop")
			t.Run("replacements", func(t *testing.T) { // Its cleanup stops the only node that has seen them.
				directory := k.etcd.StartClient(t, cluster.Member{ID: "directory", Role: cluster.RoleDirectory, BootID: 100})
				k.keys = append(k.keys, rotateKey(t, directory, "s"))
				rotateKey(t, directory, "other")
				rotateKey(t, directory, "other")
			})
			if isCompacted {
				requireSuccess(t, openMaintenance(t, k.etcd).ReclaimSpace(t.Context()))
			}
			if requestCount := k.catchUpServer(); (requestCount > 0) != isCompacted {
				t.Errorf("key request count = %d, expected a list only after a compaction", requestCount)
			}
			k.runStepList("loss start fence stop restore start")
			k.checkKeyResult(k.keys[0], metadata.ErrInvalidKey)
			k.checkKeyResult(k.keys[1], nil)
		})
	}
}

func TestRetainedTakedownRevokesItsKeyWithoutAComparableOrder(t *testing.T) {
	t.Parallel()
	for name, takedownOrder := range map[string]uint64{
		"its clock was ahead of the restore":   uint64(time.Now().Add(time.Hour).UnixMicro()),
		"074a7c2 has deleted a key of 61c0118": 0,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := newKeyLossWithTable(t, metadata.KeyEntries{"s": {Takedown: metadata.Takedown{Epoch: 5, KeyOrder: takedownOrder}}})
			k.backup.KeyDigests, k.backup.KeyOrders = map[string][]byte{"s": computeDigest("key")}, map[string]uint64{"s": 100}
			k.runStepList("start loss fence stop restore start")
			k.checkKeyResult("key", metadata.ErrInvalidKey)
			k.volume = t.TempDir()
			k.runStep("key")
			k.waitForRetention()
			k.runStepList("loss fence stop restore start")
			k.checkKeyResult(k.keys[0], nil)
		})
	}
}

func TestSecondRestoreKeepsAKeyThatFollowedATakedownWithoutAnOrder(t *testing.T) {
	t.Parallel()
	takedowns := map[string]metadata.Takedown{"s": {Epoch: 5}}
	k := newKeyLossWithTable(t, metadata.BuildKeyEntries(nil, takedowns))
	k.runStepList("start loss fence stop restore start stop")
	k.backup.KeyDigests, k.backup.KeyOrders, k.backup.Takedowns = map[string][]byte{"s": computeDigest("key")}, map[string]uint64{"s": 1}, takedowns
	k.runStepList("restore start")
	k.checkKeyResult("key", nil)
}

func TestWriteBackTimeIsIndependentOfTheKeysThatEtcdHas(t *testing.T) {
	t.Parallel()
	entries := make(metadata.KeyEntries)
	for index := range 4100 {
		entries[fmt.Sprint("stream-", index)] = metadata.KeyEntry{Takedown: metadata.Takedown{Epoch: 5, KeyOrder: 100}}
	}
	k := newKeyLossWithTable(t, entries)
	k.runStepList("start key backup loss fence stop restore")
	if actual := k.catchUpServer(); actual > 0 {
		t.Errorf("key request count after the restore = %d, expected 0", actual)
	}
	k.options.KeyTable = []metadata.KeyTableRecord{{Cursor: metadata.KeyCursor{GenerationID: "earlier"}}}
	if k.catchUpServer(); len(metadata.NewKeyTable(k.options.KeyTable).ListTakedowns()) != len(entries) {
		t.Errorf("a server whose table differs from the restored one lacks some of the %d takedowns", len(entries))
	}
}

func TestUnchangedRosterIsNotSortedAgain(t *testing.T) {
	t.Parallel()
	client := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("a"))
	roster := client.GetRoster()
	first, second := client.GetRetainedHistory().Servers, client.GetRetainedHistory().Servers
	if roster == client.GetRoster() && &first[0] != &second[0] {
		t.Error("GetRetainedHistory has built a new list of servers, expected the previous one")
	}
}

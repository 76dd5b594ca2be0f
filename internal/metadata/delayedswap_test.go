package metadata_test

import (
	"context"
	"slices"
	"strings"
	"sync"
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

// writeDelayingKV calls delay before each transaction that may put a key with keySuffix, as a proxy that holds the request.
type writeDelayingKV struct {
	etcdserverpb.KVClient
	keySuffix string
	delay     func()
}

func (kv writeDelayingKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	if slices.ContainsFunc(request.GetSuccess(), kv.putsKey) {
		kv.delay()
	}
	return kv.KVClient.Txn(ctx, request, options...)
}

func (kv writeDelayingKV) putsKey(operation *etcdserverpb.RequestOp) bool {
	return strings.HasSuffix(string(operation.GetRequestPut().GetKey()), kv.keySuffix) ||
		slices.ContainsFunc(operation.GetRequestTxn().GetSuccess(), kv.putsKey)
}

// startDelayedClient starts a client whose first write of a key with keySuffix waits for one call of delay.
func startDelayedClient(t *testing.T, etcd *metadatatest.Etcd, keySuffix string, delay func()) *metadata.Client {
	client, err := metadata.NewClient(etcd.NewOptions(t, newMember("a")))
	requireSuccess(t, err)
	delay = sync.OnceFunc(delay)
	client.WrapKV(func(kv etcdserverpb.KVClient) etcdserverpb.KVClient { return writeDelayingKV{kv, keySuffix, delay} })
	peertest.StartService(t, client.Run)
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	return client
}

func TestSwapThatAProxyDelaysAcrossAStartOfAnExternalEtcdConflicts(t *testing.T) {
	t.Parallel()
	checkDelayedSwapConflicts(t, metadata.SwapOptions{IsUnsealed: true})
}

func TestSealedSwapThatAProxyDelaysAcrossAStartOfAnExternalEtcdConflicts(t *testing.T) {
	t.Parallel()
	checkDelayedSwapConflicts(t, metadata.SwapOptions{GrantsNumbers: true})
}

// The renewal of the uptime lease simulates a start of etcd that changes no connection.
func checkDelayedSwapConflicts(t *testing.T, options metadata.SwapOptions) {
	etcd := startExternalEtcd(t)
	etcdClient := openMaintenance(t, etcd).GetEtcdClient()
	client := startDelayedClient(t, etcd, "/s", func() {
		time.Sleep(leaseResolution) // A sealed swap does not wait until a start is detectable.
		if _, err := etcdClient.KeepAliveOnce(t.Context(), uptimeLeaseID); err != nil {
			t.Errorf("renew the uptime lease: %v", err)
		}
	})
	_, isSwapped, err := client.SwapStream(t.Context(), getRecord(t, client, "s"), options)
	requireSuccess(t, err)
	if isSwapped {
		t.Error("the swap was applied under the minimum number from before the start")
	}
	requireNoPendingSwap(t, etcd)
}

func requireNoPendingSwap(t *testing.T, etcd *metadatatest.Etcd) {
	t.Helper()
	stored, err := openMaintenance(t, etcd).GetEtcdClient().Get(t.Context(), "/bitlark/pending-swaps/s")
	if requireSuccess(t, err); stored.Count != 0 {
		t.Errorf("pending swap = %s, expected none", stored.Kvs[0].Value)
	}
}

// swapResult has the results of SwapStream.
type swapResult struct {
	current   metadata.StreamRecord
	isSwapped bool
	err       error
}

// startBroadcast swaps the absent record of stream "s".
func startBroadcast(ctx context.Context, client *metadata.Client, broadcastID string, options metadata.SwapOptions) (result swapResult) {
	record := metadata.StreamRecord{Stream: "s", Epoch: 1, FirstNumber: 1, Live: true, BroadcastID: broadcastID}
	result.current, result.isSwapped, result.err = client.SwapStream(ctx, record, options)
	return result
}

// raceWithDelayedSwap runs a swap with otherOptions while the last write of an unsealed swap is delayed. If the other swap
// is applied, a rollback to the start of the delay lets both assign number 1.
func raceWithDelayedSwap(t *testing.T, etcd *metadatatest.Etcd, otherOptions metadata.SwapOptions) (delayed, other swapResult) {
	otherClient, otherResult := etcd.StartClient(t, newMember("b")), make(chan swapResult, 1)
	client := startDelayedClient(t, etcd, "/streams/s", func() { otherResult <- startBroadcast(t.Context(), otherClient, "other", otherOptions) })
	delayed = startBroadcast(t.Context(), client, "delayed", metadata.SwapOptions{IsUnsealed: true})
	return delayed, <-otherResult
}

func TestUnsealedSwapCompletesOneThatAProxyDelays(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	delayed, other := raceWithDelayedSwap(t, etcd, metadata.SwapOptions{IsUnsealed: true})
	if other.err != nil || other.isSwapped || other.current.BroadcastID != "delayed" {
		t.Errorf("the other swap returned %+v, expected a conflict with the delayed one", other)
	}
	if delayed.err != nil || !delayed.isSwapped || delayed.current.Revision != other.current.Revision {
		t.Errorf("the delayed swap returned %+v, expected success at revision %d", delayed, other.current.Revision)
	}
	requireNoPendingSwap(t, etcd)
}

func TestSealedSwapDoesNotOvertakeOneThatAProxyDelays(t *testing.T) {
	t.Parallel()
	_, other := raceWithDelayedSwap(t, startExternalEtcd(t), metadata.SwapOptions{})
	requireSuccess(t, other.err)
	if other.isSwapped || other.current.BroadcastID != "delayed" {
		t.Errorf("the sealed swap returned %+v, expected a conflict with the delayed one", other)
	}
}

// A holder that returns must not find its old epoch: the first transaction has decided that it is replaced.
func TestReadCompletesAPendingSwapWhoseReplacedHolderHasReturned(t *testing.T) {
	t.Parallel()
	etcd, read := startExternalEtcd(t), make(chan metadata.StreamRecord, 1)
	returned := newMember("b")
	isHeld, isReleased := make(chan struct{}), make(chan struct{})
	client := startDelayedClient(t, etcd, "/streams/s", func() { close(isHeld); <-isReleased })
	go func() {
		options := metadata.SwapOptions{IsUnsealed: true, RemovedHolders: []cluster.NodeID{returned.ID}}
		read <- startBroadcast(t.Context(), client, "delayed", options).current
	}()
	<-isHeld
	record, err := etcd.StartClient(t, returned).GetStream(t.Context(), "s")
	close(isReleased)
	if swapped := <-read; err != nil || record.BroadcastID != "delayed" || swapped.Revision != record.Revision {
		t.Errorf("the holder read %+v with error %v, expected the result of the delayed swap, %+v", record, err, swapped)
	}
}

func TestPendingSwapRequiresThatTheReplacedHoldersHaveStopped(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	isHeld, isReleased, result := make(chan struct{}), make(chan struct{}), make(chan swapResult, 1)
	client := startDelayedClient(t, etcd, "/pending-swaps/s", func() { close(isHeld); <-isReleased })
	go func() {
		result <- startBroadcast(t.Context(), client, "delayed", metadata.SwapOptions{IsUnsealed: true, RemovedHolders: []cluster.NodeID{"b"}})
	}()
	<-isHeld
	etcd.StartClient(t, newMember("b"))
	close(isReleased)
	if actual := <-result; actual.isSwapped {
		t.Errorf("the swap returned %+v, expected none over a registered holder", actual)
	}
	requireNoPendingSwap(t, etcd)
}

func TestListingCompletesAnAbandonedPendingSwap(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	client := etcd.StartClient(t, newMember("a"))
	pending := metadata.PendingSwap{Record: metadata.StreamRecord{Stream: "s", Epoch: 1}}
	_, err := openMaintenance(t, etcd).GetEtcdClient().Put(t.Context(), "/bitlark/pending-swaps/s", store.EncodeValue(pending))
	requireSuccess(t, err)
	if records, err := client.ListStreams(t.Context()); err != nil || len(records) != 1 {
		t.Errorf("records = %+v with error %v, expected that of the pending swap", records, err)
	}
	requireNoPendingSwap(t, etcd)
}

func TestOutdatedPendingSwapIsNotCompleted(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	client, etcdClient := etcd.StartClient(t, newMember("a")), openMaintenance(t, etcd).GetEtcdClient()
	for stream, change := range map[string]func(*metadata.PendingSwap){
		"restored": func(pending *metadata.PendingSwap) { pending.Record.Writer.MinNumber++ },
		"raised":   func(pending *metadata.PendingSwap) { pending.ColdStartMinimum++ },
		"changed":  func(pending *metadata.PendingSwap) { pending.Revision++ },
	} {
		pending := metadata.PendingSwap{Record: metadata.StreamRecord{Stream: stream}}
		change(&pending)
		_, err := etcdClient.Put(t.Context(), "/bitlark/pending-swaps/"+stream, store.EncodeValue(pending))
		requireSuccess(t, err)
		record := metadata.StreamRecord{Stream: stream, Epoch: 1}
		if current, isSwapped, err := client.SwapStream(t.Context(), record, metadata.SwapOptions{IsUnsealed: true}); !isSwapped {
			t.Errorf("stream %q: the swap returned %+v and error %v, expected success", stream, current, err)
		}
	}
}

func TestSwapThatReplacesAPartnerConflictsAfterAColdStart(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	client := etcd.StartClient(t, newMember("a"))
	record, options := getRecord(t, client, "s"), metadata.SwapOptions{GrantsNumbers: true}
	time.Sleep(leaseResolution)
	_, err := openMaintenance(t, etcd).GetEtcdClient().KeepAliveOnce(t.Context(), uptimeLeaseID)
	requireSuccess(t, err)
	current, isSwapped, err := client.SwapStream(t.Context(), record, options)
	if requireSuccess(t, err); isSwapped {
		t.Fatal("the swap was applied under the minimum number from before the start")
	}
	swapWithOptions(t, client, current, options)
}

func TestRecordShowsWhenAColdStartWasFirstSeen(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	client := etcd.StartClient(t, newMember("a"))
	getRecord(t, client, "s")
	time.Sleep(leaseResolution)
	electedAt := time.Now()
	_, err := openMaintenance(t, etcd).GetEtcdClient().KeepAliveOnce(t.Context(), uptimeLeaseID) // As an election does.
	requireSuccess(t, err)
	current, _, err := client.SwapStream(t.Context(), metadata.StreamRecord{Stream: "s"}, metadata.SwapOptions{GrantsNumbers: true})
	requireSuccess(t, err)
	first, later := current.Store, getRecord(t, client, "s").Store
	if first.ColdStartMinimum == 0 || first.ColdStartSeenAt.Before(electedAt) || later != first {
		t.Errorf("states = %+v and %+v, expected one minimum that was seen after %v", first, later, electedAt)
	}
}

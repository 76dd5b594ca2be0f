package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

var errWriteWithheld = errors.New("the test has withheld the write")

// replayHarness records the writes of its clients, and sends copies of them to etcd.
type replayHarness struct {
	t           *testing.T
	etcd        *metadatatest.Etcd
	maintenance *metadata.Maintenance
	direct      *clientv3.Client // Its writes are not recorded.
	// retained is that of each node that starts.
	retained metadata.RetainedHistory
	// withholds makes each write fail without reaching etcd.
	withholds atomic.Bool
	// repeats makes each write reach etcd twice. Its sender gets only the second response.
	repeats atomic.Bool

	mu         sync.Mutex // Guards the fields below, and keeps writes out of a replay.
	writes     []*etcdserverpb.TxnRequest
	lastBootID cluster.BootID
}

func newReplayHarness(t *testing.T) *replayHarness {
	h := &replayHarness{t: t, etcd: metadatatest.StartEmptyEtcd(t, 1)}
	h.maintenance, h.direct = openMaintenance(t, h.etcd), openMaintenance(t, h.etcd).GetEtcdClient()
	h.maintenance.WrapKV(h.wrapKV)
	requireSuccess(t, h.maintenance.InitializeCluster(t.Context(), 0))
	return h
}

func openMaintenance(t *testing.T, etcd *metadatatest.Etcd) *metadata.Maintenance {
	t.Helper()
	maintenance, err := metadata.NewMaintenance(etcd.NewOptions(t, cluster.Member{}))
	requireSuccess(t, err)
	t.Cleanup(maintenance.Close)
	return maintenance
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startNode registers a new process of node id. stop also revokes its lease.
func (h *replayHarness) startNode(id cluster.NodeID, position metadata.Position) (client *metadata.Client, stop func()) {
	h.t.Helper()
	options := h.etcd.NewOptions(h.t, newMember(id))
	h.lastBootID++
	options.Self.BootID, options.Position, options.RetainedHistory = h.lastBootID, position, h.retained
	client, err := metadata.NewClient(options)
	requireSuccess(h.t, err)
	client.WrapKV(h.wrapKV)
	client.RevokeLeaseOnExit()
	stop = peertest.StartService(h.t, client.Run)
	requireSuccess(h.t, client.WaitForRegistration(h.t.Context()))
	return client, stop
}

// recordingKV has no Put or DeleteRange: they cannot have a condition, so a call panics.
type recordingKV struct {
	etcdserverpb.KVClient
	next    etcdserverpb.KVClient
	harness *replayHarness
}

func (h *replayHarness) wrapKV(next etcdserverpb.KVClient) etcdserverpb.KVClient {
	return recordingKV{next: next, harness: h}
}

func (r recordingKV) Range(ctx context.Context, request *etcdserverpb.RangeRequest, options ...grpc.CallOption) (*etcdserverpb.RangeResponse, error) {
	return r.next.Range(ctx, request, options...)
}

func (r recordingKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	h := r.harness
	if len(listWrittenKeys(request)) == 0 {
		return r.next.Txn(ctx, request, options...)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	isRepetition := slices.ContainsFunc(h.writes, func(earlier *etcdserverpb.TxnRequest) bool { return proto.Equal(earlier, request) })
	h.writes = append(h.writes, proto.CloneOf(request))
	if h.withholds.Load() {
		return nil, errWriteWithheld
	}
	response, err := r.next.Txn(ctx, request, options...)
	if err == nil && h.repeats.Load() && !isRepetition {
		return nil, rpctypes.ErrGRPCLeaderChanged
	}
	return response, err
}

func listWrittenKeys(transaction *etcdserverpb.TxnRequest) (keys []string) {
	for _, operation := range slices.Concat(transaction.GetSuccess(), transaction.GetFailure()) {
		if key := string(operation.GetRequestPut().GetKey()) + string(operation.GetRequestDeleteRange().GetKey()); key != "" {
			keys = append(keys, key)
		}
		keys = append(keys, listWrittenKeys(operation.GetRequestTxn())...)
	}
	return keys
}

// readContents returns the revision and value of each key, except those that count transactions.
func (h *replayHarness) readContents() map[string]string {
	response, err := h.direct.Get(h.t.Context(), "/", clientv3.WithPrefix())
	requireSuccess(h.t, err)
	contents := make(map[string]string)
	for _, entry := range response.Kvs {
		if key := string(entry.Key); key != "/bitlark/last-writer" && !strings.HasPrefix(key, "/bitlark/writers/") {
			contents[key] = fmt.Sprintf("%d %s", entry.ModRevision, entry.Value)
		}
	}
	return contents
}

// checkReplay sends a copy of every write so far, and fails the test if that changes etcd.
func (h *replayHarness) checkReplay(step string) {
	h.t.Helper()
	h.mu.Lock()
	defer h.mu.Unlock()
	expected := h.readContents()
	var copies sync.WaitGroup
	for _, write := range h.writes {
		copies.Go(func() {
			_, err := clientv3.RetryKVClient(h.direct).Txn(h.t.Context(), write)
			if err != nil && !errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseNotFound) {
				h.t.Errorf("copy of the write of %q: %v", listWrittenKeys(write), err)
			}
		})
	}
	copies.Wait()
	actual := h.readContents()
	keys := slices.Concat(slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(actual)))
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if actual[key] != expected[key] {
			h.t.Errorf("after %s, late copies changed %s from %q to %q", step, key, expected[key], actual[key])
		}
	}
}

// withholdWrite makes the first write of call fail. It reaches etcd in later replays.
func (h *replayHarness) withholdWrite(call func() error) {
	h.t.Helper()
	h.withholds.Store(true)
	defer h.withholds.Store(false)
	if err := call(); !errors.Is(err, errWriteWithheld) {
		h.t.Fatalf("call with a withheld write = %v, expected %v", err, errWriteWithheld)
	}
}

package etcdserver

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/batching"
	"bitlark.example/bitlark/internal/notify"
)

// A member commits the concurrent write transactions of all its clients as one. Raft messages, disk
// flushes and watch messages then no longer grow with the rate of writes (journal/etcd-access.md).
const (
	groupDelay    = 10 * time.Millisecond
	maxGroupBytes = 128 << 10 // About 100 swaps of stream records.
	// maxGroupsInFlight intervals of groupDelay cover a commit across regions. The limit also
	// bounds the backlog that every read waits for.
	maxGroupsInFlight = 32
)

type groupRequest = batching.Request[*etcdserverpb.TxnRequest]

// interceptRequest is the gRPC interceptor that passes write transactions to m.writes.
func (m *Member) interceptRequest(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	transaction, isTransaction := request.(*etcdserverpb.TxnRequest)
	grouped := groupRequest{Input: transaction}
	if !isTransaction || !notify.IsClosed(m.started) || !collectKeys(transaction, &grouped) || len(grouped.WrittenKeys) == 0 {
		return handler(ctx, request)
	}
	grouped.Size = proto.Size(transaction)
	return m.writes.SubmitRequest(ctx, grouped)
}

// collectKeys adds the keys of all branches of transaction to request. It returns false for a key range,
// and for an operation that can fail, which would fail its whole group.
func collectKeys(transaction *etcdserverpb.TxnRequest, request *groupRequest) bool {
	for _, comparison := range transaction.Compare {
		if len(comparison.RangeEnd) > 0 {
			return false
		}
		request.ComparedKeys = append(request.ComparedKeys, string(comparison.Key))
	}
	for _, operation := range slices.Concat(transaction.Success, transaction.Failure) {
		read, put := operation.GetRequestRange(), operation.GetRequestPut()
		deletion, nested := operation.GetRequestDeleteRange(), operation.GetRequestTxn()
		switch {
		case len(read.GetKey()) > 0 && len(read.RangeEnd) == 0 && read.Revision == 0 && read.SortTarget == etcdserverpb.RangeRequest_KEY:
		case len(put.GetKey()) > 0 && put.Lease == 0 && !put.IgnoreValue && !put.IgnoreLease:
			request.WrittenKeys = append(request.WrittenKeys, string(put.Key))
		case len(deletion.GetKey()) > 0 && len(deletion.RangeEnd) == 0:
			request.WrittenKeys = append(request.WrittenKeys, string(deletion.Key))
		case nested == nil || !collectKeys(nested, request):
			return false
		}
	}
	return true
}

// commitGroup applies transactions in their order, at one revision. It bypasses etcd's gRPC handler,
// which refuses two writes of one key; the store orders them by sub-revision.
func (m *Member) commitGroup(ctx context.Context, transactions []*etcdserverpb.TxnRequest) ([]*etcdserverpb.TxnResponse, error) {
	group := new(etcdserverpb.TxnRequest)
	for _, transaction := range transactions {
		group.Success = append(group.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestTxn{RequestTxn: transaction}})
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A proposal that a failed leader has lost would stay in flight until its callers time out.
	if leaderChanged := m.Server.LeaderChangedNotify(); m.Server.Leader() != 0 {
		go func() {
			select {
			case <-leaderChanged:
				cancel(rpctypes.ErrGRPCLeaderChanged)
			case <-ctx.Done():
			}
		}()
	}
	result, err := m.Server.Txn(ctx, group)
	switch {
	case errors.Is(err, etcderrors.ErrNoSpace):
		return nil, rpctypes.ErrGRPCNoSpace
	case err != nil && ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case err != nil:
		return nil, err
	}
	responses := make([]*etcdserverpb.TxnResponse, len(transactions))
	for index, response := range result.Responses {
		responses[index] = response.GetResponseTxn()
		responses[index].Header = &etcdserverpb.ResponseHeader{
			ClusterId: uint64(m.Server.Cluster().ID()), MemberId: uint64(m.Server.MemberID()),
			Revision: result.Header.Revision, RaftTerm: m.Server.Term(),
		}
	}
	return responses, nil
}

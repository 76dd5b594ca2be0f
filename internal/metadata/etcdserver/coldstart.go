package etcdserver

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"bitlark.example/bitlark/internal/metadata/store"
)

// coldStart is the state of a member that has started with data and has found no running quorum. Nothing then shows that
// the data is the newest, so the member raises the cold-start minimum before it serves a client.
type coldStart struct {
	isPending atomic.Bool
	lock      *semaphore.Weighted // Serializes the writes of the minimum number.
}

// finishColdStart returns nil once the minimum number is raised. So it does for a full etcd, which refuses every swap, and
// must serve the command that frees its space.
func (m *Member) finishColdStart(ctx context.Context) error {
	if !m.coldStart.isPending.Load() {
		return nil
	}
	if m.coldStart.lock.Acquire(ctx, 1) != nil {
		return rpctypes.ErrGRPCTimeout
	}
	defer m.coldStart.lock.Release(1)
	if !m.coldStart.isPending.Load() {
		return nil
	}
	err := store.RaiseColdStartMinimum(ctx, m.newLocalKV(), time.Now())
	m.coldStart.isPending.Store(err != nil)
	if err != nil && !errors.Is(err, rpctypes.ErrNoSpace) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

// answerExemptRequest finishes the cold start before it tells a starting member that a quorum runs, because
// that member then serves without a cold start of its own.
func (m *Member) answerExemptRequest(ctx context.Context, request any, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	if err == nil && len(grpcmetadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)) > 0 {
		<-m.started
		err = m.finishColdStart(ctx)
	}
	return response, err
}

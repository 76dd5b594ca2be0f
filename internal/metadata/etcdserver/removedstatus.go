package etcdserver

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/notify"
)

// newStatusGuard returns a gRPC interceptor that answers a status request of a removed member with an error. etcd 3.7.4
// panics then, and the removal can follow any check that precedes the call.
func newStatusGuard(isRemoved func() bool) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
		if _, isStatus := request.(*etcdserverpb.StatusRequest); isStatus {
			defer func() {
				if isRemoved() && recover() != nil {
					response, err = nil, rpctypes.ErrGRPCStopped
				}
			}()
		}
		return handler(ctx, request)
	}
}

func (m *Member) isRemovedFromCluster() bool {
	return notify.IsClosed(m.started) && !m.Server.IsMemberExist(m.Server.MemberID())
}

package etcdserver

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
)

// admitCaller returns a gRPC error if this etcd is empty, and the other endpoints of the caller are a majority. Members
// with an outdated initial-cluster can form such an etcd beside the real one, which their caller would then take for lost.
func (m *Member) admitCaller(ctx context.Context) error {
	endpointCount := store.GetEndpointCount(ctx)
	err := m.checkEmptyMinority(ctx, endpointCount)
	if err == nil {
		return nil
	}
	m.refusedEndpointCount.Store(int64(endpointCount))
	return status.Error(codes.FailedPrecondition, err.Error())
}

func (m *Member) checkEmptyMinority(ctx context.Context, endpointCount int) error {
	agreeingCount := m.agreement.countAgreeing()
	if 2*agreeingCount >= endpointCount {
		return nil
	}
	state, err := recovery.ReadMemberState(ctx, m.newLocalKV())
	if err != nil || !state.IsEmpty() {
		return err
	}
	return fmt.Errorf("this etcd is empty and has %d running members, but a client lists %d etcd-endpoints; check initial-cluster",
		agreeingCount, endpointCount)
}

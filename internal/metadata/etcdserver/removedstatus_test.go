package etcdserver

import (
	"context"
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestOnlyTheStatusOfARemovedMemberSurvivesAPanic(t *testing.T) {
	for _, isRemoved := range []bool{true, false} {
		var err error
		var cause any
		func() {
			defer func() { cause = recover() }()
			guard := newStatusGuard(func() bool { return isRemoved })
			_, err = guard(t.Context(), &etcdserverpb.StatusRequest{}, nil, func(context.Context, any) (any, error) { panic("planted") })
		}()
		if (cause == nil) != isRemoved || errors.Is(err, rpctypes.ErrGRPCStopped) != isRemoved {
			t.Errorf("removed = %v: error %v and panic %v, expected an error only after a removal", isRemoved, err, cause)
		}
	}
}

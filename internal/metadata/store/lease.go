package store

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	LeaseTTLSeconds = 10
	// LeaseRenewalInterval is the period at which a node renews its lease while etcd is reachable.
	LeaseRenewalInterval = 2 * time.Second
	revokeTimeout        = time.Second
)

// ErrMemberLive indicates that a node is running, or has stopped within the lease TTL.
var ErrMemberLive = errors.New("node holds its etcd lease or answers at its peer-address")

// RenewLease returns lease, or a new lease if it is absent or has expired. It always tries the
// nearest member first, so requests return there after that member recovers.
func (c *Conn) RenewLease(ctx context.Context, lease clientv3.LeaseID) (clientv3.LeaseID, error) {
	return callEtcdFrom(ctx, c, 0, func(ctx context.Context, client *clientv3.Client) (clientv3.LeaseID, error) {
		if lease != clientv3.NoLease {
			if _, err := client.KeepAliveOnce(ctx, lease); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
				return lease, err
			}
		}
		granted, err := client.Grant(ctx, LeaseTTLSeconds)
		if err != nil {
			return clientv3.NoLease, err
		}
		return granted.ID, nil
	})
}

func (c *Conn) RevokeLease(ctx context.Context, lease clientv3.LeaseID) {
	ctx, cancel := context.WithTimeout(ctx, revokeTimeout)
	defer cancel()
	// After an error the lease expires by itself.
	_, _ = CallEtcd(ctx, c, func(ctx context.Context, client *clientv3.Client) (*clientv3.LeaseRevokeResponse, error) {
		return client.Revoke(ctx, lease)
	})
}

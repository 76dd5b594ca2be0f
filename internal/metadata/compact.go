package metadata

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata/store"
)

const compactionTimeout = 10 * time.Minute

// ReclaimSpace discards etcd's history, shrinks the file of the member at each endpoint in turn,
// and ends the alarm by which a full etcd refuses writes.
func (m *Maintenance) ReclaimSpace(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, compactionTimeout)
	defer cancel()
	current, err := store.CallEtcd(ctx, m.client.etcd, func(ctx context.Context, client *clientv3.Client) (*clientv3.GetResponse, error) {
		return client.Get(ctx, store.GenerationKey)
	})
	if err == nil {
		_, err = m.client.etcd.GetPreferredClient().Compact(ctx, current.Header.Revision, clientv3.WithCompactPhysical())
	}
	if err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return fmt.Errorf("compact etcd: %w", err)
	}
	for index, client := range m.client.etcd.ListClients() {
		// Client.Defragment would dial again, and wait for a member that is down.
		if _, err := etcdserverpb.NewMaintenanceClient(client.ActiveConnection()).Defragment(ctx,
			new(etcdserverpb.DefragmentRequest)); err != nil {
			return fmt.Errorf("defragment endpoint %d of etcd-endpoints: %w", index+1, err)
		}
	}
	active, err := m.client.etcd.GetPreferredClient().AlarmList(ctx)
	if err != nil {
		return fmt.Errorf("list etcd's alarms: %w", err)
	}
	for _, alarm := range active.Alarms {
		if alarm.Alarm == etcdserverpb.AlarmType_NOSPACE {
			if _, err := m.client.etcd.GetPreferredClient().AlarmDisarm(ctx, (*clientv3.AlarmMember)(alarm)); err != nil {
				return fmt.Errorf("end etcd's alarm: %w", err)
			}
		}
	}
	return nil
}

// IsEtcdFull reports whether etcd has the alarm by which it refuses writes. It returns false if etcd does not answer.
func (c *Client) IsEtcdFull(ctx context.Context) bool { return c.etcd.StartAlarmCheck(ctx)() }

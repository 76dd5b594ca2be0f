package metadata

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// RaiseSpaceAlarm makes etcd refuse writes as if it were full.
func (c *Client) RaiseSpaceAlarm(ctx context.Context) error {
	request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: 1}
	_, err := etcdserverpb.NewMaintenanceClient(c.etcd.ListClients()[0].ActiveConnection()).Alarm(ctx, request)
	return err
}

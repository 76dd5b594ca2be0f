package store

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// alarmCheckInterval bounds the status requests of one node.
	alarmCheckInterval = 500 * time.Millisecond
	alarmCheckTimeout  = time.Second
)

// alarmState is the last known state of the alarm by which a full etcd refuses writes but answers reads.
type alarmState struct {
	mu        sync.Mutex // Guards the fields below.
	checkedAt time.Time
	getResult func() bool
}

// StartAlarmCheck returns a function that waits for a recent check, and reports whether it found the alarm.
// A failed check finds none, so that it stops no takeover.
func (c *Conn) StartAlarmCheck(ctx context.Context) (isFull func() bool) {
	c.alarm.mu.Lock()
	defer c.alarm.mu.Unlock()
	if time.Since(c.alarm.checkedAt) > alarmCheckInterval {
		c.alarm.checkedAt, c.alarm.getResult = time.Now(), sync.OnceValue(func() bool {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), alarmCheckTimeout)
			defer cancel()
			status, err := CallEtcd(ctx, c, func(ctx context.Context, client *clientv3.Client) (*etcdserverpb.StatusResponse, error) {
				return etcdserverpb.NewMaintenanceClient(client.ActiveConnection()).Status(ctx, new(etcdserverpb.StatusRequest))
			})
			return err == nil && slices.ContainsFunc(status.Errors, func(text string) bool {
				return strings.Contains(text, etcdserverpb.AlarmType_NOSPACE.String())
			})
		})
		go c.alarm.getResult()
	}
	return c.alarm.getResult
}

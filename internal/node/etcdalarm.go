package node

import (
	"context"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

const (
	etcdAlarmInterval = 2 * time.Second
	etcdFullWarning   = "etcd is full, so it refuses new broadcasts, failovers and key changes; run `bitlark etcd compact`"
)

// monitorEtcdAlarm reports a full etcd, which still renews leases. An external one has no metadata node that could.
// Only directory nodes ask, because they are few.
func (m *member) monitorEtcdAlarm() {
	m.addFlagGauge("etcd_alarms", "1 while etcd refuses writes because it is full.", m.isEtcdFull.Load)
	m.addServices(func(ctx context.Context) error {
		for timing.SleepFor(ctx, etcdAlarmInterval) {
			m.isEtcdFull.Store(m.metadata.IsEtcdFull(ctx))
		}
		return nil
	})
}

package metadata

import (
	"context"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/timing"
)

// RestoreBackup runs a whole restore, and reports in the name of each missing server that it has nothing to write back.
func (m *Maintenance) RestoreBackup(ctx context.Context, now time.Time, backup Backup) (recovery.RestoreResult, error) {
	if err := m.RequestRestore(ctx, now, backup); err != nil {
		return recovery.RestoreResult{}, err
	}
	return m.FinishRestore(ctx)
}

// FinishRestore is the part of RestoreBackup that follows the request.
func (m *Maintenance) FinishRestore(ctx context.Context) (recovery.RestoreResult, error) {
	status, err := m.ReadRecoveryStatus(ctx)
	generation, readErr := m.client.etcd.CommitOperations(ctx, clientv3.OpGet(store.GenerationKey))
	err = errors.Join(err, readErr)
	for _, id := range status.MissingServers {
		if err == nil {
			err = m.client.etcd.CommitInGeneration(ctx, store.GetValue(generation.Responses[0]), []clientv3.Op{status.BuildReportWrite(id)})
		}
	}
	if err != nil {
		return recovery.RestoreResult{}, err
	}
	return m.ContinueRestore(ctx)
}

// ReadRecoveryStatus names all missing servers.
func (m *Maintenance) ReadRecoveryStatus(ctx context.Context) (recovery.Status, error) {
	return m.ReadStatus(ctx, 0)
}

// ReportRecords does what the ingest service of a server does in the current round.
func (c *Client) ReportRecords(ctx context.Context, records ...StreamRecord) error {
	current, err := c.ReadStatus(ctx, 1)
	for err == nil && c.GetRoundID() != current.GetRoundID() {
		err = timing.WaitForChange(ctx, nil, store.RetryDelay/10)
	}
	if err == nil {
		err = c.RepublishRecords(ctx, records)
	}
	if err != nil {
		return err
	}
	return c.SubmitReport(ctx, current.GetRoundID())
}

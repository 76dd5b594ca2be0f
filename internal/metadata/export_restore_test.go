package metadata

import (
	"context"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// RestoreBackup runs a whole restore, and reports in the name of each missing server that it has nothing to write back.
func (m *Maintenance) RestoreBackup(ctx context.Context, now time.Time, backup Backup) (RestoreResult, error) {
	if err := m.RequestRestore(ctx, now, backup); err != nil {
		return RestoreResult{}, err
	}
	return m.FinishRestore(ctx)
}

// FinishRestore is the part of RestoreBackup that follows the request.
func (m *Maintenance) FinishRestore(ctx context.Context) (RestoreResult, error) {
	status, err := m.ReadRecoveryStatus(ctx)
	for _, id := range status.MissingServers {
		if err == nil {
			err = m.client.storeReport(ctx, status.round, id)
		}
	}
	if err != nil {
		return RestoreResult{}, err
	}
	return m.ContinueRestore(ctx)
}

// ReadRecoveryStatus names all missing servers.
func (m *Maintenance) ReadRecoveryStatus(ctx context.Context) (RecoveryStatus, error) {
	return m.client.readRecoveryStatus(ctx, 0)
}

// ReportRecords does what the ingest service of a server does in the current round.
func (c *Client) ReportRecords(ctx context.Context, records ...StreamRecord) error {
	current, err := c.readRound(ctx)
	for err == nil && c.GetRoundID() != current.getID() {
		err = timing.WaitForChange(ctx, nil, retryDelay/10)
	}
	if err == nil {
		err = c.RepublishRecords(ctx, records)
	}
	if err != nil {
		return err
	}
	return c.SubmitReport(ctx, current.getID())
}

package rollout

import (
	"context"
	"errors"
	"fmt"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const pollInterval = 500 * time.Millisecond

// ErrRestarted indicates that a server has restarted before it was drained.
var ErrRestarted = errors.New("has restarted, which ended its drain")

// Admin is the part of client.Admin that this package uses.
type Admin interface {
	GetClusterStatus(ctx context.Context) (api.ClusterStatus, error)
	GetServerStatus(ctx context.Context, id string) (api.ServerStatus, error)
	DrainServer(ctx context.Context, id string) (api.ServerStatus, error)
}

// DrainServer starts the drain of server id, and passes each status to report until the drain has finished or timeout has passed.
func DrainServer(ctx context.Context, admin Admin, id string, timeout time.Duration, report func(api.ServerStatus)) error {
	status, err := admin.DrainServer(ctx, id)
	if err != nil {
		return err
	}
	status, err = waitForStatus(ctx, admin, status, timeout, func(status api.ServerStatus) bool {
		if status.State != api.NodeDraining && status.State != api.NodeSilent && status.State != api.NodeDown {
			return true
		}
		report(status)
		return false
	})
	switch {
	case err != nil:
		return fmt.Errorf("server %q is not drained yet, and keeps serving what no other server can take; "+
			"add capacity, or restart it to end the drain: %w", id, err)
	case status.State != api.NodeDrained:
		return fmt.Errorf("server %q %w", id, ErrRestarted)
	}
	return nil
}

// waitForStatus polls the server of status until isFinal accepts its status. It outlasts failures of the admin API.
func waitForStatus(ctx context.Context, admin Admin, status api.ServerStatus, timeout time.Duration, isFinal func(api.ServerStatus) bool) (api.ServerStatus, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout of %v has passed", timeout))
	defer cancel()
	var pollErr error
	for !isFinal(status) {
		if !timing.SleepFor(ctx, pollInterval) {
			return status, errors.Join(context.Cause(ctx), pollErr)
		}
		var next api.ServerStatus
		if next, pollErr = admin.GetServerStatus(ctx, status.ID); pollErr == nil {
			status = next
		}
	}
	return status, nil
}

package node

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"bitlark.example/bitlark/internal/config"
)

// stopTimeout covers the last requests and the revocation of the lease. With the default drain-timeout, it ends before
// the TimeoutStopSec of the systemd unit.
const stopTimeout = 8 * time.Second

// runWithStopTimeout is runOnce, but returns at most stopTimeout after the end of ctx or of the drain. No context ends a system
// call on a stalled disk. The process must then exit, which is as safe as a crash.
func (p *ServerProcess) runWithStopTimeout(ctx context.Context, settings config.Server, environment Environment, markRegistered func()) (drainErr error) {
	results, drainResults := make(chan error, 1), make(chan error, 1)
	go func() { results <- p.runOnce(ctx, settings, environment, markRegistered, drainResults) }()
	select {
	case err := <-results:
		return err
	case drainErr = <-drainResults:
	case <-ctx.Done():
	}
	select {
	case err := <-results:
		return err
	case <-time.After(stopTimeout):
		cmp.Or(environment.Logger, slog.Default()).Warn("the server exits before its services have stopped; data-dir may be stalled", "node", settings.ID, "timeout", stopTimeout.String())
		return drainErr
	}
}

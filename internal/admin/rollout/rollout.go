// Package rollout restarts all servers in batches, through the admin API.
//
// The drains keep the data safe: a server restarts only once two others store its window. The batches keep
// room for the viewers. A batch starts only after every server of the last one is in service again, so a
// bad executable or setting stops at one batch. The package stores nothing: Options.StartedBefore resumes a run.
package rollout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// planInterval is the wait before the next attempt to plan a batch.
const planInterval = 2 * time.Second

// Options configures RestartServers.
type Options struct {
	Admin Admin
	// Share is the largest part of the fleet, and of a region, in one batch.
	Share float64
	// Timeout bounds each of a drain, a restart and the wait for room.
	Timeout time.Duration
	// StartedBefore resumes a run: it omits the servers that have started since, and includes those that are draining. Zero starts a new run.
	StartedBefore time.Time
	// RestartServer is called concurrently for drained servers. It need not wait for the new process.
	RestartServer func(ctx context.Context, server api.ServerStatus) error
	// PrintLine reports progress. It must be safe for concurrent use.
	PrintLine func(format string, values ...any)
}

// RestartServers drains and restarts each server that is in service. Its error names the servers that it has omitted.
func RestartServers(ctx context.Context, options Options) error {
	status, err := options.Admin.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	pendingIDs, omitted := selectServers(status, options.StartedBefore)
	for batchNumber := 1; len(pendingIDs) > 0; batchNumber++ {
		batch, err := waitForBatch(ctx, options, pendingIDs)
		if err != nil {
			return err
		}
		options.PrintLine("batch %d: draining %d of %d remaining servers", batchNumber, len(batch), len(pendingIDs))
		var restarts sync.WaitGroup
		errs := make([]error, len(batch))
		for index, server := range batch {
			delete(pendingIDs, server.ID)
			restarts.Go(func() { errs[index] = restartServer(ctx, options, server) })
		}
		restarts.Wait()
		if err := errors.Join(errs...); err != nil {
			return err
		}
	}
	if len(omitted) > 0 {
		return fmt.Errorf("all other servers have restarted, but these were not in service: %s", strings.Join(omitted, ", "))
	}
	return nil
}

// selectServers returns the servers to restart, and a description of each other one that may run an old process.
func selectServers(status api.ClusterStatus, startedBefore time.Time) (pendingIDs map[string]bool, omitted []string) {
	pendingIDs = make(map[string]bool)
	isResumed := !startedBefore.IsZero()
	for _, region := range status.Regions {
		for _, server := range region.Servers {
			switch {
			case isResumed && server.StartedAt.After(startedBefore):
			case server.State == api.NodeServing || isResumed && isDraining(server):
				pendingIDs[server.ID] = true
			default:
				omitted = append(omitted, fmt.Sprintf("%s (%s)", server.ID, server.State))
			}
		}
	}
	return pendingIDs, omitted
}

func waitForBatch(ctx context.Context, options Options, pendingIDs map[string]bool) ([]api.ServerStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	for printed := ""; ; {
		status, err := options.Admin.GetClusterStatus(ctx)
		if err == nil && status.Unconfirmed {
			err = errors.New("etcd is unreachable")
		}
		if err == nil {
			if batch := PlanBatch(status, pendingIDs, options.Share); len(batch) > 0 {
				return batch, nil
			}
			err = fmt.Errorf("each of the %d remaining servers, such as %q, is out of service, or the fleet cannot spare it: "+
				"at most %.0f%% of the other servers' capacity may be reserved, and two failure domains must remain",
				len(pendingIDs), slices.Min(slices.Collect(maps.Keys(pendingIDs))), 100*maxLoadShare)
		}
		if ctx.Err() == nil && err.Error() != printed {
			printed = err.Error()
			options.PrintLine("waiting: %s", printed)
		}
		if !timing.SleepFor(ctx, planInterval) {
			return nil, fmt.Errorf("no batch could start within %v: %s", options.Timeout, printed)
		}
	}
}

// restartServer drains server again if that restarts by itself first, because RestartServer may also change its executable or settings.
func restartServer(ctx context.Context, options Options, server api.ServerStatus) error {
	drainServer := func() error {
		return DrainServer(ctx, options.Admin, server.ID, options.Timeout, func(api.ServerStatus) {})
	}
	err := drainServer()
	if errors.Is(err, ErrRestarted) {
		options.PrintLine("%s has restarted by itself, and is drained again", server.ID)
		if err = waitUntilServing(ctx, options, server); err == nil {
			err = drainServer()
		}
	}
	if err != nil {
		return err
	}
	restartContext, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	if err := options.RestartServer(restartContext, server); err != nil {
		return fmt.Errorf("restart server %q, which stays drained: %w", server.ID, err)
	}
	if err := waitUntilServing(ctx, options, server); err != nil {
		return err
	}
	options.PrintLine("%s is serving again", server.ID)
	return nil
}

func waitUntilServing(ctx context.Context, options Options, server api.ServerStatus) error {
	server.State = api.NodeDrained // Only a restart returns a drained server to service.
	server, err := waitForStatus(ctx, options.Admin, server, options.Timeout, func(status api.ServerStatus) bool { return status.State == api.NodeServing })
	if err != nil {
		return fmt.Errorf("server %q is %s, expected %s after its restart: %w", server.ID, server.State, api.NodeServing, err)
	}
	return nil
}

// Package rollout restarts all servers in batches, through the admin API.
//
// The drains keep the data safe: a server restarts only once two others store its window. The batches keep
// room for the viewers. A batch starts only after every server of the earlier ones is in service, so a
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
	pendingIDs, restarted, omitted := selectServers(status, options.StartedBefore)
	for batchNumber := 1; ; batchNumber++ {
		batch, err := waitForBatch(ctx, options, pendingIDs, restarted)
		if err != nil {
			return err
		} else if len(batch) == 0 {
			break
		}
		options.PrintLine("batch %d: draining %d of %d remaining servers", batchNumber, len(batch), len(pendingIDs))
		var restarts sync.WaitGroup
		errs := make([]error, len(batch))
		for index, server := range batch {
			delete(pendingIDs, server.ID)
			restarts.Go(func() { batch[index], errs[index] = restartServer(ctx, options, server) })
		}
		restarts.Wait()
		if err := errors.Join(errs...); err != nil {
			return err
		}
		for _, server := range batch {
			restarted[server.ID] = server.StartedAt
		}
	}
	if len(omitted) > 0 {
		return fmt.Errorf("all other servers have restarted, but these were not in service: %s", strings.Join(omitted, ", "))
	}
	return nil
}

// selectServers returns the servers to restart, those that have restarted, and a description of each other one that may run an old process.
func selectServers(status api.ClusterStatus, startedBefore time.Time) (pendingIDs map[string]bool, restarted startTimes, omitted []string) {
	pendingIDs, restarted = make(map[string]bool), make(startTimes)
	isResumed := !startedBefore.IsZero()
	for _, region := range status.Regions {
		for _, server := range region.Servers {
			switch {
			case isResumed && server.StartedAt.After(startedBefore) && !isDraining(server):
				restarted[server.ID] = server.StartedAt
			case server.State == api.NodeServing || isResumed && isDraining(server):
				pendingIDs[server.ID] = true
			default:
				omitted = append(omitted, fmt.Sprintf("%s (%s)", server.ID, server.State))
			}
		}
	}
	return pendingIDs, restarted, omitted
}

// startTimes has the start of each restarted server's new process, by server ID.
type startTimes map[string]time.Time

var errCrashed = errors.New("has started again by itself, so its executable or settings may be bad")

// checkServers returns nil if each of those processes is still in service.
func (s startTimes) checkServers(status api.ClusterStatus) (err error) {
	for _, region := range status.Regions {
		for _, server := range region.Servers {
			switch startedAt, found := s[server.ID]; {
			case found && server.StartedAt.After(startedAt):
				return fmt.Errorf("the restarted server %q %w", server.ID, errCrashed)
			case found && server.State != api.NodeServing:
				err = fmt.Errorf("the restarted server %q is %s, expected %s", server.ID, server.State, api.NodeServing)
			}
		}
	}
	return err
}

// waitForBatch waits until all restarted servers are in service. It then returns a batch, which is empty only if pendingIDs is.
func waitForBatch(ctx context.Context, options Options, pendingIDs map[string]bool, restarted startTimes) ([]api.ServerStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	for printed := ""; ; {
		status, err := options.Admin.GetClusterStatus(ctx)
		if err == nil && status.Unconfirmed {
			err = errors.New("etcd is unreachable")
		}
		if err == nil {
			if err = restarted.checkServers(status); errors.Is(err, errCrashed) {
				return nil, err
			}
		}
		if err == nil {
			if batch := PlanBatch(status, pendingIDs, options.Share); len(batch) > 0 || len(pendingIDs) == 0 {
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
			return nil, fmt.Errorf("the run could not continue within %v: %s", options.Timeout, printed)
		}
	}
}

// restartServer drains server again if that restarts by itself first, because RestartServer may also change its executable or settings.
func restartServer(ctx context.Context, options Options, server api.ServerStatus) (api.ServerStatus, error) {
	drainServer := func() error {
		return DrainServer(ctx, options.Admin, server.ID, options.Timeout, func(api.ServerStatus) {})
	}
	err := drainServer()
	if errors.Is(err, ErrRestarted) {
		options.PrintLine("%s has restarted by itself, and is drained again", server.ID)
		if _, err = waitUntilServing(ctx, options, server); err == nil {
			err = drainServer()
		}
	}
	if err != nil {
		return server, err
	}
	restartContext, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	if err := options.RestartServer(restartContext, server); err != nil {
		return server, fmt.Errorf("restart server %q, which stays drained: %w", server.ID, err)
	}
	if server, err = waitUntilServing(ctx, options, server); err != nil {
		return server, err
	}
	options.PrintLine("%s is serving again", server.ID)
	return server, nil
}

func waitUntilServing(ctx context.Context, options Options, server api.ServerStatus) (api.ServerStatus, error) {
	server.State = api.NodeDrained // Only a restart returns a drained server to service.
	server, err := waitForStatus(ctx, options.Admin, server, options.Timeout, func(status api.ServerStatus) bool { return status.State == api.NodeServing })
	if err != nil {
		return server, fmt.Errorf("server %q is %s, expected %s after its restart: %w", server.ID, server.State, api.NodeServing, err)
	}
	return server, nil
}

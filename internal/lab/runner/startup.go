package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// startTimeout bounds the start of the nodes in a run without a start time ahead.
	startTimeout       = 90 * time.Second
	healthPollInterval = 50 * time.Millisecond
)

// startNodes starts the metadata nodes and then the others, and returns when all are healthy.
func (h *host) startNodes(ctx context.Context) error {
	startedAt := time.Now()
	deadline := h.plan.LoadStart
	if deadline.IsZero() || h.options.Rejoin {
		deadline = startedAt.Add(startTimeout)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for _, isMetadata := range []bool{true, false} {
		nodes := slices.DeleteFunc(slices.Clone(h.fleet.nodes), func(node *fleetNode) bool {
			return (node.Role == cluster.RoleMetadata) != isMetadata
		})
		for _, node := range nodes {
			if err := h.fleet.StartNode(node.ID); err != nil {
				return err
			}
		}
		for _, node := range nodes {
			if err := h.waitUntilHealthy(ctx, node); err != nil {
				return err
			}
		}
		if isMetadata && !h.options.Rejoin && len(nodes) > 0 {
			if err := h.initializeCluster(ctx); err != nil {
				return fmt.Errorf("initialize the cluster: %w", err)
			}
		}
	}
	h.nodesStartedAt, h.nodesReadyAt = startedAt, time.Now()
	fmt.Fprintf(h.options.Progress, "%d of %d nodes run on this host and are ready after %.1f s\n",
		len(h.fleet.nodes), len(h.plan.Nodes), time.Since(startedAt).Seconds())
	return nil
}

// initializeCluster also succeeds if another host has done it first.
func (h *host) initializeCluster(ctx context.Context) error {
	etcd, err := metadata.NewMaintenance(metadata.Options{
		Endpoints: h.plan.ListNearestURLs(cluster.RoleMetadata, plan.PortEtcdClient, 0, 0), Dial: h.controller.dial,
	})
	if err != nil {
		return err
	}
	defer etcd.Close()
	return etcd.EnsureInitialized(ctx)
}

func (h *host) waitUntilHealthy(ctx context.Context, node *fleetNode) error {
	for {
		err := h.controller.checkHealth(ctx, node.Node)
		if err == nil {
			return nil
		}
		for _, other := range h.fleet.nodes {
			if crashes := other.listCrashes(); len(crashes) > 0 {
				return errors.New(crashes[0])
			}
		}
		if !timing.SleepFor(ctx, healthPollInterval) {
			return fmt.Errorf("%s is not ready before the start of the load: %w", node.ID, err)
		}
	}
}

//go:build unix

package faults

import (
	"context"
	"strings"
	"time"

	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/history"
	"bitlark.example/bitlark/test/blackbox/traffic"
)

// IsPartition reports whether the scenario needs deployment.Local.EnablePartitions.
func IsPartition(scenarioName string) bool { return strings.HasPrefix(scenarioName, "partition-") }

// isolateNodes cuts the nodes off from all others, but not from each other.
func (i *Injector) isolateNodes(ctx context.Context, nodes []deployment.Node) error {
	return i.partitionNodes(ctx, "partition", nodes, i.cluster.ListOtherNodes(nodes))
}

// isolateRegion cuts off the servers and directory nodes of a server's region. etcd stays with the other regions.
func (i *Injector) isolateRegion(ctx context.Context, servers []deployment.Node) error {
	return i.isolateNodes(ctx, i.cluster.FilterNodes(func(node deployment.Node) bool {
		return node.Region == servers[0].Region && node.Role != deployment.RoleMetadata
	}))
}

// separateHolders cuts only the link between two holders. Only the backup counts as failing.
func (i *Injector) separateHolders(ctx context.Context, holders []deployment.Node) error {
	return i.partitionNodes(ctx, "partition-link", holders[backupIndex:], holders[:backupIndex])
}

func (i *Injector) partitionNodes(ctx context.Context, name string, side, otherSide []deployment.Node) error {
	durations := []time.Duration{i.drawDuration(1, 4), 10 * time.Second, 20 * time.Second, 30 * time.Second}
	return i.recordFault(name, history.ScopePartition, side,
		func() error { return i.cluster.PartitionNodes(side, otherSide) },
		func() error {
			traffic.WaitForDuration(ctx, durations[i.random.IntN(len(durations))])
			return i.cluster.HealPartition()
		})
}

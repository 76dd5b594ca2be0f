package fault

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/workload"
)

// resolveTarget returns the victims of an event on all hosts. Hosts resolve it independently, and
// agree because ties are broken by a hash of the seed, the event and the node.
func (i *Injector) resolveTarget(ctx context.Context, eventIndex int) ([]plan.Node, error) {
	target := i.Plan.Scenario.Events[eventIndex].Target
	isCandidate, err := i.buildRoleFilter(ctx, target)
	if err != nil {
		return nil, err
	}
	candidates := i.Plan.ListNodes(func(node plan.Node) bool {
		return (target.Region == workload.None || node.Region == target.Region) &&
			(target.Host == workload.None || node.Host == target.Host) && isCandidate(node)
	})
	if len(candidates) == 0 {
		return nil, nil
	}
	key := fmt.Sprint(i.Plan.Scenario.Seed, "/", eventIndex)
	slices.SortFunc(candidates, func(a, b plan.Node) int {
		return cmp.Compare(cluster.ComputeRendezvousScore(key, a.ID), cluster.ComputeRendezvousScore(key, b.ID))
	})

	count := target.Count
	switch target.Role {
	case workload.RoleHost:
		return i.listNodesOfHosts(candidates, max(count, 1)), nil
	case workload.RoleFullServer:
		// A host knows the load of its own servers only, so one host decides among them.
		host := candidates[0].Host
		if host != i.Host {
			return nil, nil
		}
		candidates = slices.DeleteFunc(candidates, func(node plan.Node) bool { return node.Host != host })
		shares := make(map[cluster.NodeID]float64)
		for _, node := range candidates {
			shares[node.ID] = i.Fleet.GetReservedShare(node.ID)
		}
		slices.SortStableFunc(candidates, func(a, b plan.Node) int { return cmp.Compare(shares[b.ID], shares[a.ID]) })
		count = max(count, 1)
	case workload.RoleReplicaSource:
		count = max(count, 1)
	}
	if count > 0 {
		candidates = candidates[:min(count, len(candidates))]
	}
	return candidates, nil
}

// listNodesOfHosts returns every node of the first hostCount hosts that occur in candidates.
func (i *Injector) listNodesOfHosts(candidates []plan.Node, hostCount int) []plan.Node {
	hosts := make(map[int]bool)
	for _, node := range candidates {
		if len(hosts) < hostCount {
			hosts[node.Host] = true
		}
	}
	return i.Plan.ListNodes(func(node plan.Node) bool { return hosts[node.Host] })
}

// buildRoleFilter returns the predicate for the role, of and holding keys of target.
func (i *Injector) buildRoleFilter(ctx context.Context, target workload.Target) (func(plan.Node) bool, error) {
	if stream := max(target.Of, target.Holding); stream != workload.None && target.Role != workload.RoleDirectory && target.Role != workload.RoleMetadata {
		if target.Of != workload.None {
			stream = target.Of
		}
		status, err := i.GetStream(ctx, i.Plan.Scenario.Streams[stream].Name)
		if err != nil {
			return nil, err
		}
		servers := listServersInRole(status, target.Role)
		return func(node plan.Node) bool { return slices.Contains(servers, string(node.ID)) }, nil
	}
	switch target.Role {
	case "":
		return func(plan.Node) bool { return true }, nil
	case workload.RoleFullServer, workload.RoleHost: // A lost host is one that runs a server.
		return func(node plan.Node) bool { return node.Role == cluster.RoleServer }, nil
	default:
		return func(node plan.Node) bool { return node.Role == cluster.Role(target.Role) }, nil
	}
}

func listServersInRole(status client.StreamStatus, role workload.Role) []string {
	var holders, relays, origins []string
	for _, replica := range status.Replicas {
		holders = append(holders, replica.Server)
		switch replica.Source {
		case "":
		case status.Owner, status.Backup:
			origins = append(origins, replica.Source)
		default:
			relays = append(relays, replica.Source)
		}
	}
	switch {
	case role == workload.RoleIngestOwner:
		return []string{status.Owner}
	case role == workload.RoleIngestBackup:
		return []string{status.Backup}
	case role == workload.RoleReplicaSource && len(relays) > 0:
		return relays
	case role == workload.RoleReplicaSource:
		return origins
	default:
		return holders
	}
}

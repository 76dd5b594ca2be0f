package fault

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	// resolutionLeadTime is how long before a fault its target is resolved.
	resolutionLeadTime = 700 * time.Millisecond
	// fallbackLeadTime leaves time to ask a second directory node.
	fallbackLeadTime = 5 * time.Second
)

// selectVictims resolves the target of an event shortly before it. One of several hosts uses no answer that arrives
// after the fault's start, because another host may have applied the fault by then. It uses an earlier answer instead.
func (i *Injector) selectVictims(ctx context.Context, clock plan.Clock, eventIndex int) (victims []plan.Node, err error) {
	faultAt := i.Plan.Scenario.Events[eventIndex].At
	if len(i.Plan.Hosts) == 1 {
		if !clock.SleepUntil(ctx, faultAt-resolutionLeadTime) {
			return nil, nil
		}
		return i.resolveTarget(ctx, eventIndex)
	}
	resolveWithin := func(from, until time.Duration) {
		ctx, cancel := context.WithDeadline(ctx, clock.ConvertToTime(until))
		defer cancel()
		clock.SleepUntil(ctx, from)
		// The run is invalid if the fault hits no node on any host.
		if resolved, err := i.resolveTarget(ctx, eventIndex); err == nil {
			victims = resolved
		}
	}
	resolveWithin(faultAt-fallbackLeadTime, faultAt-resolutionLeadTime)
	resolveWithin(faultAt-resolutionLeadTime, faultAt)
	return victims, nil
}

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

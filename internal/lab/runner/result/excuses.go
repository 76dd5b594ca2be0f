package result

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/workload"
)

// Snapshot holds what the admin API reported before a fault, by stream name.
type Snapshot map[string]Placement

// Placement holds the node IDs of one stream's servers.
type Placement struct {
	Owner, Backup string
	// Sources maps each replica to the server from which it pulls.
	Sources map[string]string
}

// listIndependentServers returns the replicas that depend on no failing node, and whether a failing
// node holds the stream.
func (p Placement) listIndependentServers(isFailing map[string]bool) (servers []string, isTouched bool) {
	if isFailing[p.Owner] || isFailing[p.Backup] {
		return nil, true
	}
	for server := range p.Sources {
		source := server
		// Regions report at different instants, so the sources can form a cycle.
		for hopCount := 0; hopCount < len(p.Sources) && source != "" && !isFailing[source]; hopCount++ {
			source = p.Sources[source]
		}
		if !isFailing[source] {
			servers = append(servers, server)
		}
	}
	if len(servers) == 0 { // An empty list would mean that a holder is failing.
		return []string{p.Owner}, len(p.Sources) > 0
	}
	slices.Sort(servers)
	return servers, len(servers) < len(p.Sources)
}

// listCheckedFaults returns the faults as the checker needs them. A broadcaster's restart is none.
func (m *Merger) listCheckedFaults(externalFaults []ExternalFault) []history.Fault {
	var faults []history.Fault
	for _, fault := range externalFaults {
		faults = append(faults, m.buildCheckedFault(history.FaultStop, Fault{Start: fault.Start, End: fault.End},
			func(node plan.Node) bool { return fault.IsOutage || slices.Contains(fault.Hosts, node.Host) }))
	}
	for _, fault := range m.sum.Faults {
		kind, isFailing := history.FaultStop, func(node plan.Node) bool { return slices.Contains(fault.Nodes, node.ID) }
		switch event := m.plan.Scenario.Events[fault.Event]; event.Type {
		case workload.EventCPULimit:
			kind = history.FaultShortage
		case workload.EventPartition:
			kind = history.FaultNetwork
		case workload.EventLinkDelay:
			kind, isFailing = history.FaultNetwork, func(node plan.Node) bool { return slices.Contains(event.Regions[:], node.Region) }
		}
		checked := m.buildCheckedFault(kind, fault, isFailing)
		if len(fault.Nodes) == 0 { // A delay between regions is upstream of each viewer's server.
			checked.Hosts = nil
		}
		faults = append(faults, checked)
	}
	return faults
}

func (m *Merger) buildCheckedFault(kind history.FaultKind, fault Fault, isFailing func(plan.Node) bool) history.Fault {
	clock := m.plan.NewClock()
	checked := history.Fault{
		Kind: kind, Start: clock.ConvertToTime(fault.Start).Round(0), End: clock.ConvertToTime(fault.End).Round(0),
		Streams: make(map[string][]string), UnknownStreams: make(map[string]bool),
	}
	serverHosts, failingServers := make(map[string]string), make(map[string]bool)
	for _, node := range m.plan.Nodes {
		host := node.GetAddress(plan.PortPublic)
		if isFailing(node) {
			checked.Hosts = append(checked.Hosts, host)
		}
		if node.Role == cluster.RoleServer {
			if serverHosts[string(node.ID)] = host; isFailing(node) {
				failingServers[string(node.ID)] = true
			}
		}
	}
	if len(failingServers) == 0 {
		return checked
	}
	if kind == history.FaultStop && len(failingServers) == len(serverHosts) {
		checked.Kind = history.FaultOutage
		return checked
	}
	for _, name := range m.listUnknownStreams(fault.Snapshot, fault.Start, fault.End) {
		checked.UnknownStreams[name] = true
	}
	for name, placement := range fault.Snapshot {
		if servers, isTouched := placement.listIndependentServers(failingServers); isTouched {
			for index, server := range servers {
				servers[index] = serverHosts[server]
			}
			checked.Streams[name] = servers
		}
	}
	return checked
}

// listUnknownStreams returns the streams that are live in [start, end] and missing from snapshot.
func (m *Merger) listUnknownStreams(snapshot Snapshot, start, end time.Duration) []string {
	var names []string
	for _, stream := range m.plan.Scenario.Streams {
		if _, isKnown := snapshot[stream.Name]; !isKnown && stream.StartAt <= end && stream.EndAt >= start {
			names = append(names, stream.Name)
		}
	}
	return names
}

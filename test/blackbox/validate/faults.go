package validate

import (
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// The times by which docs/promises.md extends a fault.
const (
	recoveryTime         = 10 * time.Second
	shortageRecoveryTime = 5 * time.Second
)

// listFaults returns the faults with one of the scopes that overlap [from, to], their recovery included.
func (v *validator) listFaults(from, to time.Duration, scopes ...history.Scope) []history.Fault {
	var faults []history.Fault
	for _, fault := range v.Faults {
		end := fault.EndTime.Sub(v.StartTime) + recoveryTime
		if fault.Scope == history.ScopeShortage {
			end += shortageRecoveryTime - recoveryTime
		}
		if slices.Contains(scopes, fault.Scope) && fault.StartTime.Sub(v.StartTime) <= to && from <= end {
			faults = append(faults, fault)
		}
	}
	return faults
}

func (v *validator) listServerFaults(from, to time.Duration) []history.Fault {
	return v.listFaults(from, to, history.ScopeServer, history.ScopePartition, history.ScopeShortage, history.ScopeHolders, history.ScopeCluster)
}

// hasOutage reports whether a holder of the stream was in a fault of both holders or of the cluster in [from, to].
func (v *validator) hasOutage(stream string, from, to time.Duration) bool {
	return slices.ContainsFunc(v.listFaults(from, to, history.ScopeHolders, history.ScopeCluster), func(fault history.Fault) bool {
		return isUpstream(fault, stream, "")
	})
}

// areHoldersUnreachable is hasOutage, or a partition in [from, to] that cuts off both holders of the stream.
func (v *validator) areHoldersUnreachable(stream string, from, to time.Duration) bool {
	return v.hasOutage(stream, from, to) ||
		slices.ContainsFunc(v.listFaults(from, to, history.ScopePartition), func(fault history.Fault) bool {
			_, isKnown := fault.Snapshot[stream]
			return isKnown && cutsOffHolders(fault, stream)
		})
}

// hasServerFault reports whether any server was failing or cut off in [from, to].
func (v *validator) hasServerFault(from, to time.Duration) bool {
	return len(v.listServerFaults(from, to)) > 0
}

// hasFault reports whether a fault of any scope overlaps [from, to].
func (v *validator) hasFault(from, to time.Duration) bool {
	return v.hasServerFault(from, to) || len(v.listFaults(from, to, history.ScopeTransparent)) > 0
}

// isNodeFailing reports whether a fault of any scope but transparent names the node in [from, to].
func (v *validator) isNodeFailing(node string, from, to time.Duration) bool {
	return slices.ContainsFunc(v.listServerFaults(from, to), func(fault history.Fault) bool { return slices.Contains(fault.Nodes, node) })
}

// isLatenessExcused reports whether the whole cluster was down, or the node short of CPU time, at the instant.
func (v *validator) isLatenessExcused(node string, instant time.Duration) bool {
	return v.hasShortage(node, instant) || len(v.listFaults(instant, instant, history.ScopeCluster)) > 0
}

func (v *validator) hasShortage(node string, instant time.Duration) bool {
	return slices.ContainsFunc(v.listFaults(instant, instant, history.ScopeShortage), func(fault history.Fault) bool { return slices.Contains(fault.Nodes, node) })
}

// hasUpstreamFault reports whether a fault in [from, to] is between the stream's broadcaster and server.
// With an empty server, only the holders count.
func (v *validator) hasUpstreamFault(stream, server string, from, to time.Duration) bool {
	return slices.ContainsFunc(v.listServerFaults(from, to), func(fault history.Fault) bool { return isUpstream(fault, stream, server) })
}

// findEtcdWaitStart extends from to the start of each fault of etcd in [from, to]. A failover waits for etcd, so a
// holder's failure lasts as long as such a fault.
func (v *validator) findEtcdWaitStart(from, to time.Duration) time.Duration {
	for _, fault := range v.listFaults(from, to, history.ScopeTransparent) {
		if fault.HasEtcdMember {
			from = min(from, fault.StartTime.Sub(v.StartTime))
		}
	}
	return from
}

func cutsOffHolders(fault history.Fault, stream string) bool {
	placement, isKnown := fault.Snapshot[stream]
	return !isKnown || slices.Contains(fault.Nodes, placement.Owner) && slices.Contains(fault.Nodes, placement.Backup)
}

func isUpstream(fault history.Fault, stream, server string) bool {
	placement, isKnown := fault.Snapshot[stream]
	if !isKnown {
		return true
	}
	sources := map[string]string{}
	for _, replica := range placement.Replicas {
		sources[replica.Server] = replica.Source
	}
	upstream := []string{placement.Owner, placement.Backup}
	if _, isListed := sources[server]; server != "" && !isListed { // A later replica can pull from any.
		for _, replica := range placement.Replicas {
			upstream = append(upstream, replica.Server)
		}
	}
	for source := sources[server]; source != "" && !slices.Contains(upstream, source); source = sources[source] {
		upstream = append(upstream, source)
	}
	return slices.ContainsFunc(upstream, func(node string) bool { return slices.Contains(fault.Nodes, node) })
}

// findNodeStop returns the start of a kill or pause of the server that overlaps [from, to].
func (v *validator) findNodeStop(node string, from, to time.Duration) (startedAt time.Duration, found bool) {
	for _, fault := range v.Faults {
		isStop := fault.Scope == history.ScopeServer || fault.Scope == history.ScopeHolders || fault.Scope == history.ScopeCluster
		if startedAt := fault.StartTime.Sub(v.StartTime); isStop && slices.Contains(fault.Nodes, node) &&
			startedAt <= to && (fault.IsPermanent || from <= fault.EndTime.Sub(v.StartTime)) {
			return startedAt, true
		}
	}
	return 0, false
}

// isNodeDown reports whether the server was killed or paused in [from, to]. A node that is cut off is running.
func (v *validator) isNodeDown(node string, from, to time.Duration) bool {
	_, found := v.findNodeStop(node, from, to)
	return found
}

// followsRestart reports whether the node of e had refused a connection earlier in its kill, and no other fault
// overlaps e. A node that accepts a connection after that is running, although its fault lasts until all nodes are healthy.
func (v *validator) followsRestart(e *history.Exchange) bool {
	stoppedAt, _ := v.findNodeStop(e.Node, e.StartedAt, e.FinishedAt)
	if nextStop, found := v.findNodeStop(e.Node, e.FinishedAt, e.FinishedAt); found && nextStop != stoppedAt {
		return false
	}
	refusals := v.refusedConnections[e.Node]
	index, _ := slices.BinarySearch(refusals, stoppedAt)
	return index < len(refusals) && refusals[index] < e.StartedAt
}

package placement

// An entry server that will not host a stream can still spare a viewer the redirect before its first
// segment: it serves the viewer from a replica that the planner drains later. Credits bound the copies
// that this costs. journal/hosting-rule.md and background-joins.md have the measurements.

// moveCopyDuration is the time for which one credit pays for the copies of one replica.
const moveCopyDuration = 2 * nominalSegmentDuration

// minSpareFreeShare is the free share of a region's capacity below which Settings.SpareReplicasPerViewer does not apply,
// because its copies would take the slots of viewers.
const minSpareFreeShare = 0.1

// computeMoveReplicaLimit returns the number of replicas that move credits pay for, in a region that has
// replicaCount replicas, viewerCount viewers and freeShare of its capacity free.
func (s *Settings) computeMoveReplicaLimit(replicaCount, viewerCount int, freeShare float64) float64 {
	limit := s.MoveCopyShare * float64(replicaCount)
	if freeShare < minSpareFreeShare {
		return limit
	}
	return max(limit, s.SpareReplicasPerViewer*float64(viewerCount)-float64(replicaCount))
}

// addMoveCredits gives each server the credits of one PlanInterval. It keeps those of one moveCopyDuration.
// A join needs only a positive balance, and hostUntilMove charges the replica's whole lifetime, so a balance can be negative.
func (r *planningRound) addMoveCredits(replicasPerServer float64) {
	limit := int64(max(replicasPerServer, r.policy.settings.MoveCopyShare) * shareScale)
	for _, server := range r.topology.servers {
		server.moveCredits.Add(min(limit/int64(moveCopyDuration/PlanInterval), limit-server.moveCredits.Load()))
	}
}

// hostUntilMove starts a replica on entry. Only the planner drains it, because the first viewers of a raid
// look like the turnover of a steady audience.
func (l *lookup) hostUntilMove(entry *serverState, replicas []*replicaState) Decision {
	replica := l.chooseReplica(replicas)
	isSurplus := replica != nil && !l.needsReplica(len(replicas), replica)
	decision := l.hostAtEntryServer()
	if isSurplus && len(decision.Commands) > 0 {
		l.stream.mutex.Lock()
		defer l.stream.mutex.Unlock()
		if started := l.stream.findReplica(entry); started != nil {
			// The replica may last for a growth, and for one ShrinkDelay after it.
			started.moveCharge = shareScale * int64(1+2*l.policy.settings.ShrinkDelay/moveCopyDuration)
			entry.moveCredits.Add(-started.moveCharge)
		}
	}
	return decision
}

// refundMoveCredits applies once stream surges, because entry servers then host it anyway. It requires stream.mutex.
func (r *planningRound) refundMoveCredits(stream *streamState) {
	if !stream.demand.surge.isSurging(&r.policy.settings, r.topology) {
		return
	}
	for _, replica := range stream.replicas {
		if replica.moveCharge > 0 {
			replica.server.moveCredits.Add(replica.moveCharge)
			replica.moveCharge = 0
		}
	}
}

package placement

// An entry server that will not host a stream can still spare a viewer the redirect before its first
// segment: it serves the viewer from a replica that drains from its start. Credits bound the copies
// that this costs. journal/hosting-rule.md has the measurements.

// moveCopyDuration is the media duration that such a replica copies: the newest segment and its successor.
const moveCopyDuration = 2 * nominalSegmentDuration

// addMoveCredits gives each server the credits of one PlanInterval. It keeps those of one
// moveCopyDuration, and may overdraw them by one join.
func (r *planningRound) addMoveCredits(meanReplicaCount float64) {
	limit := int64(r.policy.settings.MoveCopyShare * max(meanReplicaCount, 1) * shareScale)
	for _, server := range r.topology.servers {
		server.moveCredits.Add(min(limit/int64(moveCopyDuration/PlanInterval), limit-server.moveCredits.Load()))
	}
}

// hostUntilMove starts a replica on entry, and drains it unless the stream needs another one anyway.
func (l *lookup) hostUntilMove(entry *serverState, replicas []*replicaState) Decision {
	replica := l.chooseReplica(replicas)
	isSurplus := replica != nil && !l.needsReplica(len(replicas), replica)
	decision := l.hostAtEntryServer()
	l.stream.mutex.Lock()
	defer l.stream.mutex.Unlock()
	if started := l.stream.findReplica(entry); isSurplus && started != nil && len(decision.Commands) > 0 {
		entry.moveCredits.Add(-shareScale)
		decision.Commands = append(decision.Commands, l.stream.drainReplica(l.now, started))
	}
	return decision
}

package placement

// An entry server that will not host a stream can still spare a viewer the redirect before its first
// segment: it serves the viewer from a replica that drains from its start. Credits bound the copies
// that this costs. journal/hosting-rule.md has the measurements.
const (
	// moveCopyDuration is the media duration that such a replica copies: the newest segment and its successor.
	moveCopyDuration = 2 * nominalSegmentDuration
	maxMoveCredits   = 8 * shareScale
)

// addMoveCredits gives each server the credits of one PlanInterval.
func (r *planningRound) addMoveCredits(meanReplicaCount float64) {
	earned := r.policy.settings.MoveCopyShare * max(meanReplicaCount, 1) * float64(PlanInterval) / float64(moveCopyDuration)
	for _, server := range r.topology.servers {
		server.moveDebt.Add(-min(int64(earned*shareScale), server.moveDebt.Load()))
	}
}

func (s *serverState) hasMoveCredit(settings *Settings) bool {
	return settings.MoveCopyShare > 0 && s.moveDebt.Load()+shareScale <= maxMoveCredits
}

// hostUntilMove starts a replica on entry, and drains it unless the stream needs another one anyway.
func (l *lookup) hostUntilMove(entry *serverState, replicas []*replicaState) Decision {
	replica := l.chooseReplica(replicas)
	isSurplus := replica != nil && !l.needsReplica(len(replicas), replica)
	decision := l.hostAtEntryServer()
	l.stream.mutex.Lock()
	defer l.stream.mutex.Unlock()
	if started := l.stream.findReplica(entry); isSurplus && started != nil && len(decision.Commands) > 0 {
		entry.moveDebt.Add(shareScale)
		decision.Commands = append(decision.Commands, l.stream.drainReplica(l.now, started))
	}
	return decision
}

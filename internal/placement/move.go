package placement

import (
	"math"
	"time"
)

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

// hostUntilMove starts a replica on entry, and drains it unless the stream needs another one or its
// audience is growing. The planner drains those.
func (l *lookup) hostUntilMove(entry *serverState, replicas []*replicaState) Decision {
	replica := l.chooseReplica(replicas)
	isSurplus := replica != nil && !l.needsReplica(len(replicas), replica)
	decision := l.hostAtEntryServer()
	l.stream.mutex.Lock()
	defer l.stream.mutex.Unlock()
	switch started := l.stream.findReplica(entry); {
	case !isSurplus || started == nil || len(decision.Commands) == 0:
	case l.now < l.stream.trend.growingUntil:
		// The replica lasts for the rest of the growth, and for one ShrinkDelay after it.
		entry.moveCredits.Add(-shareScale * int64(1+2*l.policy.settings.ShrinkDelay/moveCopyDuration))
	default:
		entry.moveCredits.Add(-shareScale)
		decision.Commands = append(decision.Commands, l.stream.drainReplica(l.now, started))
	}
	return decision
}

// minGrowthCount viewers above the random changes of its recent mean make an audience a growing one.
const minGrowthCount = 3

// trend detects growth that is too slow for a surge. The stream's mutex guards it.
type trend struct {
	// viewerCount rises only with admissions, because the reports of two servers may both count a viewer that moves.
	viewerCount             int
	meanViewerCount         float64 // A moving average, as of updatedAt.
	updatedAt, growingUntil instant
}

// recordChange records that the replicas have reportedCount viewers in all, after admittedCount admissions.
func (t *trend) recordChange(now instant, window time.Duration, reportedCount, admittedCount int) {
	previousCount, viewerCount := t.viewerCount, min(reportedCount, t.viewerCount+admittedCount)
	t.viewerCount = viewerCount
	if t.updatedAt != 0 {
		t.meanViewerCount += (float64(previousCount) - t.meanViewerCount) * (1 - math.Exp(-float64(now-t.updatedAt)/float64(max(window, 1))))
	} else {
		t.meanViewerCount = float64(viewerCount)
	}
	if t.updatedAt = now; viewerCount > previousCount && float64(viewerCount) > t.meanViewerCount+minGrowthCount+math.Sqrt(t.meanViewerCount)/2 {
		t.growingUntil = now + window
	}
}

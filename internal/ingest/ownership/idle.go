package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// getTimeoutAt returns when the broadcast ends unless it uploads.
func (s *stream) getTimeoutAt() time.Time {
	if s.inheritedTimeoutAt.IsZero() {
		return s.idleSince.Add(broadcastTimeout)
	}
	return s.inheritedTimeoutAt
}

// getIdleTime returns the IdleTime for the successor of the epoch. The time of a failure or of the change does not
// count, because it may have kept uploads from this server.
func (s *stream) getIdleTime(reason Reason) time.Duration {
	if s.role == roleNone || reason == ReasonBroadcast {
		return 0
	}
	idleUntil := s.transition.startedAt
	if reason == ReasonFailover {
		if idleUntil = timing.GetEarlier(s.silentSince, timing.GetEarlier(idleUntil, s.getTimeoutAt())); s.role == roleBackup {
			idleUntil = idleUntil.Add(-publisherFailoverTime)
		}
	}
	return max(idleUntil.Add(broadcastTimeout).Sub(s.getTimeoutAt()), time.Nanosecond)
}

// restartIdleTimers follows the change from previous to the current record.
func (s *stream) restartIdleTimers(previous metadata.StreamRecord, previousRole role) {
	now, record, timeoutAt := s.node.now, s.record, s.getTimeoutAt()
	isSameBroadcast := record.BroadcastID == previous.BroadcastID
	if previousRole == roleNone || !isSameBroadcast {
		s.idleSince = now
	} else if previousRole == roleBackup && s.role == roleOwner {
		s.idleSince = now.Add(publisherFailoverTime)
	}
	if previousRole != roleOwner && record.IdleTime > s.getBusyTime() { // Another broadcast could replace it before the change.
		s.idleSince = now.Add(-record.IdleTime)
	}
	s.idleSince = timing.GetLater(s.idleSince, now.Add(resumeGrace-broadcastTimeout))
	switch {
	case record.IdleTime == 0:
		s.inheritedTimeoutAt = time.Time{}
	case previousRole == roleOwner && isSameBroadcast:
		s.inheritedTimeoutAt = timing.GetLater(timeoutAt, now.Add(broadcastTimeout-record.IdleTime))
	default:
		s.inheritedTimeoutAt = now.Add(broadcastTimeout - record.IdleTime)
	}
}

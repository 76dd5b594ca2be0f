package ownership

import (
	"slices"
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
	if s.recovery != nil {
		return max(s.recovery.getIdleTime()-publisherFailoverTime, 0)
	}
	if s.role == roleNone {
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

// getHeldIdleTime returns the values of HeldStream. As in getIdleTime, the time of a failure or of a change does not count.
func (s *stream) getHeldIdleTime() (idleTime time.Duration, idleNumber uint64) {
	if s.role == roleNone {
		if held := s.heldBeforeStart; held != nil && held.Record.Epoch == s.record.Epoch {
			return held.IdleTime, held.IdleNumber
		}
		return 0, 0
	}
	idleUntil := timing.GetEarlier(timing.GetEarlier(s.silentSince, s.node.now), s.getTimeoutAt())
	if s.transition != nil {
		idleUntil = timing.GetEarlier(idleUntil, s.transition.startedAt)
	}
	if idleTime = broadcastTimeout - s.getTimeoutAt().Sub(idleUntil); !s.record.Live || idleTime < s.tail.Duration+idleTimePrecision {
		return 0, 0
	}
	return idleTime.Truncate(idleTimePrecision), s.tail.Number
}

// getIdleTimeBeforeStart returns TailReport.IdleNanos. newest, which may be nil, is this server's newest entry of epoch.
func (s *stream) getIdleTimeBeforeStart(epoch uint64, newest *entry) time.Duration {
	if held := s.heldBeforeStart; held != nil && held.Record.Epoch == epoch && (newest == nil || newest.Number <= held.IdleNumber) {
		return held.IdleTime
	}
	return 0
}

// getIdleTime returns the shortest idle time that a holder with entries has reported, or 0. The other's disk may be old.
func (r *recovery) getIdleTime() time.Duration {
	var idleTimes []time.Duration
	for _, report := range r.tailReports {
		if report.hasEntries || report.mayBeTorn {
			idleTimes = append(idleTimes, report.idleTime)
		}
	}
	if len(idleTimes) == 0 {
		return 0
	}
	return slices.Min(idleTimes)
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

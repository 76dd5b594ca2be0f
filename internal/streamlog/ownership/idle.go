package ownership

import (
	"cmp"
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

// overdueMark says that a broadcast was overdue after number, while its holders had no failure.
type overdueMark struct {
	epoch, number uint64
	idleSince     time.Time // Zero if the broadcast was not overdue.
}

// getOverdueMark returns a mark if the broadcast had stopped uploading before any current failure or change began. The time of
// that failure then counts as idle time. Otherwise it does not, because it may have kept uploads from this server.
func (s *stream) getOverdueMark() overdueMark {
	if s.role == roleNone {
		return s.formerOverdueMark
	}
	idleSince, workedUntil := s.getTimeoutAt().Add(-broadcastTimeout), timing.GetEarlier(s.silentSince, s.node.now)
	if s.transition != nil {
		workedUntil = timing.GetEarlier(workedUntil, s.transition.startedAt)
	}
	if !s.record.Live || workedUntil.Sub(idleSince) <= s.getBusyTime()+publisherFailoverTime {
		return overdueMark{}
	}
	return overdueMark{s.record.Epoch, s.tail.Number, idleSince}
}

// getOverdueTimeoutAt returns the end of a broadcast that is overdue since idleSince, if a failure ends now. A publisher
// that has resumed during the failure has the time to complete its next segment and to find the owner.
func (n *Node) getOverdueTimeoutAt(idleSince time.Time, segmentDuration time.Duration) time.Time {
	return timing.GetLater(idleSince.Add(broadcastTimeout), n.now.Add(cmp.Or(segmentDuration, DefaultDuration)+publisherFailoverTime))
}

// getIdleTime returns the IdleTime for the successor of the epoch, whose last segment is tail.
func (s *stream) getIdleTime(reason Reason, tail metadata.SegmentRecord) (idleTime time.Duration) {
	idleSince := s.getOverdueMark().idleSince
	switch {
	case s.recovery != nil:
		if idleSince = s.recovery.getIdleSince(); s.record.BroadcastID == "" { // The epoch has had no upload.
			idleTime = s.record.IdleTime
		}
	case s.role == roleNone:
		return 0
	default:
		idleUntil := s.transition.startedAt
		if reason == ReasonFailover {
			if idleUntil = timing.GetEarlier(s.silentSince, timing.GetEarlier(idleUntil, s.getTimeoutAt())); s.role == roleBackup {
				idleUntil = idleUntil.Add(-publisherFailoverTime)
			}
		}
		idleTime = max(idleUntil.Add(broadcastTimeout).Sub(s.getTimeoutAt()), time.Nanosecond)
	}
	if idleSince.IsZero() {
		return idleTime
	}
	return max(idleTime, broadcastTimeout-s.node.getOverdueTimeoutAt(idleSince, tail.Duration).Sub(s.node.now))
}

// getReportedIdleTime returns TailReport.IdleNanos. newest, which may be nil, is this server's newest entry of epoch.
func (s *stream) getReportedIdleTime(epoch uint64, newest *entry) time.Duration {
	if mark := s.formerOverdueMark; !mark.idleSince.IsZero() && mark.epoch == epoch && (newest == nil || newest.Number <= mark.number) {
		return max(s.node.now.Sub(mark.idleSince), 0)
	}
	return 0
}

// getIdleSince returns the latest idleSince that a holder with entries has reported, because the other's disk may be old.
// It is zero unless each of them has reported one.
func (r *recovery) getIdleSince() (idleSince time.Time) {
	for _, report := range r.tailReports {
		if report.hasEntries || report.mayBeTorn {
			if report.idleSince.IsZero() {
				return time.Time{}
			}
			idleSince = timing.GetLater(idleSince, report.idleSince)
		}
	}
	return idleSince
}

// adoptWitnessIdleTime shortens the timeout that a jump has restarted, unless a broadcast has followed that of interrupted.
func (s *stream) adoptWitnessIdleTime(interrupted metadata.EpochRange, report *tailReport) {
	if report.hasEntries && !report.idleSince.IsZero() && isLastBroadcast(s.record, interrupted.BroadcastID) {
		tail := s.tail
		if report.newest != nil {
			tail = report.newest.SegmentRecord
		}
		s.inheritedTimeoutAt = timing.GetEarlier(s.getTimeoutAt(), s.node.getOverdueTimeoutAt(report.idleSince, tail.Duration))
	}
}

// discountIdleStall must precede any other effect of a stall of this process that has just ended.
func (s *stream) discountIdleStall(stall time.Duration) {
	mark := s.getOverdueMark() // silentSince is from before the stall.
	s.idleSince = timing.GetLater(s.idleSince, timing.GetEarlier(s.idleSince.Add(stall), s.node.now))
	if !s.inheritedTimeoutAt.IsZero() {
		s.inheritedTimeoutAt = s.inheritedTimeoutAt.Add(stall)
	}
	if s.role != roleNone && !mark.idleSince.IsZero() {
		s.inheritedTimeoutAt = timing.GetEarlier(s.getTimeoutAt(), s.node.getOverdueTimeoutAt(mark.idleSince, s.tail.Duration))
	}
}

// restartIdleTimers follows the change from previous to the current record.
func (s *stream) restartIdleTimers(previous metadata.StreamRecord, previousRole role) {
	now, record, timeoutAt := s.node.now, s.record, s.getTimeoutAt()
	isSameBroadcast := record.BroadcastID == previous.BroadcastID
	if previousRole == roleNone || !isSameBroadcast {
		s.idleSince = now
	} else if previousRole == roleBackup && s.role == roleOwner {
		if s.idleSince = now.Add(publisherFailoverTime); record.HasHeartbeats {
			s.idleSince = now.Add(heartbeatFailoverTime)
		}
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

package ownership

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// broadcastActivity decides when a broadcast may be replaced, when it times out, and when its end is final.
type broadcastActivity struct {
	stream *stream

	// lastUploadAt is the last time at which a holder had an unanswered upload of the current broadcast.
	lastUploadAt time.Time
	// idleSince is the same, plus the time in which this server could not have received an upload.
	idleSince time.Time
	// inheritedTimeoutAt, unless zero, is when the broadcast ends. Otherwise idleSince determines that.
	inheritedTimeoutAt time.Time
	// formerOverdueMark is from the last epoch that this server has held, in this process or the previous one.
	formerOverdueMark overdueMark
	// stallMark is from the last stall of this process. That stall has moved the timeout, from which a mark is derived.
	stallMark overdueMark
	// returnDeadline, unless zero, is when the end of the broadcast becomes final.
	returnDeadline time.Time
}

// getTimeoutAt returns when the broadcast ends unless it uploads.
func (b *broadcastActivity) getTimeoutAt() time.Time {
	if b.inheritedTimeoutAt.IsZero() {
		return b.idleSince.Add(broadcastTimeout)
	}
	return b.inheritedTimeoutAt
}

// overdueMark says that a broadcast was overdue after position, while its holders had no failure.
type overdueMark struct {
	epoch, position uint64
	idleSince       time.Time // Zero if the broadcast was not overdue.
}

// getOverdueMark returns a mark if the broadcast had stopped uploading before any current failure or change began. The time of
// that failure then counts as idle time. Otherwise it does not, because it may have kept uploads from this server.
func (b *broadcastActivity) getOverdueMark() overdueMark {
	s := b.stream
	if s.role == roleNone {
		return b.formerOverdueMark
	}
	if mark := b.stallMark; mark.epoch == s.record.Epoch && mark.position == s.tail.GetPosition() && !b.lastUploadAt.After(mark.idleSince) {
		return mark
	}
	idleSince, workedUntil := b.getTimeoutAt().Add(-broadcastTimeout), timing.GetEarlier(s.detector.unresponsiveSince, s.node.now)
	if s.coordinator.transition != nil {
		workedUntil = timing.GetEarlier(workedUntil, s.coordinator.transition.startedAt)
	}
	if !s.record.Live || workedUntil.Sub(idleSince) <= b.getBusyTime()+publisherFailoverTime {
		return overdueMark{}
	}
	return overdueMark{s.record.Epoch, s.tail.GetPosition(), idleSince}
}

// getOverdueTimeoutAt returns the end of a broadcast that is overdue since idleSince, if a failure ends now. A publisher
// that has resumed during the failure has the time to complete its next segment and to find the owner.
func (n *Node) getOverdueTimeoutAt(idleSince time.Time, segmentDuration time.Duration) time.Time {
	return timing.GetLater(idleSince.Add(broadcastTimeout), n.now.Add(cmp.Or(segmentDuration, DefaultDuration)+publisherFailoverTime))
}

// recordOverdueMark stores in the record that the broadcast has become overdue, or has resumed.
func (b *broadcastActivity) recordOverdueMark() {
	s := b.stream
	if s.role != roleOwner || !s.isOpen() || s.coordinator.transition != nil || !s.access.canSwap() || !s.node.hasLease() {
		return
	}
	if idleSince := b.getOverdueMark().idleSince; idleSince.IsZero() != (s.record.OverdueSinceNanos == 0) {
		next := s.record
		next.OverdueSinceNanos = s.node.encodeWallTime(idleSince)
		s.access.updateRecord(next)
	}
}

// encodeWallTime returns the Unix time of instant, or 0 for the zero time.
func (n *Node) encodeWallTime(instant time.Time) int64 {
	if instant.IsZero() {
		return 0
	}
	return n.getWallTime(instant).UnixNano()
}

// findOverdueSince returns since when the broadcast is known to be overdue at the end of the epoch, or the zero time.
// The record's mark counts only in a forced failover without an unreported holder.
// That forced failover ends the broadcast anyway, so an outdated mark or a wrong clock can only shorten the time for which viewers
// await the next one.
func (b *broadcastActivity) findOverdueSince(reason Reason) time.Time {
	s := b.stream
	switch recovery := s.recoverer.recovery; {
	case recovery == nil:
		return b.getOverdueMark().idleSince
	case reason == ReasonForcedFailover && s.record.OverdueSinceNanos != 0 && !recovery.hasReportWithEntries():
		return time.Unix(0, s.record.OverdueSinceNanos)
	default:
		return recovery.getIdleSince()
	}
}

func (r *recovery) hasReportWithEntries() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r.tailReports)), func(report *tailReport) bool {
		return report.hasEntries || report.mayBeTorn
	})
}

// getIdleTime returns the IdleTime for the successor of the epoch, whose last segment is tail.
func (b *broadcastActivity) getIdleTime(reason Reason, tail metadata.EntryHeader) (idleTime time.Duration) {
	s := b.stream
	idleSince := b.findOverdueSince(reason)
	switch {
	case s.recoverer.recovery != nil:
		if s.record.BroadcastID == "" { // The epoch has had no upload.
			idleTime = s.record.IdleTime
		}
	case s.role == roleNone:
		return 0
	default:
		idleUntil := s.coordinator.transition.startedAt
		if reason == ReasonFailover {
			idleUntil = timing.GetEarlier(s.detector.unresponsiveSince, timing.GetEarlier(idleUntil, b.getTimeoutAt()))
			if s.role == roleBackup {
				idleUntil = idleUntil.Add(-publisherFailoverTime)
			}
		}
		idleTime = max(idleUntil.Add(broadcastTimeout).Sub(b.getTimeoutAt()), time.Nanosecond)
	}
	if idleSince.IsZero() {
		return idleTime
	}
	return max(idleTime, broadcastTimeout-s.node.getOverdueTimeoutAt(idleSince, tail.Duration).Sub(s.node.now))
}

// getReportedIdleTime returns TailReport.IdleNanos. newest, which may be nil, is this server's newest entry of epoch.
func (b *broadcastActivity) getReportedIdleTime(epoch uint64, newest *entry) time.Duration {
	if mark := b.formerOverdueMark; !mark.idleSince.IsZero() && mark.epoch == epoch &&
		(newest == nil || newest.GetPosition() <= mark.position) {
		return max(b.stream.node.now.Sub(mark.idleSince), 0)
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

// adoptReportedIdleTime shortens the timeout that a forced failover has restarted, unless a broadcast has followed that of interrupted.
func (b *broadcastActivity) adoptReportedIdleTime(interrupted metadata.EpochRange, report *tailReport) {
	s := b.stream
	if report.hasEntries && !report.idleSince.IsZero() && isLastBroadcast(s.record, interrupted.BroadcastID) {
		tail := s.tail
		if report.newest != nil {
			tail = report.newest.EntryHeader
		}
		b.inheritedTimeoutAt = timing.GetEarlier(b.getTimeoutAt(), s.node.getOverdueTimeoutAt(report.idleSince, tail.Duration))
	}
}

// discountIdleStall must precede any other effect of a stall of this process that has just ended.
func (b *broadcastActivity) discountIdleStall(stall time.Duration) {
	s := b.stream
	mark := b.getOverdueMark() // unresponsiveSince is from before the stall.
	b.idleSince = timing.GetLater(b.idleSince, timing.GetEarlier(b.idleSince.Add(stall), s.node.now))
	if !b.inheritedTimeoutAt.IsZero() {
		b.inheritedTimeoutAt = b.inheritedTimeoutAt.Add(stall)
	}
	if s.role != roleNone && !mark.idleSince.IsZero() {
		b.stallMark = mark
		b.inheritedTimeoutAt = timing.GetEarlier(b.getTimeoutAt(), s.node.getOverdueTimeoutAt(mark.idleSince, s.tail.Duration))
	}
}

// restartIdleTimers follows the change from previous to the current record.
func (b *broadcastActivity) restartIdleTimers(previous metadata.StreamRecord, previousRole role) {
	s := b.stream
	now, record, timeoutAt := s.node.now, s.record, b.getTimeoutAt()
	isSameBroadcast := record.BroadcastID == previous.BroadcastID
	if previousRole == roleNone || !isSameBroadcast {
		b.idleSince = now
	} else if previousRole == roleBackup && s.role == roleOwner {
		b.idleSince = now.Add(publisherFailoverTime)
		if record.HasHeartbeats {
			b.idleSince = now.Add(heartbeatFailoverTime)
		}
	}
	if previousRole != roleOwner && record.IdleTime > b.getBusyTime() { // Another broadcast could replace it before the change.
		b.idleSince = now.Add(-record.IdleTime)
	}
	b.idleSince = timing.GetLater(b.idleSince, now.Add(resumeGrace-broadcastTimeout))
	switch {
	case record.IdleTime == 0:
		b.inheritedTimeoutAt = time.Time{}
	case previousRole == roleOwner && isSameBroadcast:
		b.inheritedTimeoutAt = timing.GetLater(timeoutAt, now.Add(broadcastTimeout-record.IdleTime))
	default:
		b.inheritedTimeoutAt = now.Add(broadcastTimeout - record.IdleTime)
	}
}

// observeUpload records request if it is an upload of the current broadcast. A node's repetition of
// a saved request does not count, because it may arrive after the acknowledgement.
func (b *broadcastActivity) observeUpload(request *Request) {
	s := b.stream
	if !request.endsBroadcast() && request.BroadcastID == s.record.BroadcastID && !request.isOriginOf(s.tail) {
		b.lastUploadAt = s.node.now
		b.idleSince = s.node.now
		b.inheritedTimeoutAt = time.Time{}
	}
}

// getBusyTime returns how long an upload protects the current broadcast from a competitor. The rendition with the
// longest uploads decides. One that has a gap, or has not begun, says nothing about them.
func (b *broadcastActivity) getBusyTime() time.Duration {
	s := b.stream
	var durations []time.Duration
	for renditionIndex := range max(s.tail.Renditions.GetCount(), 1) {
		switch tail := s.tail.GetRenditionTail(renditionIndex); {
		case tail.BroadcastID != s.record.BroadcastID || tail.IsGap:
		case tail.PartCount == 0:
			durations = append(durations, tail.Duration)
		default:
			durations = append(durations, DefaultDuration)
		}
	}
	if len(durations) == 0 {
		return 2 * DefaultDuration
	}
	return 2 * slices.Max(durations)
}

// observeAppend is observeUpload on a backup. sentAt is a lower bound of the owner's send time.
func (b *broadcastActivity) observeAppend(sentAt time.Time) {
	now := b.stream.node.now
	b.lastUploadAt, b.idleSince = sentAt, now
	b.inheritedTimeoutAt = now.Add(timeouts.PathAllowance + broadcastTimeout) // The owner counts from its acknowledgement.
}

package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timing"
)

// failureDetector is what a holder knows of its partner and its voters in one epoch. It decides whether
// the partner has failed, and whether the epoch is provably current.
type failureDetector struct {
	stream *stream

	// unresponsiveSince starts the partner's timeout. A grace period moves it into the future.
	unresponsiveSince time.Time
	partnerRestarted  bool
	partnerSealed     bool
	partnerRevision   int64 // Of the partner's record.
	// partnerSavedPosition is the highest StreamStatus.SavedPosition.
	partnerSavedPosition uint64
	// partnerNeedsSuccessor is the owner's last StreamStatus.NeedsSuccessor.
	partnerNeedsSuccessor bool
	// confirmedAt is the send time of the newest ping that found the epoch open on the partner.
	confirmedAt time.Time
	// partnerVerifiedAt is the same for pings that also found the partner's record verified.
	partnerVerifiedAt time.Time
	votes             pairVotes
	// provedAt is the last time at which a holder has found the epoch current.
	provedAt time.Time
}

func (d *failureDetector) enterEpoch() {
	*d = failureDetector{stream: d.stream, unresponsiveSince: d.stream.node.now.Add(partnerGrace)}
}

func (d *failureDetector) handleStatus(status *logpb.StreamStatus, sentAt time.Time) {
	s := d.stream
	now := s.node.now
	if s.role == roleBackup {
		s.window.expireThrough(status.ExpiredThrough)
	}
	switch status.State {
	case logpb.EpochState_EPOCH_STATE_OPEN:
		// A round trip above the lifetime of a confirmation is as useless as silence.
		if now.Sub(sentAt) <= confirmationLifetime {
			d.unresponsiveSince = now
		}
		d.partnerNeedsSuccessor = status.NeedsSuccessor
		d.handlePartnerSavedPosition(status.SavedPosition)
		d.handlePartnerRevision(status.Revision)
		s.repair.handleRepairStatus(status)
		d.confirmedAt = timing.GetLater(d.confirmedAt, sentAt)
		if status.Verified {
			d.partnerVerifiedAt = timing.GetLater(d.partnerVerifiedAt, sentAt)
		}
		if s.role == roleOwner && s.appender.pending != nil && s.appender.pending.GetPosition() == status.SavedPosition {
			s.appender.commitPending()
		}
		d.proveByPartner(sentAt)
	case logpb.EpochState_EPOCH_STATE_SEALED:
		if !d.partnerSealed {
			d.partnerSealed, d.unresponsiveSince = true, now.Add(partnerGrace)
		}
	case logpb.EpochState_EPOCH_STATE_SUPERSEDED:
		s.access.requestRead()
	}
}

// handlePartnerSavedPosition repeats the ping at the next tick while a request waits for the backup's commit marker.
func (d *failureDetector) handlePartnerSavedPosition(position uint64) {
	s := d.stream
	d.partnerSavedPosition = max(d.partnerSavedPosition, position)
	if slices.ContainsFunc(s.requests.deferred, s.requests.isUnconfirmedTail) {
		s.node.openPeer(s.getPartner().ID).nextPingAt = s.node.now
	}
}

// handlePartnerRevision sends a change of the voters to the backup, which may be unable to read it.
func (d *failureDetector) handlePartnerRevision(revision int64) {
	s := d.stream
	d.partnerRevision = max(d.partnerRevision, revision)
	switch {
	case s.role == roleOwner && s.record.PreviousForcedFailoverQuorum > 0 && d.partnerRevision < s.record.Revision:
		s.coordinator.sendRecordToBackup()
	case revision > s.record.Revision && s.access.swap == nil && !s.access.reading:
		s.access.requestRead()
	}
}

// hasPartnerFailed reports whether the partner of a holder must be replaced.
func (d *failureDetector) hasPartnerFailed() bool {
	s := d.stream
	now := s.node.now
	isOverdue := s.appender.isAppendOverdue() || now.Before(s.appender.appendLag.replaceUntil) ||
		now.Sub(d.unresponsiveSince) > s.node.getSilenceTimeout(s.getPartner().ID)
	return d.partnerRestarted || (isOverdue && !d.mayPartnerBeSlow())
}

// mayPartnerBeSlow reports whether a timeout says nothing about the partner. While this server lacks
// CPU time, the answer may be in its own queue, and a takeover would add a repair to its load. Only a
// closed connection, an expired lease or the answers of other peers count then. See journal/slow-partners.md.
func (d *failureDetector) mayPartnerBeSlow() bool {
	s := d.stream
	return s.node.lacksCPU() && s.mayPartnerRun() && !s.node.isSilentAlone(s.getPartner().ID)
}

// isCurrent reports whether the partner has recently confirmed the epoch.
func (d *failureDetector) isCurrent() bool {
	return d.stream.isOpen() && d.stream.node.now.Sub(d.confirmedAt) <= confirmationLifetime
}

// mayDenyFinally reports whether the holder may give an answer that makes a client give up. The partner's confirmation
// excludes only a sealed takeover: both holders may be partitioned together, and replaced by a forced failover.
func (d *failureDetector) mayDenyFinally() bool { return d.isCurrent() && d.isTrusted() }

// getCurrentAt returns the last time at which the known record was provably current.
func (d *failureDetector) getCurrentAt() time.Time {
	return timing.GetLater(d.provedAt, d.stream.access.verifiedAt)
}

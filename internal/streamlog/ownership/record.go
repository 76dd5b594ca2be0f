package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// recordAccess tracks the reads and swaps of one stream record. At most one of each is in flight.
type recordAccess struct {
	stream *stream

	known bool
	// verifiedAt is a time at which stream.record, or an earlier version of it, was current.
	verifiedAt time.Time
	// answeredAt is the completion time of the newest successful read or swap.
	answeredAt time.Time
	retryAt    time.Time

	readNeeded    bool
	pollNeeded    bool
	reading       bool
	readStartedAt time.Time
	// recheckAt schedules a read, unless it is zero. That read is a poll unless isRecheckUrgent is true.
	recheckAt              time.Time
	isRecheckUrgent        bool
	readTicket, pollTicket ticket
	scheduledAt            time.Time // The last call of scheduleRead.

	swap *swapAttempt
	// swapFailedAt is the end of a swap whose outcome no later answer has shown, or zero.
	swapFailedAt time.Time
}

type swapAttempt struct {
	startedAt time.Time
	// reason is reasonNone for a change within the epoch.
	reason   Reason
	previous metadata.StreamRecord
	prepared []*candidate
}

func (ra *recordAccess) requestRead() { ra.readNeeded = true }

// scheduleRead requests a poll after at most delay.
func (ra *recordAccess) scheduleRead(delay time.Duration) {
	ra.scheduledAt = ra.stream.node.now
	ra.recheckAt = timing.GetEarlierNonzero(ra.recheckAt, ra.stream.node.now.Add(delay))
}

// scheduleUrgentRead requests a read after one tick, which does not wait for the budget of polls.
func (ra *recordAccess) scheduleUrgentRead() {
	ra.scheduleRead(TickInterval)
	ra.isRecheckUrgent = true
}

// ensureRecentRecord reports whether the metadata store has answered within recordLifetime, and
// otherwise requests a read.
func (ra *recordAccess) ensureRecentRecord() bool {
	if ra.stream.node.now.Sub(ra.answeredAt) <= recordLifetime {
		return true
	}
	if !ra.reading && ra.swap == nil {
		ra.requestRead()
	}
	return false
}

func (ra *recordAccess) advanceRead() {
	s := ra.stream
	now := s.node.now
	if s.role != roleNone && !ra.reading && ra.swap == nil && now.Sub(s.detector.unresponsiveSince) > 2*silenceTimeout {
		ra.scheduleRead(pingInterval) // While a damped takeover waits, the record gives the proofs.
	}
	if now.Before(s.participant.awaitEpochUntil) {
		ra.scheduleRead(recordRecheckDelay)
	}
	if !ra.recheckAt.IsZero() && !now.Before(ra.recheckAt) {
		ra.readNeeded, ra.pollNeeded = ra.readNeeded || ra.isRecheckUrgent, true
		ra.recheckAt, ra.isRecheckUrgent = time.Time{}, false
	}
	if s.role != roleNone && !s.detector.isVerified() && !ra.reading {
		ra.scheduleUrgentRead()
	}
	switch {
	case (!ra.readNeeded && !ra.pollNeeded) || ra.reading || now.Before(ra.retryAt):
	case !ra.admitRead(): // Each cause of a poll schedules it again within tailQueryInterval, unless that cause has ended.
		ra.pollNeeded = ra.pollNeeded && now.Sub(ra.scheduledAt) <= 2*tailQueryInterval
	default:
		ra.readNeeded, ra.pollNeeded = false, false
		ra.reading = true
		ra.readStartedAt = now
		s.node.budgets.readCount++
		s.node.effects.ReadRecord(s.name)
	}
}

// HandleReadResult completes Effects.ReadRecord.
func (n *Node) HandleReadResult(now time.Time, name string, record metadata.StreamRecord, err error) {
	n.beginEvent(now)
	s := n.streamsByName[name]
	s.access.reading = false
	n.budgets.readCount--
	if err != nil {
		s.access.handleMetadataError()
	} else {
		s.access.handleMetadataAnswer(record, s.access.readStartedAt)
	}
	n.endEvent(s)
}

func (ra *recordAccess) startSwap(record metadata.StreamRecord, options metadata.SwapOptions, reason Reason, prepared []*candidate) {
	s := ra.stream
	ra.swap = &swapAttempt{startedAt: s.node.now, reason: reason, previous: s.record, prepared: prepared}
	if reason.IsFailure() {
		options.FailoverReason = string(reason)
	}
	options.GrantsNumbers = s.coordinator.replacesPartner(record) || record.ReservedLimit > s.record.ReservedLimit ||
		startsAfterEnd(s.record, record)
	s.node.effects.SwapRecord(record, options)
}

// updateRecord swaps record within the epoch, unless the metadata store is full.
func (ra *recordAccess) updateRecord(record metadata.StreamRecord) {
	if ra.stream.record.Store.IsReadOnly {
		ra.ensureRecentRecord()
	} else {
		ra.startSwap(record, metadata.SwapOptions{}, reasonNone, nil)
	}
}

func (ra *recordAccess) canSwap() bool {
	return ra.swap == nil && !ra.stream.node.now.Before(ra.retryAt)
}

// HandleSwapResult completes Effects.SwapRecord. An error means that the outcome is unknown.
func (n *Node) HandleSwapResult(now time.Time, name string, current metadata.StreamRecord, swapped bool, err error) {
	n.beginEvent(now)
	s := n.streamsByName[name]
	attempt := s.access.swap
	s.access.swap = nil
	if err != nil {
		s.access.swapFailedAt = n.now
		s.access.handleMetadataError()
	} else {
		if swapped && attempt.reason != reasonNone {
			n.effects.ReportEpoch(current, attempt.reason)
			s.coordinator.announceEpoch(current, attempt)
		}
		s.access.handleMetadataAnswer(current, attempt.startedAt)
	}
	n.endEvent(s)
}

func (ra *recordAccess) handleMetadataAnswer(record metadata.StreamRecord, startedAt time.Time) {
	s := ra.stream
	ra.answeredAt, s.node.budgets.isMetadataFailing = s.node.now, false
	if !startedAt.Before(ra.swapFailedAt) {
		ra.swapFailedAt = time.Time{}
	}
	s.adoptRecord(record, startedAt)
	if s.role != roleNone && record.Epoch == s.record.Epoch {
		s.detector.proveByRecord(startedAt)
	}
}

func (ra *recordAccess) handleMetadataError() {
	s := ra.stream
	jitter := time.Duration(s.node.random.Int64N(int64(metadataRetryDelay)))
	ra.retryAt = s.node.now.Add(metadataRetryDelay + jitter)
	ra.answeredAt, s.node.budgets.isMetadataFailing = time.Time{}, true
	ra.requestRead()
	if !ra.swapFailedAt.IsZero() { // This server may own an epoch, whose timeouts run only once it has read the record.
		s.keepUntil = s.node.now.Add(idleStateLifetime)
	}
	if s.recoverer.recovery != nil {
		s.recoverer.recovery.unresponsiveSince = s.node.now // This server may be the one that is partitioned.
	}
}

// IsFailure reports whether an epoch that starts for r replaces a failed holder.
func (r Reason) IsFailure() bool {
	return r == ReasonFailover || r == ReasonRestart || r == ReasonForcedFailover
}

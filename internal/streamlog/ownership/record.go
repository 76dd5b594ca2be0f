package ownership

import (
	"cmp"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// A reservation of numbers lasts about reservedTime, and is renewed when half of it is used.
	reservedTime = 48 * time.Hour
	// maxReservedCount keeps jumps and takedowns below the million numbers a second that a restore assumes.
	maxReservedCount = 100_000
)

// recordAccess tracks the reads and swaps of one stream record. At most one of each is in flight.
type recordAccess struct {
	known bool
	// verifiedAt is a time at which stream.record, or an earlier version of it, was current.
	verifiedAt time.Time
	// answeredAt is the completion time of the newest successful read or swap.
	answeredAt time.Time
	retryAt    time.Time

	readNeeded    bool
	reading       bool
	readStartedAt time.Time
	// recheckAt schedules a read, unless it is zero.
	recheckAt time.Time

	swap *swapAttempt
}

type swapAttempt struct {
	startedAt time.Time
	// reason is reasonNone for a change of the ceiling.
	reason   Reason
	previous metadata.StreamRecord
	prepared []*candidate
}

func (s *stream) requestRead() { s.access.readNeeded = true }

// scheduleRead requests a read within delay.
func (s *stream) scheduleRead(delay time.Duration) {
	s.access.recheckAt = timing.GetEarlierNonzero(s.access.recheckAt, s.node.now.Add(delay))
}

// ensureRecentRecord reports whether the metadata store has answered within recordLifetime, and
// otherwise requests a read.
func (s *stream) ensureRecentRecord() bool {
	if s.node.now.Sub(s.access.answeredAt) <= recordLifetime {
		return true
	}
	if !s.access.reading && s.access.swap == nil {
		s.requestRead()
	}
	return false
}

func (s *stream) advanceRead() {
	now, access := s.node.now, &s.access
	if s.role != roleNone && !access.reading && access.swap == nil && now.Sub(s.silentSince) > 2*silenceTimeout {
		s.scheduleRead(pingInterval) // While a damped takeover waits, the record gives the proofs.
	}
	if now.Before(s.awaitEpochUntil) {
		s.scheduleRead(recordRecheckDelay)
	}
	if !access.recheckAt.IsZero() && !now.Before(access.recheckAt) {
		access.recheckAt, access.readNeeded = time.Time{}, true
	}
	if s.role != roleNone && !s.isVerified() && !access.reading {
		s.scheduleRead(TickInterval)
	}
	if access.readNeeded && !access.reading && !now.Before(access.retryAt) {
		access.readNeeded, access.reading, access.readStartedAt = false, true, now
		s.node.effects.ReadRecord(s.name)
	}
}

// HandleReadResult completes Effects.ReadRecord.
func (n *Node) HandleReadResult(now time.Time, name string, record metadata.StreamRecord, err error) {
	n.beginEvent(now)
	s := n.streamsByName[name]
	s.access.reading = false
	if err != nil {
		s.handleMetadataError()
	} else {
		s.handleMetadataAnswer(record, s.access.readStartedAt)
	}
	n.endEvent(s)
}

func (s *stream) startSwap(record metadata.StreamRecord, reason Reason, prepared []*candidate) {
	s.access.swap = &swapAttempt{startedAt: s.node.now, reason: reason, previous: s.record, prepared: prepared}
	s.node.effects.SwapRecord(record)
}

// updateRecord swaps record within the epoch, unless the metadata store is full.
func (s *stream) updateRecord(record metadata.StreamRecord) {
	if s.record.IsReadOnly {
		s.ensureRecentRecord()
	} else {
		s.startSwap(record, reasonNone, nil)
	}
}

func (s *stream) canSwap() bool { return s.access.swap == nil && !s.node.now.Before(s.access.retryAt) }

// HandleSwapResult completes Effects.SwapRecord. An error means that the outcome is unknown.
func (n *Node) HandleSwapResult(now time.Time, name string, current metadata.StreamRecord, swapped bool, err error) {
	n.beginEvent(now)
	s := n.streamsByName[name]
	attempt := s.access.swap
	s.access.swap = nil
	if err != nil {
		s.handleMetadataError()
	} else {
		if swapped && attempt.reason != reasonNone {
			n.effects.ReportEpoch(current, attempt.reason)
			s.announceEpoch(current, attempt)
		}
		s.handleMetadataAnswer(current, attempt.startedAt)
	}
	n.endEvent(s)
}

func (s *stream) handleMetadataAnswer(record metadata.StreamRecord, startedAt time.Time) {
	s.access.answeredAt = s.node.now
	s.adoptRecord(record, startedAt)
	if s.role != roleNone && record.Epoch == s.record.Epoch {
		s.proveByRecord(startedAt)
	}
}

func (s *stream) handleMetadataError() {
	jitter := time.Duration(s.node.random.Int64N(int64(metadataRetryDelay)))
	s.access.retryAt = s.node.now.Add(metadataRetryDelay + jitter)
	s.access.answeredAt = time.Time{}
	s.requestRead()
	if s.recovery != nil {
		s.recovery.silentSince = s.node.now // This server may be the one that is cut off.
	}
}

// canUpdateBroadcast reports whether this server has saved a segment in its epoch, and may swap the record within that epoch.
func (s *stream) canUpdateBroadcast() bool {
	return s.role == roleOwner && s.isOpen() && s.record.Live && s.tail.Epoch == s.record.Epoch && s.transition == nil && s.canSwap()
}

// extendCeiling reserves numbers long before the owner needs them.
func (s *stream) extendCeiling() {
	if !s.canUpdateBroadcast() {
		return
	}
	next, count := s.getNextNumber(), countReservedNumbers(s.tail.Duration)
	if next+count/2 > s.record.Ceiling {
		extended := s.record
		extended.Ceiling = next + count
		extended.Playlist.SequenceCeiling = extended.Ceiling - extended.Playlist.SequenceOffset
		s.updateRecord(extended)
	}
}

func countReservedNumbers(segmentDuration time.Duration) uint64 {
	return min(uint64(reservedTime/cmp.Or(segmentDuration, DefaultDuration)), maxReservedCount)
}

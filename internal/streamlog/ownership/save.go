package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// unsavedSegment is a numbered segment that is not known to be durable on two servers.
type unsavedSegment struct {
	metadata.SegmentRecord
	body []byte
	// replicating is true once the owner has sent the segment to the backup. From then on it may
	// be exposed at any time, so a takeover must keep it.
	replicating bool
	// replicatingAt is a lower bound of the segment's first exposure.
	replicatingAt time.Time
	retryAt       time.Time
	timeoutAt     time.Time
}

func (u *unsavedSegment) getKey() entryKey { return entryKey{u.Epoch, u.Number} }

func (s *stream) getNextNumber() uint64 { return max(s.tail.Number+1, s.record.FirstNumber) }

// startSave assigns the next number to request and writes it to the owner's disk.
func (s *stream) startSave(request *Request) {
	number := s.getNextNumber()
	continues := s.tail.BroadcastID == request.BroadcastID && s.tail.Index+1+request.UnusedIndexCount == request.Index && s.tail.Number+1 == number
	record := metadata.SegmentRecord{
		Info: segment.Info{
			Number:         number,
			PreviousNumber: s.tail.Number,
			Discontinuity:  (!continues || request.Run.Discontinuity) && number > 1,
			Duration:       request.Duration,
			ContentType:    request.ContentType,
			Size:           len(request.Body),
			Digest:         request.Digest,
		},
		Epoch:       s.record.Epoch,
		BroadcastID: request.BroadcastID,
		Index:       request.Index,
		RequestID:   request.ID,
	}
	record.Timeline = s.buildTimeline(record)
	record.DiscontinuityCount = countDiscontinuities(s.tail.Info, record.Info)
	s.pending = &unsavedSegment{SegmentRecord: record, body: request.Body}
	s.announceAssignment(record) // Precedes the write, from which a witness could later restore the segment.
	s.storeEntry(newEntry(s.node.now, record, false), request.Body)
}

// advanceSave continues with the pending segment once it is durable on this server.
func (s *stream) advanceSave() {
	now, pending := s.node.now, s.pending
	if pending == nil || !s.window.isDurable(pending.getKey()) {
		return
	}
	if s.role == roleBackup {
		s.commitPending()
		s.sendAppendAck()
		return
	}
	if pending.replicating {
		s.checkAppendLag()
	}
	if !s.isOpen() || now.Before(pending.retryAt) {
		return
	}
	if !pending.replicating {
		pending.replicating, pending.replicatingAt, pending.timeoutAt = true, now, now.Add(appendTimeout)
		s.checkAppendLag()
	}
	pending.retryAt, s.node.openPeer(s.record.Backup.ID).bodySentAt = now.Add(max(appendRetryInterval, pending.Duration)), now
	message := &logpb.Append{Segment: logpb.EncodeSegment(pending.SegmentRecord)}
	s.sendMessage(s.record.Backup.ID, &logpb.Message{Kind: &logpb.Message_Append{Append: message}}, pending.body)
}

func (s *stream) handleAppend(record metadata.SegmentRecord, body []byte) {
	now := s.node.now
	received := &unsavedSegment{SegmentRecord: record, body: body, replicating: true, replicatingAt: s.dateAppend()}
	switch {
	case record.Epoch > s.record.Epoch:
		s.earlyAppend = received
	case record.Epoch < s.record.Epoch || s.role != roleBackup:
	case record.Number <= s.tail.Number:
		s.sendAppendAck()
	case s.isOpen() && s.pending == nil && record.Number == s.getNextNumber():
		s.pending, s.lastUploadAt, s.idleSince = received, received.replicatingAt, now
		s.inheritedTimeoutAt = now.Add(timeouts.PathAllowance + broadcastTimeout) // The owner counts from its acknowledgement.
		stored := newEntry(now, record, true)
		stored.savedAt = received.replicatingAt
		s.storeEntry(stored, body)
	}
}

// dateAppend returns a lower bound of the first exposure of an append that arrives now. After a
// pause or a partition, a takeover may have exposed it at any time since the last confirmation.
func (s *stream) dateAppend() time.Time {
	if s.confirmedAt.IsZero() || s.node.now.Sub(s.confirmedAt) <= silenceTimeout {
		return s.node.now
	}
	return timing.GetLater(s.confirmedAt, s.access.verifiedAt)
}

func (s *stream) sendAppendAck() {
	message := &logpb.AppendAck{Epoch: s.record.Epoch, Number: s.tail.Number}
	s.sendMessage(s.record.Owner.ID, &logpb.Message{Kind: &logpb.Message_AppendAck{AppendAck: message}}, nil)
}

func (s *stream) handleAppendAck(ack *logpb.AppendAck) {
	pending := s.pending
	if s.role != roleOwner || pending == nil || pending.getKey() != (entryKey{ack.Epoch, ack.Number}) {
		return
	}
	s.commitPending()
	// The backup accepted the append while its epoch was open, which confirms it like a pong.
	s.proveByPartner(pending.replicatingAt)
}

// commitPending exposes the pending segment, which is durable on both holders.
func (s *stream) commitPending() {
	saved := s.pending
	if s.role == roleOwner {
		s.recordAppendLag()
	}
	s.pending, s.tail = nil, saved.SegmentRecord
	s.window.markSaved(s.node.now, saved.getKey())
	s.publishSegment(saved)
	if stored := s.window.byNumber[saved.Number]; stored != nil && s.role == roleOwner {
		s.storeReceipt(stored)
	}
}

func (s *stream) publishSegment(saved *unsavedSegment) {
	s.node.effects.PublishSegment(s.record.GetLocation(),
		&segment.Segment{Info: saved.Info, SavedAt: saved.replicatingAt, Body: saved.body})
}

// proveByPartner issues a proof if the partner had not sealed the epoch at validAt. Every later
// epoch needs a seal on one of the two holders, or a jump.
func (s *stream) proveByPartner(validAt time.Time) {
	if s.isOpen() && s.isTrusted() {
		s.publishProof(validAt)
	}
}

// proveByRecord issues a proof if the epoch was still current at validAt. Nothing is saved in it
// without this server, so viewers stay served while a takeover is slow or impossible.
func (s *stream) proveByRecord(validAt time.Time) {
	if s.role == roleOwner && s.pending != nil && s.pending.replicating {
		validAt = timing.GetEarlier(validAt, s.pending.replicatingAt) // The backup may have exposed it since.
	}
	s.publishProof(validAt)
}

// publishProof states that s.tail was the newest segment at validAt.
func (s *stream) publishProof(validAt time.Time) {
	s.provedAt = timing.GetLater(s.provedAt, validAt)
	if mayHaveNewerSegment(s.record, s.tail.Number) {
		return
	}
	location := s.record.GetLocation()
	s.node.effects.PublishProof(location,
		segment.Proof{NewestNumber: s.tail.Number, Ended: !location.Live, IsFinal: !location.Live && s.tail.Number <= s.record.Playlist.FinalNumber, ValidAt: validAt})
}

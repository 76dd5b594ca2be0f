package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// unsavedEntry is an entry that is not known to be durable on two servers.
type unsavedEntry struct {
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

func (u *unsavedEntry) getKey() entryKey { return entryKey{u.Epoch, u.GetPosition()} }

// appender saves entries on both holders, one at a time.
type appender struct {
	stream *stream

	// pending is the only entry that is being saved. Each epoch resets it and the next two fields.
	pending   *unsavedEntry
	observers observerCache
	appendLag appendLag

	// earlyAppend overtook the activation of its epoch.
	earlyAppend *unsavedEntry
	// receiptWriteCount is the number of receipts that are being written.
	receiptWriteCount int
	// failedReceiptPosition is the position of the newest receipt whose write has failed, or 0.
	failedReceiptPosition uint64
	// nextLagFailoverAt is the earliest replacement of a partner that answers pings.
	nextLagFailoverAt time.Time
}

// leaveEpoch returns the entry that was in flight, or nil.
func (a *appender) leaveEpoch() (pending *unsavedEntry) {
	pending, a.pending, a.observers, a.appendLag = a.pending, nil, observerCache{}, appendLag{}
	return pending
}

// enterEpoch exposes pending, the result of leaveEpoch, if the swap has saved it. This server must be a holder.
func (a *appender) enterEpoch(pending *unsavedEntry) {
	if pending != nil && pending.getKey() == (entryKey{a.stream.record.Tail.Epoch, a.stream.record.Tail.GetPosition()}) {
		a.publishSegment(pending)
	}
	if early := a.earlyAppend; early != nil {
		a.earlyAppend = nil
		a.handleAppend(early.SegmentRecord, early.body)
	}
}

func (s *stream) getNextPosition() uint64 {
	return max(s.tail.GetPosition()+1, s.record.GetFirstPosition())
}

// startSave assigns the next position to request and writes it to the owner's disk.
func (a *appender) startSave(request *Request) {
	s := a.stream
	position := s.getNextPosition()
	continues := s.tail.BroadcastID == request.BroadcastID && s.tail.Index+1+request.UnusedIndexCount == request.Index && s.tail.GetPosition()+1 == position
	record := metadata.SegmentRecord{
		Info: segment.Info{
			Number:         position,
			PreviousNumber: s.tail.GetPosition(),
			Discontinuity:  (!continues || request.Run.Discontinuity) && position > 1,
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
	record.Timeline = a.buildTimeline(record)
	record.DiscontinuityCount = countDiscontinuities(s.tail.Info, record.Info)
	a.pending = &unsavedEntry{SegmentRecord: record, body: request.Body}
	a.announceAssignment(record) // Precedes the write, from which a witness could later restore the segment.
	s.window.storeEntry(newEntry(s.node.now, record, false), request.Body)
}

// advanceSave continues with the pending segment once it is durable on this server.
func (a *appender) advanceSave() {
	s := a.stream
	now, pending := s.node.now, a.pending
	if pending == nil || !s.window.isDurable(pending.getKey()) {
		return
	}
	if s.role == roleBackup {
		a.commitPending()
		a.sendAppendAck()
		return
	}
	if pending.replicating {
		a.checkAppendLag()
	}
	if !s.isOpen() || now.Before(pending.retryAt) {
		return
	}
	if !pending.replicating {
		pending.replicating, pending.replicatingAt, pending.timeoutAt = true, now, now.Add(appendTimeout)
		a.checkAppendLag()
	}
	pending.retryAt, s.node.openPeer(s.record.Backup.ID).bodySentAt = now.Add(max(appendRetryInterval, pending.Duration)), now
	message := &logpb.Append{Segment: logpb.EncodeSegment(pending.SegmentRecord)}
	s.sendMessage(s.record.Backup.ID, &logpb.Message{Kind: &logpb.Message_Append{Append: message}}, pending.body)
}

func (a *appender) handleAppend(record metadata.SegmentRecord, body []byte) {
	s := a.stream
	now := s.node.now
	received := &unsavedEntry{SegmentRecord: record, body: body, replicating: true, replicatingAt: a.dateAppend()}
	switch {
	case record.Epoch > s.record.Epoch:
		a.earlyAppend = received
	case record.Epoch < s.record.Epoch || s.role != roleBackup:
	case record.GetPosition() <= s.tail.GetPosition():
		a.sendAppendAck()
	case s.isOpen() && a.pending == nil && record.GetPosition() == s.getNextPosition():
		a.pending, s.activity.lastUploadAt, s.activity.idleSince = received, received.replicatingAt, now
		s.activity.inheritedTimeoutAt = now.Add(timeouts.PathAllowance + broadcastTimeout) // The owner counts from its acknowledgement.
		stored := newEntry(now, record, true)
		stored.savedAt = received.replicatingAt
		s.window.storeEntry(stored, body)
	}
}

// dateAppend returns a lower bound of the first exposure of an append that arrives now. After a
// pause or a partition, a takeover may have exposed it at any time since the last confirmation.
func (a *appender) dateAppend() time.Time {
	s := a.stream
	if s.detector.confirmedAt.IsZero() || s.node.now.Sub(s.detector.confirmedAt) <= silenceTimeout {
		return s.node.now
	}
	return timing.GetLater(s.detector.confirmedAt, s.access.verifiedAt)
}

func (a *appender) sendAppendAck() {
	s := a.stream
	message := &logpb.AppendAck{Epoch: s.record.Epoch, Position: s.tail.GetPosition()}
	s.sendMessage(s.record.Owner.ID, &logpb.Message{Kind: &logpb.Message_AppendAck{AppendAck: message}}, nil)
}

func (a *appender) handleAppendAck(ack *logpb.AppendAck) {
	pending := a.pending
	if a.stream.role != roleOwner || pending == nil || pending.getKey() != (entryKey{ack.Epoch, ack.Position}) {
		return
	}
	a.commitPending()
	// The backup accepted the append while its epoch was open, which confirms it like a pong.
	a.stream.detector.proveByPartner(pending.replicatingAt)
}

// commitPending exposes the pending segment, which is durable on both holders.
func (a *appender) commitPending() {
	s := a.stream
	saved := a.pending
	if s.role == roleOwner {
		a.recordAppendLag()
	}
	a.pending, s.tail = nil, saved.SegmentRecord
	s.window.markSaved(s.node.now, saved.getKey())
	a.publishSegment(saved)
	if stored := s.window.byPosition[saved.GetPosition()]; stored != nil && s.role == roleOwner {
		a.storeReceipt(stored)
	}
}

func (a *appender) publishSegment(saved *unsavedEntry) {
	a.stream.node.effects.PublishSegment(a.stream.record.GetLocation(),
		&segment.Segment{Info: saved.Info, SavedAt: saved.replicatingAt, Body: saved.body})
}

package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timing"
)

// unsavedEntry is an entry that is not known to be durable on two servers.
type unsavedEntry struct {
	metadata.EntryHeader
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

// publishedRendition is what the Origin has last received of one rendition.
type publishedRendition struct {
	// openParts are those of the newest segment, until it is closed.
	openParts   []*segment.Part
	newestWhole *segment.Segment
}

// appender saves entries on both holders, one at a time.
type appender struct {
	stream *stream

	// pending is the only entry that is being saved. Each epoch resets it and the next four fields.
	pending     *unsavedEntry
	observers   observerCache
	appendLag   appendLag
	saveTimes   saveTimes
	renewalJump renewalJump

	// enteredAt is when this server last became a holder of an epoch.
	enteredAt time.Time
	// published is by the index of the rendition.
	published [segment.MaxRenditionCount]publishedRendition
	// earlyAppend overtook the activation of its epoch.
	earlyAppend *unsavedEntry
	// commit markerWriteCount is the number of commit markers that are being written.
	commitMarkerWriteCount int
	// failedCommitMarkerPosition is the position of the newest commit marker whose write has failed, or 0.
	failedCommitMarkerPosition uint64
	// nextLagFailoverAt is the earliest replacement of a partner that answers pings.
	nextLagFailoverAt time.Time
}

// leaveEpoch returns the entry that was in flight, or nil.
func (a *appender) leaveEpoch() (pending *unsavedEntry) {
	pending, a.pending, a.observers, a.appendLag, a.saveTimes = a.pending, nil, observerCache{}, appendLag{}, saveTimes{}
	a.renewalJump = renewalJump{}
	if a.stream.role == roleNone {
		clear(a.published[:])
	}
	return pending
}

// enterEpoch exposes pending, the result of leaveEpoch, if the swap has saved it. This server must be a holder.
func (a *appender) enterEpoch(pending *unsavedEntry) {
	a.enteredAt = a.stream.node.now
	if pending != nil && pending.getKey() == (entryKey{a.stream.record.Tail.Epoch, a.stream.record.Tail.GetPosition()}) {
		a.publishEntry(pending)
	}
	if early := a.earlyAppend; early != nil {
		a.earlyAppend = nil
		a.handleAppend(early.EntryHeader, early.body)
	}
}

// canStartEntry reports whether the owner may assign the next position.
func (a *appender) canStartEntry() bool {
	s := a.stream
	return s.role == roleOwner && s.isOpen() && a.pending == nil && s.getNextPosition() <= s.record.ReservedLimit &&
		s.detector.isTrusted() && !s.coordinator.isDomainMoveDue() && !a.mayBackupHaveTakenOver()
}

// mayBackupHaveTakenOver reports whether the backup may have saved later uploads during a pause of this server, or its own silence.
// The next epoch would keep an entry that is sent now, and a rollback of the metadata store can hide that its number is used.
func (a *appender) mayBackupHaveTakenOver() bool {
	s := a.stream
	n := s.node
	if timing.GetLater(s.detector.confirmedAt, a.enteredAt).Before(n.pauseEndedAt) || s.detector.partnerRestarted {
		return true
	}
	heardAt := timing.GetLater(n.openPeer(s.record.Backup.ID).pongAt, a.enteredAt)
	return n.now.Sub(heardAt) > silenceTimeout+partnerGrace && !n.lacksCPU()
}

// startEntry writes header, which has the next position, to the owner's disk.
func (a *appender) startEntry(header metadata.EntryHeader, body []byte) {
	a.pending = &unsavedEntry{EntryHeader: header, body: body}
	// This precedes the write, from which an unreported holder could later restore the segment.
	// A retried part or section could not restore its entry.
	if header.PartCount == 0 && header.Multiplex == nil {
		a.announceAssignment(header)
	}
	a.stream.window.storeEntry(newEntry(a.stream.node.now, header, false), body)
}

// advanceSave continues with the pending entry once it is durable on this server.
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
	pending.retryAt, s.node.openPeer(s.record.Backup.ID).bodySentAt = now.Add(max(appendRetryInterval, pending.GetBodyDuration())), now
	message := &logpb.Append{Segment: logpb.EncodeSegment(pending.EntryHeader)}
	s.sendMessage(s.record.Backup.ID, &logpb.Message{Kind: &logpb.Message_Append{Append: message}}, pending.body)
}

func (a *appender) handleAppend(header metadata.EntryHeader, body []byte) {
	s := a.stream
	now := s.node.now
	received := &unsavedEntry{EntryHeader: header, body: body, replicating: true, replicatingAt: a.estimateAppendTime()}
	switch {
	case header.Epoch > s.record.Epoch:
		a.earlyAppend = received
	case header.Epoch < s.record.Epoch || s.role != roleBackup:
	case header.GetPosition() <= s.tail.GetPosition():
		a.sendAppendAck()
	case s.isOpen() && a.pending == nil && header.GetPosition() == s.getNextPosition():
		a.pending = received
		if header.GetBodySize() > 0 {
			s.activity.observeAppend(received.replicatingAt)
		}
		stored := newEntry(now, header, true)
		stored.savedAt = received.replicatingAt
		s.window.storeEntry(stored, body)
	}
}

// estimateAppendTime returns a lower bound of the first exposure of an append that arrives now. After a
// pause or a partition, a takeover may have exposed it at any time since the last confirmation.
func (a *appender) estimateAppendTime() time.Time {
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

// commitPending exposes the pending entry, which is durable on both holders.
func (a *appender) commitPending() {
	s := a.stream
	saved := a.pending
	if s.role == roleOwner {
		a.recordAppendLag()
		a.saveTimes.observeSave(s.node.now, saved.EntryHeader)
	}
	a.pending, s.tail = nil, saved.EntryHeader
	s.window.markSaved(s.node.now, saved.getKey())
	a.publishEntry(saved)
	if stored := s.window.byPosition[saved.GetPosition()]; stored != nil && s.role == roleOwner {
		a.storeCommitMarker(stored)
	}
}

// publishEntry passes the content of saved to the Origin.
func (a *appender) publishEntry(saved *unsavedEntry) {
	for _, section := range saved.ListSections() {
		end := section.BodyOffset + section.GetBodySize()
		a.publishSection(section, saved.body[section.BodyOffset:end:end], saved.replicatingAt)
	}
}

// publishSection passes the parts of section to the Origin, and then its segment if that is closed and openParts has all of it.
func (a *appender) publishSection(section metadata.Section, body []byte, savedAt time.Time) {
	origin, location, published := a.stream.node.effects, a.stream.getLocation(), &a.published[section.RenditionIndex]
	whole := &segment.Segment{Info: section.Info, SavedAt: savedAt, Body: body}
	if len(published.openParts) > 0 && published.openParts[0].Segment.Number != section.Number {
		published.openParts = nil
	}
	if section.PartCount > 0 {
		for _, part := range section.SplitBody(body, savedAt) {
			origin.PublishPart(location, part)
			published.openParts = append(published.openParts, part)
		}
		if section.Open != nil {
			return
		}
		parts := published.openParts
		published.openParts = nil
		if len(parts) != section.PartCount {
			return
		}
		whole.Body = make([]byte, 0, section.Size)
		for _, part := range parts {
			whole.Body, whole.Parts = append(whole.Body, part.Body...), append(whole.Parts, part.PartInfo)
		}
	}
	published.newestWhole = whole
	origin.PublishSegment(location, whole)
}

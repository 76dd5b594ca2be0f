package ownership

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// candidate is a server that was asked to hold the next epoch.
type candidate struct {
	holder  metadata.Holder
	stateID uint64
	// askedTail and storedTail are the zero key if the request or the reply had no tail.
	askedTail  entryKey
	storedTail entryKey
	askedAt    time.Time
	// waitingSince is the time of the oldest unanswered request, or zero.
	waitingSince time.Time
	preparedAt   time.Time
	// preparedNanos is the send time of its newest answer, on its own clock.
	preparedNanos int64
	refused       bool
}

// owedPrepare is a Prepare that is answered once its tail is durable.
type owedPrepare struct {
	coordinator cluster.NodeID
	tail        entryKey
}

// selectCandidate returns the best server of ranking that is prepared and stores tail, or nil. It
// asks the servers one by one, and moves on to the next if one refuses or is slow.
func (s *stream) selectCandidate(ranking []cluster.NodeID, tail *unsavedSegment) *candidate {
	now := s.node.now
	for _, id := range ranking {
		c := s.transition.openCandidate(id)
		isPrepared := now.Sub(c.preparedAt) <= preparedLifetime
		if isPrepared && (tail == nil || c.storedTail == tail.getKey() || s.hasReportedTail(c, tail)) {
			return c
		}
		// Only a server that has just answered is sent a body, and only once.
		isFirstCopy := isPrepared && c.askedTail != tail.getKey()
		if isFirstCopy || (!isPrepared && now.Sub(c.askedAt) >= prepareRetryInterval) {
			if isFirstCopy || c.waitingSince.IsZero() {
				c.waitingSince = now
			}
			c.askedAt = now
			if isPrepared {
				c.askedTail = tail.getKey()
				s.sendPrepare(id, tail)
			} else {
				c.askedTail = entryKey{}
				s.sendPrepare(id, nil)
				s.warmConnection(id)
			}
		}
		hedgeDelay := prepareHedgeDelay
		if isPrepared || (s.role != roleNone && id == s.getPartner().ID) {
			hedgeDelay = prepareCopyDelay
		}
		if !c.refused && now.Sub(c.waitingSince) < hedgeDelay {
			return nil
		}
	}
	return nil
}

func (s *stream) sendPrepare(to cluster.NodeID, tail *unsavedSegment) {
	prepare := &logpb.Prepare{Epoch: s.record.Epoch}
	var body []byte
	if tail != nil {
		prepare.Tail, body = logpb.EncodeSegment(tail.SegmentRecord), tail.body
		prepare.TailAgeNanos = int64(s.node.now.Sub(tail.replicatingAt))
	}
	s.sendMessage(to, &logpb.Message{Kind: &logpb.Message_Prepare{Prepare: prepare}}, body)
}

// warmConnection sends one segment to the candidate of a failover, unless a recent body has opened
// the congestion window. The first save would otherwise spend seven round trips in slow start.
func (s *stream) warmConnection(to cluster.NodeID) {
	n, newest := s.node, s.window.byNumber[s.tail.Number]
	if newest == nil || to == n.self.ID || s.findReason() != ReasonFailover || n.now.Sub(n.openPeer(to).bodySentAt) <= idleStateLifetime {
		return
	}
	n.openPeer(to).bodySentAt = n.now
	message := &logpb.Message{Stream: s.name, Kind: &logpb.Message_Prepare{Prepare: &logpb.Prepare{Epoch: s.record.Epoch}}}
	n.effects.SendStored(to, message, s.getLogKey(newest.getKey()))
}

func (s *stream) handlePrepare(from cluster.NodeID, prepare *logpb.Prepare, body []byte) {
	now := s.node.now
	s.keepUntil = now.Add(idleStateLifetime)
	if from != s.node.self.ID && prepare.Epoch >= s.record.Epoch && s.node.canHold() {
		s.closingEpoch, s.awaitEpochUntil = max(s.closingEpoch, prepare.Epoch), now.Add(idleStateLifetime)
	}
	var tailKey entryKey
	if prepare.Tail != nil && s.node.canHold() {
		tail := newEntry(now, logpb.DecodeSegment(prepare.Tail), false)
		tail.savedAt = now.Add(-time.Duration(prepare.TailAgeNanos))
		tailKey, tail.holderEpoch = tail.getKey(), prepare.Epoch+1
		s.storeEntry(tail, body)
	}
	if owed := (owedPrepare{from, tailKey}); !slices.Contains(s.owedPrepares, owed) {
		s.owedPrepares = append(s.owedPrepares, owed)
	}
}

func (s *stream) answerPrepares() {
	s.owedPrepares = slices.DeleteFunc(s.owedPrepares, func(owed owedPrepare) bool {
		stored := s.window.entries[owed.tail]
		if stored != nil && stored.isWriting {
			return false
		}
		isTailLost := !stored.isIntact() && owed.tail.number > s.window.expiredThrough
		prepared := &logpb.Prepared{
			Refused:    !s.node.canHold() || isTailLost,
			BootId:     uint64(s.node.self.BootID),
			StateId:    s.stateID,
			TailEpoch:  owed.tail.epoch,
			TailNumber: owed.tail.number,
			SentNanos:  int64(s.node.now.Sub(s.node.startedAt)),
		}
		s.sendMessage(owed.coordinator, &logpb.Message{Kind: &logpb.Message_Prepared{Prepared: prepared}}, nil)
		return true
	})
}

func (s *stream) handlePrepared(from cluster.NodeID, prepared *logpb.Prepared) {
	if r := s.recovery; r != nil && r.tailReports[from] == nil && !r.unreadableTails[from] && (from == s.record.Owner.ID || from == s.record.Backup.ID) {
		r.silentSince = s.node.now // Its tail report will follow.
	}
	if s.transition == nil {
		return
	}
	c := s.transition.openCandidate(from)
	c.refused, c.waitingSince = prepared.Refused, time.Time{}
	if c.refused {
		c.preparedAt = time.Time{}
		return
	}
	tail := entryKey{prepared.TailEpoch, prepared.TailNumber}
	if tail != (entryKey{}) || prepared.StateId != c.stateID {
		c.storedTail = tail
	}
	c.holder.BootID, c.stateID, c.preparedAt = cluster.BootID(prepared.BootId), prepared.StateId, s.node.now
	c.preparedNanos = prepared.SentNanos
}

func encodeRecord(record metadata.StreamRecord) []byte {
	encoded, err := json.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("encode record of stream %q: %v", record.Stream, err))
	}
	return encoded
}

// announceEpoch sends a swapped record to the candidates and to the previous holders.
func (s *stream) announceEpoch(record metadata.StreamRecord, attempt *swapAttempt) {
	encoded := encodeRecord(record)
	informed := []cluster.NodeID{"", s.node.self.ID}
	sendActivate := func(id cluster.NodeID, activate *logpb.Activate) {
		if !slices.Contains(informed, id) {
			informed = append(informed, id)
			s.sendActivate(id, activate)
		}
	}
	for _, c := range attempt.prepared {
		sendActivate(c.holder.ID, &logpb.Activate{StateId: c.stateID, PreparedNanos: c.preparedNanos, Revision: record.Revision, RecordJson: encoded})
	}
	if !attempt.previous.Retired {
		sendActivate(attempt.previous.Owner.ID, &logpb.Activate{Revision: record.Revision})
		sendActivate(attempt.previous.Backup.ID, &logpb.Activate{Revision: record.Revision})
	}
}

func (s *stream) sendActivate(to cluster.NodeID, activate *logpb.Activate) {
	s.sendMessage(to, &logpb.Message{Kind: &logpb.Message_Activate{Activate: activate}}, nil)
}

func (s *stream) handleActivate(activate *logpb.Activate) {
	if activate.Revision <= s.record.Revision {
		return
	}
	var record metadata.StreamRecord
	err := json.Unmarshal(activate.RecordJson, &record)
	if isHeldEpoch := s.role != roleNone && record.Epoch == s.record.Epoch; err != nil || (activate.StateId != s.stateID && !isHeldEpoch) {
		s.requestRead()
		return
	}
	record.Revision = activate.Revision
	s.adoptRecord(record, s.node.startedAt.Add(time.Duration(activate.PreparedNanos)))
}

package ownership

import (
	"encoding/json"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// participant answers the coordinators and recoverers of any server, including this one.
type participant struct {
	stream *stream

	pendingPrepares []pendingPrepare
	// Until awaitEpochUntil the record is polled for the successor of closingEpoch, because a
	// coordinator may die right after its swap.
	closingEpoch    uint64
	awaitEpochUntil time.Time
}

func (p *participant) enterEpoch() {
	if p.stream.record.Epoch > p.closingEpoch {
		p.awaitEpochUntil = time.Time{}
	}
}

// pendingPrepare is a Prepare that is answered once its tail is durable.
type pendingPrepare struct {
	coordinator cluster.NodeID
	tail        entryKey
}

func (p *participant) handlePrepare(from cluster.NodeID, prepare *logpb.Prepare, body []byte) {
	s := p.stream
	now := s.node.now
	s.keepUntil = now.Add(idleStateLifetime)
	if from != s.node.self.ID && prepare.Epoch >= s.record.Epoch && s.node.canHold() {
		p.closingEpoch, p.awaitEpochUntil = max(p.closingEpoch, prepare.Epoch), now.Add(idleStateLifetime)
	}
	var tailKey entryKey
	if prepare.Tail != nil && s.node.canHold() {
		tail := newEntry(now, logpb.DecodeSegment(prepare.Tail), false)
		tail.savedAt = now.Add(-time.Duration(prepare.TailAgeNanos))
		tailKey, tail.holderEpoch = tail.getKey(), prepare.Epoch+1
		s.window.storeEntry(tail, body)
	}
	if pending := (pendingPrepare{from, tailKey}); !slices.Contains(p.pendingPrepares, pending) {
		p.pendingPrepares = append(p.pendingPrepares, pending)
	}
}

func (p *participant) answerPrepares() {
	s := p.stream
	p.pendingPrepares = slices.DeleteFunc(p.pendingPrepares, func(pending pendingPrepare) bool {
		stored := s.window.entries[pending.tail]
		if stored != nil && stored.isWriting {
			return false
		}
		isTailLost := !stored.isIntact() && pending.tail.position > s.window.expiredThrough
		prepared := &logpb.Prepared{
			Refused:      !s.node.canHold() || isTailLost,
			HasReadFault: s.node.hasReadFault(),
			BootId:       uint64(s.node.self.BootID),
			StateId:      s.stateID,
			TailEpoch:    pending.tail.epoch,
			TailPosition: pending.tail.position,
			SentNanos:    int64(s.node.now.Sub(s.node.startedAt)),
		}
		if s.role != roleNone {
			prepared.SharedStreamCounts = s.node.countSharedStreams()
		}
		s.sendMessage(pending.coordinator, &logpb.Message{Kind: &logpb.Message_Prepared{Prepared: prepared}}, nil)
		return true
	})
}

func (p *participant) handleActivate(activate *logpb.Activate) {
	s := p.stream
	if activate.Revision <= s.record.Revision {
		return
	}
	var record metadata.StreamRecord
	err := json.Unmarshal(activate.RecordJson, &record)
	if isHeldEpoch := s.role != roleNone && record.Epoch == s.record.Epoch; err != nil || (activate.StateId != s.stateID && !isHeldEpoch) {
		s.access.requestRead()
		return
	}
	record.Revision = activate.Revision
	s.adoptRecord(record, s.node.startedAt.Add(time.Duration(activate.PreparedNanos)))
}

func (p *participant) handleTailQuery(from cluster.NodeID, tailQuery *logpb.TailQuery) {
	s := p.stream
	isRestarted := cluster.BootID(tailQuery.HolderBootId) != s.node.self.BootID
	answer := &logpb.TailReport{Epoch: tailQuery.Epoch, Final: isRestarted || (tailQuery.Closed && s.record.Epoch > tailQuery.Epoch)}
	answer.QuerySentNanos = tailQuery.SentNanos
	answer.HasStopProof = slices.Contains(s.node.stoppedBootIDs, cluster.BootID(tailQuery.HolderBootId))
	message := &logpb.Message{Stream: s.name, Kind: &logpb.Message_TailReport{TailReport: answer}}
	if tailQuery.Epoch > s.record.Epoch || (tailQuery.Closed && tailQuery.Epoch == s.record.Epoch) {
		s.access.requestRead()
	}
	var newest *entry
	if answer.Final {
		answer.HasEntries, answer.StateId, newest = !isRestarted, s.stateID, s.window.findNewestEntry(tailQuery.Epoch)
		// A disk that was emptied may have received entries of any epoch since.
		for _, e := range s.window.entries {
			answer.HasEntries = answer.HasEntries || e.restored && e.holderEpoch <= tailQuery.Epoch
		}
		answer.IdleNanos = int64(s.activity.getReportedIdleTime(tailQuery.Epoch, newest))
		answer.MayLackTail = isRestarted && s.node.mayLackEntries && (newest == nil || newest.precedesDamage)
		answer.HasEntries = answer.HasEntries && !s.window.hasOmittedTail(tailQuery.Epoch, newest) &&
			(!answer.MayLackTail || !s.node.hasConfirmedDamage)
	}
	if newest != nil {
		answer.Newest = logpb.EncodeSegment(newest.EntryHeader)
		if !newest.isIntact() {
			answer.StateId = 0 // The coordinator must send the tail again.
		}
	}
	switch {
	case newest != nil && !newest.durable: // The next query finds the write completed.
	case newest == nil || newest.GetPosition() <= tailQuery.StoredPosition:
		s.sendMessage(from, message, nil)
	default:
		s.node.effects.SendStored(from, message, s.window.getLogKey(newest.getKey()))
	}
}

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
	hasReadFault  bool
	// sharedStreamCounts is nil unless the candidate is a holder. backupLoads is nil until it needs a new backup.
	sharedStreamCounts map[string]uint32
	backupLoads        map[cluster.NodeID]int
}

// selectCandidate returns the best server of ranking that is prepared and stores tail, or nil. It
// asks the servers one by one, and moves on to the next if one refuses or is slow.
func (co *coordinator) selectCandidate(ranking []cluster.NodeID, tail *unsavedEntry) *candidate {
	s := co.stream
	now := s.node.now
	for _, id := range co.demoteReadFaults(ranking) {
		c := co.transition.openCandidate(id)
		isPrepared := now.Sub(c.preparedAt) <= preparedLifetime
		if isPrepared && (tail == nil || c.storedTail == tail.getKey() || s.recoverer.hasReportedTail(c, tail)) {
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
				co.sendPrepare(id, tail)
			} else {
				c.askedTail = entryKey{}
				co.sendPrepare(id, nil)
				co.warmConnection(id)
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

func (co *coordinator) sendPrepare(to cluster.NodeID, tail *unsavedEntry) {
	s := co.stream
	prepare := &logpb.Prepare{Epoch: s.record.Epoch}
	var body []byte
	if tail != nil {
		prepare.Tail, body = logpb.EncodeSegment(tail.EntryHeader), tail.body
		prepare.TailAgeNanos = int64(s.node.now.Sub(tail.replicatingAt))
	}
	s.sendMessage(to, &logpb.Message{Kind: &logpb.Message_Prepare{Prepare: prepare}}, body)
}

// warmConnection sends one segment to the candidate of a failover, unless a recent body has opened
// the congestion window. The first save would otherwise spend seven round trips in slow start.
func (co *coordinator) warmConnection(to cluster.NodeID) {
	s := co.stream
	n, newest := s.node, s.window.byPosition[s.tail.GetPosition()]
	if newest == nil || to == n.self.ID || co.findReason() != ReasonFailover || n.now.Sub(n.openPeer(to).bodySentAt) <= idleStateLifetime {
		return
	}
	n.openPeer(to).bodySentAt = n.now
	message := &logpb.Message{Stream: s.name, Kind: &logpb.Message_Prepare{Prepare: &logpb.Prepare{Epoch: s.record.Epoch}}}
	n.effects.SendStored(to, message, s.window.getLogKey(newest.getKey()))
}

func (co *coordinator) handlePrepared(from cluster.NodeID, prepared *logpb.Prepared) {
	s := co.stream
	if r := s.recoverer.recovery; r != nil && r.tailReports[from] == nil && !r.unreadableTails[from] &&
		(from == s.record.Owner.ID || from == s.record.Backup.ID) {
		r.unresponsiveSince = s.node.now // Its tail report will follow.
	}
	if co.transition == nil {
		return
	}
	c := co.transition.openCandidate(from)
	c.refused, c.hasReadFault, c.waitingSince = prepared.Refused, prepared.HasReadFault, time.Time{}
	if c.refused {
		c.preparedAt = time.Time{}
		return
	}
	tail := entryKey{prepared.TailEpoch, prepared.TailPosition}
	if tail != (entryKey{}) || prepared.StateId != c.stateID {
		c.storedTail = tail
	}
	c.holder.BootID = cluster.BootID(prepared.BootId)
	c.stateID, c.sharedStreamCounts = prepared.StateId, prepared.SharedStreamCounts
	c.preparedAt = s.node.now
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
func (co *coordinator) announceEpoch(record metadata.StreamRecord, attempt *swapAttempt) {
	encoded := encodeRecord(record)
	informed := []cluster.NodeID{"", co.stream.node.self.ID}
	sendActivate := func(id cluster.NodeID, activate *logpb.Activate) {
		if !slices.Contains(informed, id) {
			informed = append(informed, id)
			co.sendActivate(id, activate)
		}
	}
	for _, c := range attempt.prepared {
		sendActivate(c.holder.ID, &logpb.Activate{
			StateId: c.stateID, PreparedNanos: c.preparedNanos, Revision: record.Revision, RecordJson: encoded,
		})
	}
	if !attempt.previous.Retired {
		sendActivate(attempt.previous.Owner.ID, &logpb.Activate{Revision: record.Revision})
		sendActivate(attempt.previous.Backup.ID, &logpb.Activate{Revision: record.Revision})
	}
}

// sendRecordToBackup follows a change of the record within its epoch.
func (co *coordinator) sendRecordToBackup() {
	record := co.stream.record
	co.sendActivate(record.Backup.ID, &logpb.Activate{Revision: record.Revision, RecordJson: encodeRecord(record)})
}

func (co *coordinator) sendActivate(to cluster.NodeID, activate *logpb.Activate) {
	co.stream.sendMessage(to, &logpb.Message{Kind: &logpb.Message_Activate{Activate: activate}}, nil)
}

package ownership

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timing"
)

// peer is a server that this server pings: a partner in some stream, a former partner during a repair, a source of repair, or a voter.
type peer struct {
	nextPingAt time.Time
	lastPingAt time.Time
	// answeredPingAt is the send time of the newest answered ping.
	answeredPingAt time.Time
	// pongAt is the arrival time of the newest pong, and bootID is its sender.
	pongAt    time.Time
	bootID    cluster.BootID
	roundTrip decayingMax
	// baseRoundTrip is the latest round trip, or the shortest during a repair from this peer, which may congest the path.
	baseRoundTrip time.Duration
	// unloadedRoundTrip is the latest round trip, or the shortest while this server fetches from any source.
	unloadedRoundTrip time.Duration
	fetchSentAt       time.Time // The last repair fetch.
	fetchedAt         time.Time // The last answer to a repair fetch.
	repairRates       repairRates
	bodySentAt        time.Time // The last segment that this server sent on the connection for saves.
	disconnected      bool
	// pendingFetchBytes has the estimated size of the answers that each repair connection owes. A fetch uses the
	// connection with the least, so all pass TCP's slow start together, and a slow one gets fewer fetches.
	pendingFetchBytes [RepairConnectionCount]int64
}

func (n *Node) openPeer(id cluster.NodeID) *peer {
	if n.peers[id] == nil {
		n.peers[id] = &peer{}
	}
	return n.peers[id]
}

// isSuspected reports whether server id has recently left pings unanswered.
func (n *Node) isSuspected(id cluster.NodeID) bool {
	p := n.peers[id]
	return p != nil && (p.disconnected || (!p.answeredPingAt.IsZero() && p.lastPingAt.Sub(p.answeredPingAt) >= silenceTimeout))
}

// isSuspectedCandidate is isSuspected, unless roster shows a new process of server id. Nobody pings that one, so no pong would
// end the suspicion.
func (n *Node) isSuspectedCandidate(roster *cluster.Roster, id cluster.NodeID) bool {
	if !n.isSuspected(id) {
		return false
	}
	member, _ := roster.GetMember(id)
	return !member.Live || n.peers[id].bootID == 0 || n.peers[id].bootID == member.BootID
}

// getSilenceTimeout returns the timeout for server id, damped by recent round trips and by recent stalls of this process.
func (n *Node) getSilenceTimeout(id cluster.NodeID) time.Duration {
	return silenceTimeout + min(n.openPeer(id).roundTrip.getValue(n.now)+n.stall.getValue(n.now), maxDamping)
}

// sendPings sends one ping for all streams that this server shares with a partner.
func (n *Node) sendPings() {
	pings := make(map[cluster.NodeID]*logpb.Ping)
	openPing := func(id cluster.NodeID) *logpb.Ping {
		if pings[id] == nil && !n.now.Before(n.openPeer(id).nextPingAt) {
			pings[id] = &logpb.Ping{BootId: uint64(n.self.BootID), SentNanos: int64(n.now.Sub(n.startedAt))}
		}
		return pings[id]
	}
	addStream := func(id cluster.NodeID, s *stream) {
		if ping := openPing(id); ping != nil {
			ping.Streams = append(ping.Streams, &logpb.StreamEpoch{Stream: s.name, Epoch: s.record.Epoch})
		}
	}
	for _, s := range n.streams {
		if s.role == roleNone {
			continue
		}
		if !n.now.Before(s.partnerPeer.nextPingAt) {
			addStream(s.getPartner().ID, s)
		}
		if former := s.repair.loss.formerPartner.ID; former != "" && former != s.getPartner().ID {
			addStream(former, s)
		}
		if !s.detector.needsVotes() {
			continue
		}
		for _, voter := range s.record.Voters {
			if ping := openPing(voter.ID); ping != nil {
				ping.VoteRequests = append(ping.VoteRequests, &logpb.StreamEpoch{Stream: s.name, Epoch: s.record.Epoch})
			}
		}
	}
	for id, p := range n.peers {
		if p.repairRates.neededBps > 0 { // Measures baseRoundTrip.
			openPing(id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(pings)) {
		p := n.peers[id]
		if n.now.Sub(p.lastPingAt) > silenceTimeout {
			p.answeredPingAt = time.Time{}
		}
		p.lastPingAt, p.nextPingAt = n.now, n.computeNextPingTime()
		n.sendMessage(id, &logpb.Message{Kind: &logpb.Message_Ping{Ping: pings[id]}}, nil)
	}
	maps.DeleteFunc(n.peers, func(_ cluster.NodeID, p *peer) bool {
		isInRepair := p.repairRates.neededBps > 0 || p.repairRates.requested.getBps(n.now) > 0 // A former holder pings nobody.
		return !isInRepair && slices.Max(p.pendingFetchBytes[:]) == 0 &&
			n.now.Sub(timing.GetLater(p.lastPingAt, timing.GetLater(p.fetchedAt, p.bodySentAt))) > idleStateLifetime
	})
}

// computeNextPingTime joins the next round of the other peers. The proofs of all streams then arise within one round trip, and
// share one message to each replica's server (journal/cost-of-replicas.md).
func (n *Node) computeNextPingTime() time.Time {
	// Half a tick keeps timer jitter from postponing the ping by a whole tick.
	nextPingAt := n.now.Add(pingInterval - TickInterval/2)
	for _, p := range n.peers {
		if p.nextPingAt.After(n.now) {
			nextPingAt = timing.GetEarlier(nextPingAt, p.nextPingAt)
		}
	}
	return nextPingAt
}

func (n *Node) handlePing(from cluster.NodeID, ping *logpb.Ping) {
	pong := &logpb.Pong{PingBootId: ping.BootId, PingSentNanos: ping.SentNanos, BootId: uint64(n.self.BootID)}
	for _, asked := range ping.Streams {
		s := n.openStream(asked.Stream)
		status := &logpb.StreamStatus{Stream: asked.Stream, Epoch: asked.Epoch}
		switch {
		case asked.Epoch > s.record.Epoch:
			s.access.scheduleUrgentRead() // The activation is late or lost.
		case asked.Epoch < s.record.Epoch:
			status.State = logpb.EpochState_EPOCH_STATE_SUPERSEDED
		case s.isOpen():
			status.State = logpb.EpochState_EPOCH_STATE_OPEN
			status.SavedPosition, status.ExpiredThrough, status.Verified = s.appender.confirmTail(), s.window.expiredThrough, s.detector.isVerified()
			status.NeedsSuccessor = s.role == roleOwner && s.coordinator.transition != nil && !n.hasLease()
			status.Revision = s.record.Revision
			s.repair.describeRepair(status)
		case s.role != roleNone:
			status.State, status.ExpiredThrough = logpb.EpochState_EPOCH_STATE_SEALED, s.window.expiredThrough
		}
		status.HasFailedCopy = n.findHeldStream(asked.Stream, asked.Epoch) == nil && s.window.hasFailedCopy()
		pong.Streams = append(pong.Streams, status)
	}
	for _, request := range ping.VoteRequests {
		pong.Votes = append(pong.Votes, n.voteForPair(request))
	}
	n.sendMessage(from, &logpb.Message{Kind: &logpb.Message_Pong{Pong: pong}}, nil)
}

func (n *Node) handlePong(from cluster.NodeID, pong *logpb.Pong) {
	if cluster.BootID(pong.PingBootId) != n.self.BootID {
		return
	}
	sentAt := n.startedAt.Add(time.Duration(pong.PingSentNanos))
	sender, p := metadata.Holder{ID: from, BootID: cluster.BootID(pong.BootId)}, n.openPeer(from)
	p.answeredPingAt, p.disconnected = timing.GetLater(p.answeredPingAt, sentAt), false
	p.pongAt, n.saturation.answeredPingAt = n.now, timing.GetLater(n.saturation.answeredPingAt, sentAt)
	p.bootID = sender.BootID
	roundTrip := n.now.Sub(sentAt)
	p.roundTrip.observeDelay(n.now, roundTrip)
	if p.repairRates.neededBps == 0 || p.baseRoundTrip == 0 || roundTrip < p.baseRoundTrip {
		p.baseRoundTrip = roundTrip
	}
	n.incoming.observeRoundTrip(p, roundTrip)
	for _, vote := range pong.Votes {
		if s := n.findHeldStream(vote.Stream, vote.Epoch); s != nil {
			s.detector.handlePairVote(sender, vote, sentAt)
		}
	}
	for _, status := range pong.Streams {
		s := n.findHeldStream(status.Stream, status.Epoch)
		if s == nil {
			continue
		}
		switch partner := s.getPartner(); {
		case sender.ID != partner.ID:
			s.repair.handleFormerStatus(sender, status, sentAt)
		case sender != partner:
			s.detector.partnerRestarted = true
		default:
			s.detector.handleStatus(status, sentAt)
			s.repair.trackPartner()
		}
		s.advanceUnlessSteady()
	}
}

// findHeldStream returns nil unless this server is a holder of epoch.
func (n *Node) findHeldStream(name string, epoch uint64) *stream {
	if s := n.streamsByName[name]; s != nil && s.role != roleNone && s.record.Epoch == epoch {
		return s
	}
	return nil
}

// HandleDisconnect reports that messages to and from server id may be lost. A closed heartbeat
// connection shortens the timeout of id, because a crashed process closes its connections.
func (n *Node) HandleDisconnect(now time.Time, id cluster.NodeID, isHeartbeat bool) {
	n.beginEvent(now)
	p := n.peers[id]
	if p == nil || (isHeartbeat && p.disconnected) {
		return
	}
	if isHeartbeat {
		p.disconnected, p.nextPingAt = true, now
	}
	for _, s := range n.streams {
		switch {
		case s.role == roleNone || s.getPartner().ID != id:
		case isHeartbeat:
			s.detector.unresponsiveSince = timing.GetEarlier(s.detector.unresponsiveSince, now.Add(reconnectGrace-silenceTimeout))
		case s.appender.pending != nil:
			s.appender.pending.retryAt = timing.GetEarlier(s.appender.pending.retryAt, now.Add(reconnectGrace))
		}
	}
}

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

// The record names the voters of its epoch. A voter votes for the pair, which then continues without a
// lease, or for a forced failover. The two quorums add up to more than the voters, so they intersect. A vote for a
// forced failover is final, and waits until the voter's votes for the pair have expired.

// ballot is how this process has voted on one stream.
type ballot struct {
	pairVoteAt time.Time
	// closedEpoch is the highest epoch for which a forced failover was requested. It is kept until the process ends.
	closedEpoch uint64
}

// pairVotes is what a holder knows about the voters of its epoch.
type pairVotes struct {
	// sentAt has, by the index in the record's Voters, the send time of the newest ping that got the vote.
	sentAt [maxVoters]time.Time
	// quorumAt is the newest time since which a quorum has voted.
	quorumAt time.Time
	// isRefused is true if a voter will never again vote for the pair.
	isRefused bool
}

// countPairQuorum returns the least number of voters that includes one of each quorum for a forced failover. A record
// of an earlier release has no voters and a ForcedFailoverQuorum of 0, so its pair depends on its leases.
func countPairQuorum(record metadata.StreamRecord) int {
	return len(record.Voters) - record.ForcedFailoverQuorum + 1
}

// getVotedAt returns the last time from which votes exclude a forced failover for forcedFailoverDelay.
func (d *failureDetector) getVotedAt() time.Time {
	if countPairQuorum(d.stream.record) <= 0 {
		return d.stream.node.now
	}
	return d.votes.quorumAt
}

// needsVotes also holds for a while after the lease has returned, so that the votes cover its return
// even if the record is unreadable.
func (d *failureDetector) needsVotes() bool {
	n := d.stream.node
	return n.now.Sub(n.isolation.contactAt) >= voterPollDelay || n.now.Sub(n.isolation.isolatedAt) < forcedFailoverDelay || !d.isVerified()
}

// voteForPair answers the request of a holder.
func (n *Node) voteForPair(request *logpb.StreamEpoch) *logpb.PairVote {
	cast := n.ballots[request.Stream]
	isGranted := request.Epoch > cast.closedEpoch
	if isGranted {
		cast.pairVoteAt = n.now
		n.ballots[request.Stream] = cast
	}
	return &logpb.PairVote{Stream: request.Stream, Epoch: request.Epoch, Granted: isGranted}
}

// handlePairVote ignores a restarted voter, which has forgotten its votes for forced failovers. A pair with a single voter
// needs no vote, so that it outlasts that voter. It therefore seals the epoch if any process of that voter refuses.
func (d *failureDetector) handlePairVote(voter metadata.Holder, vote *logpb.PairVote, sentAt time.Time) {
	index, quorum := slices.Index(d.stream.record.Voters, voter), countPairQuorum(d.stream.record)
	if quorum <= 0 && !vote.Granted && slices.Contains(listHolderIDs(d.stream.record.Voters), voter.ID) && d.stream.isOpen() {
		d.stream.sealEpoch(ReasonFailover)
	}
	if index < 0 || quorum <= 0 {
		return
	}
	if !vote.Granted {
		d.votes.isRefused = true
		return
	}
	d.votes.sentAt[index] = timing.GetLater(d.votes.sentAt[index], sentAt)
	newestFirst := d.votes.sentAt
	slices.SortFunc(newestFirst[:], func(a, b time.Time) int { return b.Compare(a) })
	d.votes.quorumAt = newestFirst[quorum-1]
}

// requestForcedFailoverVotes asks the voters shortly before the forced failover is due, because a request ends their votes for the pair.
func (rc *recoverer) requestForcedFailoverVotes() {
	s := rc.stream
	r, now := rc.recovery, s.node.now
	if now.Before(r.nextVoteRequestAt) || now.Sub(r.unresponsiveSince) < forcedFailoverDelay-tailQueryInterval ||
		!rc.needsForcedFailoverVotes() || rc.hasRunningHolder() {
		return
	}
	r.nextVoteRequestAt = now.Add(pingInterval)
	for _, voter := range slices.Concat(s.record.Voters, s.record.PreviousVoters) {
		if r.forcedFailoverVotes[voter] != s.record.Revision {
			request := &logpb.ForcedFailoverVoteRequest{Epoch: s.record.Epoch, Revision: s.record.Revision}
			s.sendMessage(voter.ID, &logpb.Message{Kind: &logpb.Message_ForcedFailoverVoteRequest{ForcedFailoverVoteRequest: request}}, nil)
		}
	}
}

// needsForcedFailoverVotes reports whether votes can close the epoch. A request in any other case could only stop a running pair.
func (rc *recoverer) needsForcedFailoverVotes() bool {
	record := rc.stream.record
	canReachQuorum := len(record.Voters) >= record.ForcedFailoverQuorum && len(record.PreviousVoters) >= record.PreviousForcedFailoverQuorum
	return rc.mayHoldersBeDuplicates() || (canReachQuorum && len(rc.recovery.tailReports) < 2)
}

// voteForForcedFailover ends the votes for the pair of epoch, and reports whether the last one has expired. It assumes that an
// earlier process of this server has voted for the pair until this one started.
func (n *Node) voteForForcedFailover(stream string, epoch uint64) bool {
	cast := n.ballots[stream]
	cast.closedEpoch = max(cast.closedEpoch, epoch)
	n.ballots[stream] = cast
	return n.now.Sub(timing.GetLater(cast.pairVoteAt, n.startedAt)) >= forcedFailoverDelay
}

func (n *Node) handleForcedFailoverVoteRequest(from cluster.NodeID, stream string, request *logpb.ForcedFailoverVoteRequest) {
	if n.voteForForcedFailover(stream, request.Epoch) {
		vote := &logpb.ForcedFailoverVote{Revision: request.Revision, BootId: uint64(n.self.BootID)}
		n.sendMessage(from, &logpb.Message{Stream: stream, Kind: &logpb.Message_ForcedFailoverVote{ForcedFailoverVote: vote}}, nil)
	}
}

func (rc *recoverer) handleForcedFailoverVote(from cluster.NodeID, vote *logpb.ForcedFailoverVote) {
	if rc.recovery != nil && vote.Revision == rc.stream.record.Revision {
		rc.recovery.forcedFailoverVotes[metadata.Holder{ID: from, BootID: cluster.BootID(vote.BootId)}] = vote.Revision
	}
}

func (n *Node) expireBallots() {
	maps.DeleteFunc(n.ballots, func(_ string, cast ballot) bool {
		return cast.closedEpoch == 0 && n.now.Sub(cast.pairVoteAt) > forcedFailoverDelay
	})
}

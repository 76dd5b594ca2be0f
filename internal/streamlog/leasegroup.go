package streamlog

import (
	"context"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesspb"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// leaseAnswers collects the answers of the lease groups of the streams that a server holds without etcd.
type leaseAnswers struct {
	mu       sync.Mutex // Guards byStream.
	byStream map[string]groupAnswers
}

// groupAnswers has the newest answer of each member of one stream's lease group.
type groupAnswers struct {
	ownership.LeaseAuthority
	// byMember has the send time of the answered request, and the member's policy.
	byMember map[metadata.Holder]access.Lease
}

// setAuthorities discards the answers for other streams, and those of former members.
func (a *leaseAnswers) setAuthorities(authorities []ownership.LeaseAuthority) {
	a.mu.Lock()
	defer a.mu.Unlock()
	previous := a.byStream
	a.byStream = make(map[string]groupAnswers, len(authorities))
	for _, authority := range authorities {
		stream, byMember := authority.Record.Stream, make(map[metadata.Holder]access.Lease)
		for _, member := range authority.Record.GetLeaseGroup().Members {
			byMember[member] = previous[stream].byMember[member]
		}
		a.byStream[stream] = groupAnswers{authority, byMember}
	}
}

// addAnswer returns the newest lease of stream for which a majority has answered. It ignores a process that is no member,
// because a duplicate of a member may have missed a change that the member has confirmed.
func (a *leaseAnswers) addAnswer(stream string, sender metadata.Holder, answer access.Lease) access.Lease {
	a.mu.Lock()
	defer a.mu.Unlock()
	group := a.byStream[stream]
	if known, isMember := group.byMember[sender]; !isMember || !answer.IssuedAt.After(known.IssuedAt) {
		return access.Lease{}
	}
	group.byMember[sender] = answer
	policy := access.Policy{
		TakedownEpoch: group.Record.TakedownEpoch, TakenDownThrough: group.Record.TakenDownThrough, Access: group.Record.Access,
	}
	var newestFirst []time.Time
	for _, known := range group.byMember {
		newestFirst = append(newestFirst, known.IssuedAt)
		policy = access.CombinePolicies(policy, known.Policy) // A member's silence withdraws no restriction.
	}
	slices.SortFunc(newestFirst, func(a, b time.Time) int { return b.Compare(a) })
	majorityAt := newestFirst[group.Record.GetLeaseGroup().CountMajority()-1]
	return access.Lease{IssuedAt: timing.GetEarlier(majorityAt, group.ListedUntil), Policy: policy}
}

// pollLeaseGroups renews the leases of the held streams while the lease from etcd is overdue, until ctx ends.
// It uses the connections of the heartbeats and votes, with one request for all streams that share a member.
func (s *Service) pollLeaseGroups(ctx context.Context) {
	for timing.WaitForTick(ctx, timeouts.ProofInterval) {
		var authorities []ownership.LeaseAuthority
		sentAt := time.Now() // It precedes the list, so that no lease outlasts a change of the voters.
		if s.options.Leases.IsRenewalOverdue() {
			s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { authorities = node.ListLeaseAuthorities() })
		}
		s.leaseAnswers.setAuthorities(authorities)
		streamsByMember := make(map[cluster.NodeID][]string)
		for _, authority := range authorities {
			for _, member := range authority.Record.GetLeaseGroup().Members {
				streamsByMember[member.ID] = append(streamsByMember[member.ID], authority.Record.Stream)
			}
		}
		for id, streams := range streamsByMember {
			request := &logpb.LeaseRequest{BootId: uint64(s.options.Self.BootID), SentNanos: int64(sentAt.Sub(s.startedAt)), Streams: streams}
			if id == s.options.Self.ID {
				s.handleLeaseAnswer(id, s.buildLeaseAnswer(request))
			} else {
				s.sendMessage(id, &logpb.Message{Kind: &logpb.Message_LeaseRequest{LeaseRequest: request}}, nil)
			}
		}
	}
}

func (s *Service) buildLeaseAnswer(request *logpb.LeaseRequest) *logpb.LeaseAnswer {
	answer := &logpb.LeaseAnswer{Request: request, BootId: uint64(s.options.Self.BootID), Policies: make(map[string]*accesspb.Policy)}
	for _, stream := range request.Streams {
		if policy := access.EncodePolicy(s.options.Leases.GetOwnPolicy(stream)); policy != nil {
			answer.Policies[stream] = policy
		}
	}
	return answer
}

func (s *Service) answerLeaseRequest(from cluster.NodeID, request *logpb.LeaseRequest) {
	s.sendMessage(from, &logpb.Message{Kind: &logpb.Message_LeaseAnswer{LeaseAnswer: s.buildLeaseAnswer(request)}}, nil)
}

func (s *Service) handleLeaseAnswer(from cluster.NodeID, answer *logpb.LeaseAnswer) {
	if cluster.BootID(answer.Request.GetBootId()) != s.options.Self.BootID {
		return
	}
	sender, sentAt := metadata.Holder{ID: from, BootID: cluster.BootID(answer.BootId)},
		s.startedAt.Add(time.Duration(answer.Request.SentNanos))
	for _, stream := range answer.Request.Streams {
		received := access.Lease{IssuedAt: sentAt, Policy: access.DecodePolicy(answer.Policies[stream])}
		s.options.Leases.AddLease(stream, s.leaseAnswers.addAnswer(stream, sender, received))
	}
}

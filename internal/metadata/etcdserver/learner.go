package etcdserver

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// listVoters returns this member and those with a vote, ascending by ID.
func (m *Member) listVoters() []*membership.Member {
	return slices.DeleteFunc(m.Server.Cluster().Members(), func(member *membership.Member) bool {
		return member.IsLearner && member.ID != m.Server.MemberID()
	})
}

// promoteSelf returns once this member has a vote, or stops. The leader refuses a learner that has not caught up.
func (m *Member) promoteSelf() {
	select {
	case <-m.Server.ReadyNotify():
	case <-m.Server.StoppingNotify():
		return
	}
	for slices.ContainsFunc(m.listVoters(), func(member *membership.Member) bool { return member.IsLearner }) {
		ctx, cancel := context.WithTimeout(context.Background(), comparisonTimeout)
		_, _ = m.Server.PromoteMember(ctx, uint64(m.Server.MemberID())) // The next iteration reads the result.
		cancel()
		select {
		case <-m.Server.StoppingNotify():
			return
		case <-time.After(pollInterval):
		}
	}
}

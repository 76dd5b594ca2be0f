package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// With fewer than minVotingRegions regions, each server is a voter, up to maxServerVoters.
	minVotingRegions = 3
	maxServerVoters  = 9
	serversPerVoter  = 2
)

// isolation detects that this server reaches neither the metadata store nor a majority of voters.
// The rest of the cluster may then close its epochs by a jump, which seals nothing.
type isolation struct {
	contactAt  time.Time
	isolatedAt time.Time // The last time at which the server was isolated.

	roster *cluster.Roster // The roster from which voters was computed.
	// voters holds, for each voter, the servers that can answer for it.
	voters [][]cluster.NodeID
}

func (n *Node) checkIsolation() {
	state := &n.isolation
	if n.now.Sub(state.contactAt) <= isolationTimeout/2 {
		return
	}
	// The check precedes the update, because a contact after a pause does not cover the pause.
	if n.now.Sub(state.contactAt) > isolationTimeout {
		state.isolatedAt = n.now
	}
	state.contactAt = timing.GetLater(state.contactAt, timing.GetLater(n.membership.GetLastContact(), n.getMajorityContact()))
}

// getMajorityContact returns the last time at which a majority of voters was reachable.
func (n *Node) getMajorityContact() time.Time {
	var contacts []time.Time
	for _, voter := range n.isolation.voters {
		var contactAt time.Time
		for _, id := range voter {
			if p := n.peers[id]; p != nil {
				contactAt = timing.GetLater(contactAt, p.answeredPingAt)
			}
		}
		contacts = append(contacts, contactAt)
	}
	if len(contacts) == 0 {
		return time.Time{}
	}
	slices.SortFunc(contacts, func(a, b time.Time) int { return b.Compare(a) })
	return contacts[len(contacts)/2]
}

// listVotersToPoll returns the voters while the metadata store is unreachable, and otherwise nil.
func (n *Node) listVotersToPoll() [][]cluster.NodeID {
	state := &n.isolation
	if n.now.Sub(n.membership.GetLastContact()) < voterPollDelay {
		state.roster, state.voters = nil, nil
	} else if roster := n.membership.GetRoster(); roster != state.roster {
		state.roster, state.voters = roster, listVoters(roster, n.self.ID)
	}
	return state.voters
}

// listVoters returns one voter for each region with servers, or for each server in a cluster with
// too few regions for a majority to survive the loss of one.
func listVoters(roster *cluster.Roster, self cluster.NodeID) [][]cluster.NodeID {
	selectServers := func(region string, count int) []cluster.NodeID {
		members := cluster.RankMembers(string(self), roster.ListMembers(cluster.RoleServer, region))
		members = slices.DeleteFunc(members, func(member cluster.Member) bool { return member.Draining && !member.Live })
		var ids []cluster.NodeID
		for _, member := range members[:min(count, len(members))] {
			ids = append(ids, member.ID)
		}
		return ids
	}
	var voters [][]cluster.NodeID
	for _, region := range roster.ListRegions() {
		if servers := selectServers(region, serversPerVoter); len(servers) > 0 {
			voters = append(voters, servers)
		}
	}
	if len(voters) < minVotingRegions {
		return slices.Collect(slices.Chunk(selectServers(cluster.AllRegions, maxServerVoters), 1))
	}
	return voters
}

// isVerified reports whether this server has read the record since it was last isolated.
func (s *stream) isVerified() bool { return s.access.verifiedAt.After(s.node.isolation.isolatedAt) }

// isTrusted reports whether a jump cannot have closed the epoch. A jump requires the silence of
// both holders, so one verified holder is enough.
func (s *stream) isTrusted() bool {
	return s.isVerified() || s.node.now.Sub(s.partnerVerifiedAt) <= confirmationLifetime
}

package ownership_test

import (
	"math/bits"
	"testing"
)

// The partition model visits every order of votes, lease changes and the steps of a forced failover. Any message may
// be lost or late, so it covers every partition of the voters and of the metadata store. Its only use of
// time is that a vote or a lease expires at the holder no later than at its grantor. One voter or one holder
// may get a duplicate, whose answers look like those of a restarted server.

type partitionRule int

const (
	noPartitionRule partitionRule = iota
	ruleIntersectQuorums
	ruleFinalForcedFailoverVote
	ruleAwaitPairVotes
	ruleIgnoreRestartedVoter
	ruleCompareLease
	ruleVerifyAfterExpiry
	ruleDiscountRestartedVoter
	ruleDistrustRestartedHolder
)

// partitionState has one bit for each voter in each of its sets.
type partitionState struct {
	pairVotes, refusing, forcedFailoverVotes, restarted uint8
	// newProcessVotes has the forced failover votes of processes that the record does not name.
	newProcessVotes, duplicated uint8
	hasDuplicateHolder          bool
	// isVerified is true if the holder has excluded a forced failover since its lease last began.
	hasLease, isVerified bool
	isSwapSent, isClosed bool
}

type partitionModel struct {
	removed                          partitionRule
	voterCount, forcedFailoverQuorum int
}

func (p partitionModel) hasPairQuorum(m partitionState) bool {
	quorum := p.voterCount - p.forcedFailoverQuorum + 1
	if p.removed == ruleIntersectQuorums {
		quorum--
	}
	return bits.OnesCount8(m.pairVotes) >= quorum
}

func (p partitionModel) hasForcedFailoverQuorum(m partitionState) bool {
	voteCount := bits.OnesCount8(m.forcedFailoverVotes)
	if m.newProcessVotes != 0 && !m.hasDuplicateHolder && p.removed != ruleDiscountRestartedVoter {
		voteCount--
	}
	return voteCount >= p.forcedFailoverQuorum || (m.hasDuplicateHolder && p.removed == ruleDistrustRestartedHolder)
}

func (p partitionModel) listSuccessors(m partitionState) (successors []partitionState) {
	takeStep := func(isEnabled bool, apply func(m *partitionState)) {
		if next := m; isEnabled {
			apply(&next)
			successors = append(successors, next)
		}
	}
	for index := range p.voterCount {
		voter := uint8(1) << index
		mayGrant := (m.refusing&voter == 0 || p.removed == ruleFinalForcedFailoverVote) && (m.restarted&voter == 0 || p.removed == ruleIgnoreRestartedVoter)
		takeStep(mayGrant, func(m *partitionState) { m.pairVotes |= voter })
		takeStep(true, func(m *partitionState) { m.pairVotes &^= voter })
		takeStep(true, func(m *partitionState) { m.refusing |= voter })
		takeStep(m.refusing&voter != 0 && (m.pairVotes&voter == 0 || p.removed == ruleAwaitPairVotes), func(m *partitionState) {
			m.forcedFailoverVotes, m.newProcessVotes = m.forcedFailoverVotes|voter, m.newProcessVotes|(m.restarted&voter)
		})
		takeStep(m.duplicated == 0 && !m.hasDuplicateHolder, func(m *partitionState) {
			m.duplicated, m.forcedFailoverVotes, m.newProcessVotes = voter, m.forcedFailoverVotes|voter, m.newProcessVotes|voter
		})
		takeStep(true, func(m *partitionState) { m.restarted, m.refusing = m.restarted|voter, m.refusing&^voter })
	}
	takeStep(true, func(m *partitionState) {
		m.hasLease, m.isVerified = !m.hasLease, p.removed == ruleVerifyAfterExpiry
	})
	takeStep(m.hasLease && (!m.isClosed || p.hasPairQuorum(m)), func(m *partitionState) { m.isVerified = true })
	takeStep(m.duplicated == 0, func(m *partitionState) { m.hasDuplicateHolder = true })
	takeStep(p.hasForcedFailoverQuorum(m), func(m *partitionState) { m.isSwapSent = true })
	takeStep(m.isSwapSent && (!m.hasLease || p.removed == ruleCompareLease), func(m *partitionState) { m.isClosed = true })
	return successors
}

// searchStates reports whether a state with a forced failover is reachable, and one in which the pair is also trusted.
func (p partitionModel) searchStates() (hasForcedFailover, hasTwoOwners bool) {
	initial := partitionState{hasLease: true, isVerified: true}
	visited := map[partitionState]bool{initial: true}
	for queue := []partitionState{initial}; len(queue) > 0; queue = queue[1:] {
		m := queue[0]
		if hasForcedFailover = hasForcedFailover || m.isClosed; m.isClosed && ((m.hasLease && m.isVerified) || p.hasPairQuorum(m)) {
			return true, true
		}
		for _, next := range p.listSuccessors(m) {
			if !visited[next] {
				visited[next], queue = true, append(queue, next)
			}
		}
	}
	return hasForcedFailover, false
}

func TestPartitionModelHasOneOwner(t *testing.T) {
	for voterCount := range 5 {
		for forcedFailoverQuorum := range 4 {
			hasForcedFailover, hasTwoOwners := partitionModel{noPartitionRule, voterCount, forcedFailoverQuorum}.searchStates()
			if hasTwoOwners || hasForcedFailover != (forcedFailoverQuorum <= voterCount) {
				t.Errorf("%d of %d voters: forced failover = %v, two owners = %v", forcedFailoverQuorum, voterCount, hasForcedFailover, hasTwoOwners)
			}
		}
	}
}

func TestPartitionModelDetectsRemovedSafetyRules(t *testing.T) {
	for name, rule := range map[string]partitionRule{
		"intersect the two quorums": ruleIntersectQuorums, "never vote for the pair after a forced failover": ruleFinalForcedFailoverVote,
		"vote for a forced failover only after the pair's votes expire": ruleAwaitPairVotes, "no vote of a restarted voter for the pair": ruleIgnoreRestartedVoter,
		"forced failover only while both leases are expired": ruleCompareLease, "verify the epoch after an expired lease": ruleVerifyAfterExpiry,
		"discount the vote of one restarted voter": ruleDiscountRestartedVoter, "no forced failover for one restarted holder alone": ruleDistrustRestartedHolder,
	} {
		if _, hasTwoOwners := (partitionModel{rule, 3, 2}).searchStates(); !hasTwoOwners {
			t.Errorf("no state has two owners without the rule %q, expected one", name)
		}
	}
}

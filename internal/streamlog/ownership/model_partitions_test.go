package ownership_test

import (
	"math/bits"
	"testing"
)

// The partition model visits every order of votes, lease changes and the steps of a jump. Any message may
// be lost or late, so it covers every partition of the voters and of the metadata store. Its only use of
// time is that a vote or a lease expires at the holder no later than at its grantor. One voter or one holder
// may get a duplicate, whose answers look like those of a restarted server.

type partitionRule int

const (
	noPartitionRule partitionRule = iota
	ruleIntersectQuorums
	ruleFinalJumpVote
	ruleAwaitPairVotes
	ruleIgnoreRestartedVoter
	ruleCompareLease
	ruleVerifyAfterExpiry
	ruleDiscountRestartedVoter
	ruleDistrustRestartedHolder
)

// partitionState has one bit for each voter in each of its sets.
type partitionState struct {
	pairVotes, refusing, jumpVotes, restarted uint8
	// newProcessVotes has the jump votes of processes that the record does not name.
	newProcessVotes, duplicated uint8
	hasDuplicateHolder          bool
	// isVerified is true if the holder has excluded a jump since its lease last began.
	hasLease, isVerified bool
	isSwapSent, isClosed bool
}

type partitionModel struct {
	removed                partitionRule
	voterCount, jumpQuorum int
}

func (p partitionModel) hasPairQuorum(m partitionState) bool {
	quorum := p.voterCount - p.jumpQuorum + 1
	if p.removed == ruleIntersectQuorums {
		quorum--
	}
	return bits.OnesCount8(m.pairVotes) >= quorum
}

func (p partitionModel) hasJumpQuorum(m partitionState) bool {
	voteCount := bits.OnesCount8(m.jumpVotes)
	if m.newProcessVotes != 0 && !m.hasDuplicateHolder && p.removed != ruleDiscountRestartedVoter {
		voteCount--
	}
	return voteCount >= p.jumpQuorum || (m.hasDuplicateHolder && p.removed == ruleDistrustRestartedHolder)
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
		mayGrant := (m.refusing&voter == 0 || p.removed == ruleFinalJumpVote) && (m.restarted&voter == 0 || p.removed == ruleIgnoreRestartedVoter)
		takeStep(mayGrant, func(m *partitionState) { m.pairVotes |= voter })
		takeStep(true, func(m *partitionState) { m.pairVotes &^= voter })
		takeStep(true, func(m *partitionState) { m.refusing |= voter })
		takeStep(m.refusing&voter != 0 && (m.pairVotes&voter == 0 || p.removed == ruleAwaitPairVotes), func(m *partitionState) {
			m.jumpVotes, m.newProcessVotes = m.jumpVotes|voter, m.newProcessVotes|(m.restarted&voter)
		})
		takeStep(m.duplicated == 0 && !m.hasDuplicateHolder, func(m *partitionState) {
			m.duplicated, m.jumpVotes, m.newProcessVotes = voter, m.jumpVotes|voter, m.newProcessVotes|voter
		})
		takeStep(true, func(m *partitionState) { m.restarted, m.refusing = m.restarted|voter, m.refusing&^voter })
	}
	takeStep(true, func(m *partitionState) {
		m.hasLease, m.isVerified = !m.hasLease, p.removed == ruleVerifyAfterExpiry
	})
	takeStep(m.hasLease && (!m.isClosed || p.hasPairQuorum(m)), func(m *partitionState) { m.isVerified = true })
	takeStep(m.duplicated == 0, func(m *partitionState) { m.hasDuplicateHolder = true })
	takeStep(p.hasJumpQuorum(m), func(m *partitionState) { m.isSwapSent = true })
	takeStep(m.isSwapSent && (!m.hasLease || p.removed == ruleCompareLease), func(m *partitionState) { m.isClosed = true })
	return successors
}

// searchStates reports whether a state with a jump is reachable, and one in which the pair is also trusted.
func (p partitionModel) searchStates() (hasJump, hasTwoOwners bool) {
	initial := partitionState{hasLease: true, isVerified: true}
	visited := map[partitionState]bool{initial: true}
	for queue := []partitionState{initial}; len(queue) > 0; queue = queue[1:] {
		m := queue[0]
		if hasJump = hasJump || m.isClosed; m.isClosed && ((m.hasLease && m.isVerified) || p.hasPairQuorum(m)) {
			return true, true
		}
		for _, next := range p.listSuccessors(m) {
			if !visited[next] {
				visited[next], queue = true, append(queue, next)
			}
		}
	}
	return hasJump, false
}

func TestPartitionModelHasOneOwner(t *testing.T) {
	for voterCount := range 5 {
		for jumpQuorum := range 4 {
			hasJump, hasTwoOwners := partitionModel{noPartitionRule, voterCount, jumpQuorum}.searchStates()
			if hasTwoOwners || hasJump != (jumpQuorum <= voterCount) {
				t.Errorf("%d of %d voters: jump = %v, two owners = %v", jumpQuorum, voterCount, hasJump, hasTwoOwners)
			}
		}
	}
}

func TestPartitionModelDetectsRemovedSafetyRules(t *testing.T) {
	for name, rule := range map[string]partitionRule{
		"intersect the two quorums": ruleIntersectQuorums, "never vote for the pair after a jump": ruleFinalJumpVote,
		"vote for a jump only after the pair's votes expire": ruleAwaitPairVotes, "no vote of a restarted voter for the pair": ruleIgnoreRestartedVoter,
		"jump only while both leases are expired": ruleCompareLease, "verify the epoch after an expired lease": ruleVerifyAfterExpiry,
		"discount the vote of one restarted voter": ruleDiscountRestartedVoter, "never jump for one restarted holder alone": ruleDistrustRestartedHolder,
	} {
		if _, hasTwoOwners := (partitionModel{rule, 3, 2}).searchStates(); !hasTwoOwners {
			t.Errorf("no state has two owners without the rule %q, expected one", name)
		}
	}
}

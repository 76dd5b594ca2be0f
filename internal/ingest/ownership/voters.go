package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

const (
	// maxVoters is even, so that a jump outlasts the loss of both holders' regions, or of one of two.
	maxVoters = 6
	// minJumpQuorum is the size of a pair. Fewer servers could not continue the stream anyway.
	minJumpQuorum = 2
)

// voterCache holds the results of selectVoters for one roster, which all streams of a pair share.
type voterCache struct {
	roster    *cluster.Roster
	byHolders map[[2]cluster.NodeID][]metadata.Holder
}

func (c *voterCache) getVoters(roster *cluster.Roster, ownerID, backupID cluster.NodeID) []metadata.Holder {
	if roster != c.roster {
		*c = voterCache{roster, make(map[[2]cluster.NodeID][]metadata.Holder)}
	}
	holders := [2]cluster.NodeID{ownerID, backupID}
	if _, found := c.byHolders[holders]; !found {
		c.byHolders[holders] = selectVoters(roster, ownerID, backupID)
	}
	return c.byHolders[holders]
}

func countJumpQuorum(voterCount int) int { return max((voterCount+1)/2, minJumpQuorum) }

// selectVoters returns running servers other than the holders, spread over the regions nearest to
// ownerID. At least half are outside the holders' regions, if a pair could continue there.
func selectVoters(roster *cluster.Roster, ownerID, backupID cluster.NodeID) []metadata.Holder {
	owner, _ := roster.GetMember(ownerID)
	backup, _ := roster.GetMember(backupID)
	var outside, inside [][]cluster.Member
	for _, region := range append([]string{owner.Region}, roster.ListNearestRegions(owner.Region)...) {
		isHolderRegion := region == owner.Region || region == backup.Region
		if !isHolderRegion && len(outside) == maxVoters {
			continue
		}
		servers := slices.DeleteFunc(rankBystanders(roster, region, owner, backup), func(member cluster.Member) bool { return member.Draining })
		switch {
		case len(servers) == 0:
		case isHolderRegion:
			inside = append(inside, servers)
		default:
			outside = append(outside, servers)
		}
	}
	var voters []metadata.Holder
	insideLimit := maxVoters
	if outsideCount := len(slices.Concat(outside...)); outsideCount >= minJumpQuorum {
		insideLimit = min(outsideCount, maxVoters/2)
	}
	for depth := range maxVoters {
		for index, servers := range slices.Concat(outside, inside) {
			isInside := index >= len(outside)
			if depth < len(servers) && len(voters) < maxVoters && (!isInside || insideLimit > 0) {
				voters = append(voters, metadata.Holder{ID: servers[depth].ID, BootID: servers[depth].BootID})
				if isInside {
					insideLimit--
				}
			}
		}
	}
	return voters
}

// areVotersDue reports whether the owner should now start an epoch with other voters. A server's loss
// affects the voters of many streams, so it waits for the next rebalanceAt while both quorums have a spare voter.
func (s *stream) areVotersDue() bool {
	n, record, roster := s.node, s.record, s.node.membership.GetRoster()
	runningCount := 0
	for _, voter := range record.Voters {
		if member, _ := roster.GetMember(voter.ID); isRunning(roster, voter) && !member.Draining {
			runningCount++
		}
	}
	isOutdated := record.JumpQuorum == 0 || s.votes.isRefused || runningCount < len(record.Voters) ||
		(runningCount < maxVoters && runningCount < len(n.voters.getVoters(roster, record.Owner.ID, record.Backup.ID)))
	if !isOutdated {
		s.votersDueAt = time.Time{}
		return false
	}
	if !s.votes.isRefused && runningCount > max(countPairQuorum(record), record.JumpQuorum) {
		return s.isRebalanceTime()
	}
	if s.votersDueAt.IsZero() { // The delay lets one epoch cover servers that start or stop together.
		s.votersDueAt = n.now.Add(voterRenewalDelay + time.Duration(n.random.Int64N(int64(voterRenewalDelay))))
	}
	return !n.now.Before(s.votersDueAt)
}

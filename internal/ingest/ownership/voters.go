package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/ingestpb"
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

// replaceVoters changes the voters within the epoch. A seal would stop the stream if the metadata store
// failed before the swap. A holder may count either set until it learns of the new one, so a jump needs a
// quorum of both until then. The owner's lease outlasts the trust that the previous set has given.
func (s *stream) replaceVoters() {
	if s.role != roleOwner || !s.isOpen() || s.transition != nil || !s.canSwap() || !s.node.hasLease() {
		return
	}
	next := s.record
	if next.PreviousJumpQuorum > 0 {
		if s.partnerRevision >= next.Revision {
			next.PreviousVoters, next.PreviousJumpQuorum = nil, 0
			s.updateRecord(next)
		}
		return
	}
	voters := s.node.voters.getVoters(s.node.membership.GetRoster(), next.Owner.ID, next.Backup.ID)
	if next.JumpQuorum > 0 && slices.Equal(voters, next.Voters) {
		s.votersDueAt = time.Time{}
	} else if s.areVotersDue() {
		next.PreviousVoters, next.PreviousJumpQuorum = next.Voters, next.JumpQuorum
		next.Voters, next.JumpQuorum = voters, countJumpQuorum(len(voters))
		s.votersDueAt = time.Time{}
		s.updateRecord(next)
	}
}

// handlePartnerRevision sends a change of the voters to the backup, which may be unable to read it.
func (s *stream) handlePartnerRevision(revision int64) {
	s.partnerRevision = max(s.partnerRevision, revision)
	switch {
	case s.role == roleOwner && s.record.PreviousJumpQuorum > 0 && s.partnerRevision < s.record.Revision:
		s.sendActivate(s.record.Backup.ID, &ingestpb.Activate{Revision: s.record.Revision, RecordJson: encodeRecord(s.record)})
	case revision > s.record.Revision && s.access.swap == nil && !s.access.reading:
		s.requestRead()
	}
}

// areVotersDue reports whether outdated voters should be replaced now. A server's loss affects the
// voters of many streams, so that waits for the next rebalanceAt while both quorums have a spare voter.
func (s *stream) areVotersDue() bool {
	n, roster := s.node, s.node.membership.GetRoster()
	runningCount := 0
	for _, voter := range s.record.Voters {
		if member, _ := roster.GetMember(voter.ID); isRunning(roster, voter) && !member.Draining {
			runningCount++
		}
	}
	if runningCount > max(countPairQuorum(s.record), s.record.JumpQuorum) {
		return s.isRebalanceTime()
	}
	if s.votersDueAt.IsZero() { // The delay lets one change cover servers that start or stop together.
		s.votersDueAt = n.now.Add(voterRenewalDelay + time.Duration(n.random.Int64N(int64(voterRenewalDelay))))
	}
	return !n.now.Before(s.votersDueAt)
}

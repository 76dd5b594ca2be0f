package ownership_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

func (s *server) getProcess() metadata.Holder {
	return metadata.Holder{ID: s.member.ID, BootID: s.member.BootID}
}

func (sim *simulation) hasLease(holder metadata.Holder) bool {
	s := sim.findServer(holder.ID)
	return s.member.Live && s.getProcess() == holder
}

// recordForcedFailover must precede the swap of next.
func (sim *simulation) recordForcedFailover(next metadata.StreamRecord) {
	isClosedByForcedFailover := func(r metadata.EpochRange) bool {
		return r.Unresolved && r.Epoch == sim.record.Epoch && (len(r.UnreportedHolders) == 2 || len(sim.duplicatedServers) > 0)
	}
	isBackup := func(s *server) bool { return s.getProcess() == sim.record.Backup }
	if slices.ContainsFunc(next.Ranges, isClosedByForcedFailover) && slices.ContainsFunc(slices.Concat(sim.servers, sim.duplicatedServers), isBackup) {
		sim.forcedOwners[sim.record.Epoch] = sim.record.Owner
	}
}

// checkSingleOwner checks that an owner assigns no number after a forced failover.
func (sim *simulation) checkSingleOwner(s *server, entry segmentlog.Entry) {
	if sim.forcedOwners[entry.Epoch] == s.getProcess() && s.node.GetRecord(streamName).Epoch == entry.Epoch && entry.Number > s.lastAssignedNumber {
		sim.reportViolation("two owners: %s assigns number %d in epoch %d, which a forced failover has closed", s.member.ID, entry.Number, entry.Epoch)
	}
	s.lastAssignedNumber = max(s.lastAssignedNumber, entry.Number)
}

// cutLinks drops the messages between each server of left and each of right.
func (sim *simulation) cutLinks(left, right []*server, until time.Time) {
	if sim.linksCutUntil == nil {
		sim.linksCutUntil = make(map[[2]*server]time.Time)
	}
	for _, a := range left {
		for _, b := range right {
			sim.linksCutUntil[[2]*server{a, b}], sim.linksCutUntil[[2]*server{b, a}] = until, until
		}
	}
}

// startPinnedBroadcaster starts a broadcaster that reaches only the servers of its side.
func (sim *simulation) startPinnedBroadcaster(side []*server) {
	sim.startBroadcaster(len(sim.broadcasters), false)
	sim.broadcasters[len(sim.broadcasters)-1].side = side
}

func (sim *simulation) listOtherServers(excluded ...*server) []*server {
	return slices.DeleteFunc(slices.Clone(sim.servers), func(s *server) bool { return slices.Contains(excluded, s) })
}

// runPartitionSchedule separates both holders and any other servers from the rest, which has the metadata
// store and a competing broadcaster. Servers then change sides, reach both sides, restart or miss roster changes.
func runPartitionSchedule(seed uint64) *simulation {
	const partitionTime = 70 * time.Second
	shape := rand.New(rand.NewPCG(seed, 1))
	serverCount := 4 + shape.IntN(9)
	sim := newSimulation(seed, min(1+shape.IntN(5), serverCount), serverCount)
	sim.hasLostData = true // Keeps every disk intact.
	sim.startBroadcaster(0, false)
	sim.startReader()
	sim.runFor(10 * time.Second)
	until := sim.now.Add(partitionTime)
	holders := []*server{sim.findServer(sim.record.Owner.ID), sim.findServer(sim.record.Backup.ID)}
	others := sim.listOtherServers(holders...)
	shape.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	rest, movable := others[:2], others[2:]
	sim.broadcasters[0].side = holders[:1]
	sim.startPinnedBroadcaster(rest)
	sim.cutLinks(holders, rest, until)
	for _, holder := range holders {
		holder.metadataCutUntil = until
	}

	moveServer := func(s *server) {
		side := sim.random.IntN(3)
		sim.logEvent("%s moves to side %d", s.member.ID, side)
		sim.cutLinks([]*server{s}, sim.servers, time.Time{})
		s.metadataCutUntil = time.Time{}
		switch side {
		case 0:
			sim.cutLinks([]*server{s}, rest, until)
			s.metadataCutUntil = until
		case 1:
			sim.cutLinks([]*server{s}, holders, until)
		}
	}
	for _, s := range movable {
		moveServer(s)
		for range shape.IntN(3) {
			sim.scheduleEvent(sim.drawDuration(partitionTime), func() { moveServer(s) })
		}
		if seed%3 == 0 {
			sim.scheduleEvent(sim.drawDuration(partitionTime), func() { s.crashProcess(0) })
		}
	}
	if seed%4 == 0 { // The holders get their leases back, but the rest does not learn of that.
		sim.scheduleEvent(leaseTTL+time.Second+sim.drawDuration(2*time.Second), func() {
			for _, s := range rest {
				s.rosterFrozenUntil = until
			}
			for _, holder := range holders {
				holder.metadataCutUntil = time.Time{}
			}
		})
	}
	for _, s := range rest {
		sim.scheduleEvent(sim.drawDuration(leaseTTL), func() { s.node.InspectStream(sim.now, streamName) })
	}
	sim.runFor(partitionTime)
	for _, b := range sim.broadcasters {
		b.side = nil
	}
	sim.checkRecovery()
	return sim
}

func TestPartitionSchedules(t *testing.T) {
	if forcedFailoverCount := runSchedules(t, runPartitionSchedule)[ownership.ReasonForcedFailover]; !t.Failed() && uint64(forcedFailoverCount) < *scheduleCount/4 {
		t.Errorf("%d forced failovers in %d schedules, expected at least a quarter", forcedFailoverCount, *scheduleCount)
	}
}

// runLayouts runs scenario with one steady broadcast in each layout that has at least minServerCount servers.
func runLayouts(t *testing.T, minServerCount int, scenario func(sim *simulation, owner, backup *server)) {
	for regionCount := 1; regionCount <= 5; regionCount++ {
		for serverCount := max(regionCount, minServerCount); serverCount <= 11; serverCount++ {
			sim := newSimulation(uint64(serverCount), regionCount, serverCount)
			sim.hasLostData = true // Keeps every disk intact.
			sim.startBroadcaster(0, false)
			sim.runFor(10 * time.Second)
			scenario(sim, sim.findServer(sim.record.Owner.ID), sim.findServer(sim.record.Backup.ID))
			sim.checkRecovery()
			if sim.hasReportedViolation() {
				t.Fatalf("%d servers in %d regions:\n%s", serverCount, regionCount, strings.Join(sim.trace, "\n"))
			}
		}
	}
}

// expectSaves checks that a segment is acknowledged in each 5 s of duration.
func (sim *simulation) expectSaves(duration time.Duration) {
	for range duration / (5 * time.Second) {
		if sim.runFor(5 * time.Second); sim.now.Sub(sim.acknowledgedAt) > 5*time.Second {
			sim.reportViolation("no acknowledgement for %v", sim.now.Sub(sim.acknowledgedAt))
		}
	}
}

func TestBroadcastOutlastsTheMetadataStoreAfterAllOtherServersHaveDied(t *testing.T) {
	runLayouts(t, 2, func(sim *simulation, owner, backup *server) {
		for _, s := range sim.listOtherServers(owner, backup) {
			s.crashProcess(time.Hour)
		}
		sim.broadcasters[0].side = []*server{owner}
		sim.runFor(leaseTTL + 4*time.Second)
		sim.metadataDownUntil = sim.now.Add(time.Hour)
		sim.expectSaves(30 * time.Second)
	})
}

func TestBroadcastOutlastsTheMetadataStoreAndOneVoter(t *testing.T) {
	runLayouts(t, 3, func(sim *simulation, owner, _ *server) {
		sim.findServer(sim.record.Voters[0].ID).crashProcess(time.Hour)
		sim.broadcasters[0].side, sim.metadataDownUntil = []*server{owner}, sim.now.Add(time.Hour)
		sim.expectSaves(30 * time.Second)
	})
}

// expectNewBroadcast checks that the stream is live again within 30 s, with a broadcaster that reaches side.
func (sim *simulation) expectNewBroadcast(side []*server) {
	reservedLimit := sim.record.ReservedLimit
	sim.broadcasters[0].side = side
	side[0].node.InspectStream(sim.now, streamName)
	if !sim.runUntil(30*time.Second, func() bool { return sim.newestNumber > reservedLimit }) {
		sim.reportViolation("record = %+v, expected a segment above the reserved limit %d", sim.record, reservedLimit)
	}
	sim.broadcasters[0].side = nil
}

func TestStreamOutlastsTheRegionsOfBothHolders(t *testing.T) {
	runLayouts(t, 4, func(sim *simulation, owner, backup *server) {
		isOutside := func(s *server) bool {
			return s.member.Region != owner.member.Region && s.member.Region != backup.member.Region
		}
		survivors := slices.DeleteFunc(slices.Clone(sim.servers), func(s *server) bool { return !isOutside(s) })
		if len(survivors) < 2 {
			survivors = sim.listOtherServers(owner, backup)
		}
		for _, s := range sim.listOtherServers(survivors...) {
			s.crashProcess(40 * time.Second)
		}
		sim.expectNewBroadcast(survivors)
		sim.runFor(40 * time.Second)
	})
}

func TestRemovalOfBothHoldersReplacesTheVotes(t *testing.T) {
	sim := newSimulation(1, 1, 4)
	replacements := sim.servers[2:]
	sim.hasLostData, sim.isLossUnlimited = true, true
	for _, s := range replacements {
		s.crashProcess(30 * time.Second)
	}
	sim.startPinnedBroadcaster(sim.servers[:2])
	sim.runFor(25 * time.Second)
	for _, s := range sim.servers[:2] {
		s.crashProcess(time.Hour)
	}
	sim.broadcasters[0].side = replacements
	if sim.runFor(time.Minute); sim.reasonCounts[ownership.ReasonForcedFailover] > 0 || len(sim.record.Voters) >= sim.record.ForcedFailoverQuorum {
		t.Fatalf("record = %+v, expected fewer voters than a quorum and no forced failover", sim.record)
	}
	sim.roster = cluster.NewRoster([]cluster.Member{replacements[0].member, replacements[1].member})
	if sim.expectNewBroadcast(replacements); sim.violation != nil {
		t.Fatal(strings.Join(sim.trace, "\n"))
	}
}

func TestBackupLeavesTheOwnersHostWhenAnotherHostReturns(t *testing.T) {
	sim := newSimulation(1, 1, 4)
	sim.hasLostData = true // Keeps every disk intact.
	first, second := sim.servers[:2], sim.servers[2:]
	for index, s := range sim.servers {
		s.member.PeerAddress, s.member.Live = []string{"a:1", "a:2", "b:1", "b:2"}[index], false
	}
	sim.startPinnedBroadcaster(first)
	sim.runFor(5 * time.Second)
	for _, s := range second {
		s.node.StartDrain()
		s.draining = true
	}
	sim.runFor(5 * time.Second)
	isOnFirstHost := func(id cluster.NodeID) bool { return slices.Contains(first, sim.findServer(id)) }
	if !isOnFirstHost(sim.record.Owner.ID) || !isOnFirstHost(sim.record.Backup.ID) {
		t.Fatalf("record after the drain = %+v, expected both holders on the first host", sim.record)
	}
	for _, s := range second {
		s.crashProcess(0)
	}
	sim.runFor(time.Second)
	firstIndex := len(sim.exposures)
	sim.expectSaves(10 * time.Second)
	sim.checkRecovery()
	for _, exposed := range sim.exposures[firstIndex:] {
		if writers := sim.writers[content{exposed.number, exposed.body}]; !slices.ContainsFunc(writers, func(id cluster.NodeID) bool { return !isOnFirstHost(id) }) {
			sim.reportViolation("number %d is only on %v, expected two hosts", exposed.number, writers)
		}
	}
	if sim.violation != nil {
		t.Fatal(strings.Join(sim.trace, "\n"))
	}
}

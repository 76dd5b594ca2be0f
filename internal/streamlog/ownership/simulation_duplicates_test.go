package ownership_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// newDomainSimulation distributes the servers round-robin over domainCount failure domains, and those over the regions.
func newDomainSimulation(seed uint64, regionCount, domainCount, serverCount int) *simulation {
	sim := newSimulation(seed, 1, 0)
	sim.hasLostData = true // Keeps every disk intact.
	for index := range serverCount {
		s := newServer(sim, index, index%domainCount%regionCount)
		s.member.FailureDomain = fmt.Sprint("d", index%domainCount)
		sim.servers = append(sim.servers, s)
	}
	for _, s := range sim.servers {
		s.startProcess()
	}
	return sim
}

func (sim *simulation) isRegistered(id cluster.NodeID) bool {
	_, found := sim.roster.GetMember(id)
	return found
}

// listDomainServers returns the servers of the failure domains of members.
func (sim *simulation) listDomainServers(members ...*server) []*server {
	return slices.DeleteFunc(slices.Clone(sim.servers), func(s *server) bool {
		return !slices.ContainsFunc(members, func(other *server) bool { return other.member.FailureDomain == s.member.FailureDomain })
	})
}

// startDuplicate starts a second machine with the ID of original. The servers of partitioned keep reaching original, and
// all others reach the duplicate. Those of partitioned include original.
func (sim *simulation) startDuplicate(original *server, partitioned []*server, copiedDisk disk) {
	index := slices.Index(sim.servers, original)
	duplicate := newServer(sim, index, 0)
	duplicate.member, duplicate.disk, duplicate.isNewMachine = original.member, copiedDisk, true
	sim.logEvent("a duplicate of %s starts with %d entries", original.member.ID, len(copiedDisk))
	for _, s := range partitioned {
		if s.routes == nil {
			s.routes = make(map[cluster.NodeID]*server)
		}
		s.routes[original.member.ID] = original
	}
	sim.cutLinks(partitioned, []*server{duplicate}, original.metadataCutUntil)
	sim.servers[index], sim.duplicatedServers = duplicate, append(sim.duplicatedServers, original)
	duplicate.startProcess()
}

// runDuplicateSchedule separates both holders and any other servers from the rest, which has the metadata store and a
// competing broadcaster. The separated servers of one failure domain then get duplicates in the rest, and other servers restart.
func runDuplicateSchedule(seed uint64) *simulation {
	const partitionTime = 70 * time.Second
	shape := rand.New(rand.NewPCG(seed, 1))
	domainCount := 3 + shape.IntN(5)
	sim := newDomainSimulation(seed, 1+shape.IntN(3), domainCount, domainCount*(1+shape.IntN(2)))
	sim.startBroadcaster(0, false)
	sim.startReader()
	sim.runFor(10 * time.Second)
	holders, until := sim.listHolders(), sim.now.Add(partitionTime)
	others := sim.listOtherServers(sim.listDomainServers(holders...)...)
	shape.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	rest := others[:1+shape.IntN(len(others))]
	partitioned := sim.listOtherServers(rest...)
	sim.cutLinks(partitioned, rest, until)
	for _, s := range partitioned {
		s.metadataCutUntil = until
	}
	sim.broadcasters[0].side = holders[:1]
	sim.startPinnedBroadcaster(rest)
	for _, s := range rest {
		if shape.IntN(4) == 0 {
			sim.scheduleEvent(sim.drawDuration(partitionTime/2), func() { s.crashProcess(0) })
		}
	}

	sim.runFor(sim.drawDuration(2 * leaseTTL))
	originals := slices.DeleteFunc(sim.listDomainServers(partitioned[shape.IntN(len(partitioned))]), func(s *server) bool { return slices.Contains(rest, s) })
	for _, original := range originals {
		copiedDisk := disk{}
		if shape.IntN(2) == 0 {
			copiedDisk = maps.Clone(original.disk)
		}
		sim.startDuplicate(original, partitioned, copiedDisk)
	}
	sim.broadcasters[1].side = sim.listOtherServers(partitioned...)
	sim.runFor(until.Sub(sim.now) - time.Millisecond)
	for _, original := range originals {
		original.node = nil // A process exits once it finds its successor in the metadata store.
	}
	for _, s := range partitioned {
		s.routes = nil
	}
	for _, b := range sim.broadcasters {
		b.side = nil
	}
	sim.checkRecovery()
	return sim
}

func TestDuplicateSchedules(t *testing.T) {
	if forcedFailoverCount := runSchedules(t, runDuplicateSchedule)[ownership.ReasonForcedFailover]; !t.Failed() && uint64(forcedFailoverCount) < *scheduleCount/4 {
		t.Errorf("%d forced failovers in %d schedules, expected at least a quarter", forcedFailoverCount, *scheduleCount)
	}
}

// The voters are the original processes and still vote for the pair.
func TestDuplicatesOfBothHoldersGiveNoSecondOwner(t *testing.T) {
	sim := newDomainSimulation(1, 1, 7, 7)
	sim.startBroadcaster(0, false)
	sim.runFor(10 * time.Second)
	holders, until := sim.listHolders(), sim.now.Add(time.Hour)
	rest := sim.listOtherServers(holders...)[:1]
	partitioned := sim.listOtherServers(rest...)
	sim.cutLinks(partitioned, rest, until)
	for _, s := range partitioned {
		s.metadataCutUntil = until
	}
	sim.broadcasters[0].side = holders[:1]
	sim.startPinnedBroadcaster(rest)
	for _, original := range holders {
		sim.requireNoViolation(t)
		sim.startDuplicate(original, partitioned, maps.Clone(original.disk))
		sim.broadcasters[1].side = sim.listOtherServers(partitioned...)
		sim.runFor(time.Minute)
	}
	sim.requireNoViolation(t)
}

// The only voter is on the side of the pair, so the duplicates have no vote.
func TestDuplicatesOfBothHoldersWaitForTheOnlyVoter(t *testing.T) {
	sim := newDomainSimulation(1, 1, 3, 3)
	sim.startBroadcaster(0, false)
	sim.runFor(10 * time.Second)
	holders, partitioned := sim.listHolders(), slices.Clone(sim.servers)
	voter := sim.listOtherServers(holders...)[0]
	for _, s := range partitioned {
		s.metadataCutUntil = sim.now.Add(time.Hour)
	}
	sim.broadcasters[0].side = holders[:1]
	sim.startDuplicate(holders[0], partitioned, maps.Clone(holders[0].disk))
	sim.startPinnedBroadcaster(sim.listOtherServers(partitioned...))
	sim.runFor(time.Minute)
	sim.requireNoViolation(t)
	sim.startDuplicate(holders[1], partitioned, maps.Clone(holders[1].disk))
	epoch := sim.record.Epoch
	sim.expectSaves(time.Minute)
	sim.requireNoViolation(t)
	problem := sim.listHolders()[0].node.ExplainBlockedRecovery(streamName)
	if sim.record.Epoch != epoch || problem == nil || !strings.Contains(problem.Detail, string(voter.member.ID)) || !strings.Contains(problem.Detail, "bitlark remove") {
		t.Errorf("problem = %v with record %+v, expected no new epoch, and the advice to start or remove the voter", problem, sim.record)
	}
}

// The simulated voter has one route for each ID, so the test makes the duplicates' request itself.
func TestPairWithoutALeaseStopsBeforeItsOnlyVoterVotesForAForcedFailover(t *testing.T) {
	for name, disconnected := range map[string][]int{"both holders": nil, "only the owner": {1}, "only the backup": {0}} {
		t.Run("voter reaches "+name, func(t *testing.T) {
			sim := newDomainSimulation(1, 1, 3, 3)
			sim.startBroadcaster(0, false)
			sim.runFor(10 * time.Second)
			holders, until := sim.listHolders(), sim.now.Add(time.Hour)
			voter := sim.listOtherServers(holders...)[0]
			for _, s := range sim.servers {
				s.metadataCutUntil = until
			}
			for _, index := range disconnected {
				sim.cutLinks([]*server{voter}, holders[index:index+1], until)
			}
			sim.broadcasters[0].side = holders[:1]
			sim.expectSaves(30 * time.Second)
			for !voter.node.VoteForForcedFailover(sim.now, streamName, sim.record.Epoch) {
				sim.runFor(100 * time.Millisecond)
			}
			votedAt := sim.now
			if sim.runFor(30 * time.Second); sim.acknowledgedAt.After(votedAt) {
				t.Errorf("last acknowledgement %v after the vote, expected none", sim.acknowledgedAt.Sub(votedAt))
			}
			sim.requireNoViolation(t)
		})
	}
}

func TestRebootOfBothHoldersNeedsTheOnlyVoterOrItsRemoval(t *testing.T) {
	for name, voterDowntime := range map[string]time.Duration{"running": 0, "rebooted": time.Second, "removed": time.Hour} {
		t.Run(name, func(t *testing.T) {
			sim := startIdleBroadcastOn(t, newSimulation(1, 1, 3))
			holders, epoch := sim.listHolders(), sim.record.Epoch
			voter := sim.listOtherServers(holders...)[0]
			holders[0].isNewMachine, holders[1].isNewMachine, voter.isNewMachine = true, true, true
			if voterDowntime > 0 {
				voter.killProcess(voterDowntime)
			}
			sim.restartHolders(time.Second)
			sim.runFor(14 * time.Second)
			if name == "removed" {
				if sim.runFor(time.Minute); sim.record.Epoch != epoch {
					t.Fatalf("epoch = %d before the removal of the voter, expected %d", sim.record.Epoch, epoch)
				}
				sim.roster = cluster.NewRoster([]cluster.Member{holders[0].member, holders[1].member})
				sim.runFor(10 * time.Second)
			}
			if sim.record.Epoch == epoch {
				t.Errorf("epoch = %d, expected a new one", epoch)
			} else if outcome := sim.waitForOutcome(holders[0].submitRequest(newRequest("a", 1))); !outcome.Created && name != "removed" {
				t.Errorf("upload after 14 s = %+v, expected the broadcast to continue", outcome)
			}
			sim.requireNoViolation(t)
		})
	}
}

func TestRebootOfBothHoldersNeedsTheVotersAndARestartDoesNot(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		sim := startIdleBroadcast(t)
		epoch := sim.record.Epoch
		for _, holder := range sim.listHolders() {
			holder.isNewMachine = isReboot
		}
		sim.restartHolders(time.Second)
		if sim.runFor(6 * time.Second); (sim.record.Epoch == epoch) != isReboot {
			t.Errorf("reboot %t: epoch after 6 s = %d, and was %d; expected a new one only without a reboot", isReboot, sim.record.Epoch, epoch)
		}
		sim.runFor(8 * time.Second)
		if outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1))); !outcome.Created {
			t.Errorf("reboot %t: upload after 14 s = %+v, expected the broadcast to continue", isReboot, outcome)
		}
		sim.requireNoViolation(t)
	}
}

func TestRebootedHoldersContinueOnceTheirLostVotersAreRemoved(t *testing.T) {
	sim := startIdleBroadcast(t)
	holders, epoch := sim.listHolders(), sim.record.Epoch
	for _, s := range sim.listOtherServers(holders...) {
		s.killProcess(time.Hour)
	}
	holders[0].isNewMachine, holders[1].isNewMachine = true, true
	sim.restartHolders(time.Second)
	sim.runFor(time.Minute)
	problem := holders[0].node.ExplainBlockedRecovery(streamName)
	if sim.record.Epoch != epoch || problem == nil || !strings.Contains(problem.Detail, string(sim.record.Voters[0].ID)) || !strings.Contains(problem.Detail, "bitlark remove") {
		t.Fatalf("problem = %v with record %+v, expected no new epoch, and the advice to remove the voters", problem, sim.record)
	}
	sim.roster = cluster.NewRoster([]cluster.Member{holders[0].member, holders[1].member})
	if sim.runFor(10 * time.Second); sim.record.Epoch == epoch {
		t.Error("the epoch is unchanged 10 s after the removal of the voters, expected a new one")
	}
	sim.requireNoViolation(t)
}

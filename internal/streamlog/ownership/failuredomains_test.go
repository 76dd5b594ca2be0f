package ownership_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// runDomainLayouts runs scenario with one steady broadcast in layouts with each of domainCounts failure domains, and at least minServerCount servers.
func runDomainLayouts(t *testing.T, domainCounts []int, minServerCount int, scenario func(sim *simulation)) {
	for _, domainCount := range domainCounts {
		for _, serversPerDomain := range []int{1, 2, 4} {
			for regionCount := 1; regionCount <= min(domainCount, 3) && domainCount*serversPerDomain >= minServerCount; regionCount++ {
				t.Run(fmt.Sprintf("%d domains of %d servers in %d regions", domainCount, serversPerDomain, regionCount), func(t *testing.T) {
					sim := newDomainSimulation(1, regionCount, domainCount, domainCount*serversPerDomain)
					sim.startBroadcaster(0, false)
					sim.runFor(10 * time.Second)
					scenario(sim)
					sim.requireNoViolation(t)
				})
			}
		}
	}
}

func TestHoldersAreInTwoFailureDomains(t *testing.T) {
	runDomainLayouts(t, []int{2, 3, 9}, 3, func(sim *simulation) {
		for range 3 {
			holders := sim.listHolders()
			if domain := holders[0].member.FailureDomain; domain == holders[1].member.FailureDomain {
				sim.reportViolation("both holders are in the failure domain %s", domain)
			}
			holders[0].crashProcess(8 * time.Second)
			sim.runFor(10 * time.Second)
		}
	})
}

func TestBroadcastOutlastsTheMetadataStoreAndAnyOtherFailureDomain(t *testing.T) {
	for domainIndex := range 3 {
		runDomainLayouts(t, []int{3 + domainIndex, 9}, 3, func(sim *simulation) {
			others := sim.listOtherServers(sim.listDomainServers(sim.listHolders()...)...)
			sim.broadcasters[0].side, sim.metadataDownUntil = sim.listHolders()[:1], sim.now.Add(time.Hour)
			for _, s := range sim.listDomainServers(others[domainIndex]) {
				s.crashProcess(time.Hour)
			}
			sim.expectSaves(30 * time.Second)
		})
	}
}

func TestStreamOutlastsTheFailureDomainsOfBothHolders(t *testing.T) {
	runDomainLayouts(t, []int{4, 5, 6, 9}, 4, func(sim *simulation) {
		lost := sim.listDomainServers(sim.listHolders()...)
		for _, s := range lost {
			s.crashProcess(time.Hour)
		}
		sim.expectNewBroadcast(sim.listOtherServers(lost...))
	})
}

func TestStreamOutlastsBothHoldersInAnyNumberOfFailureDomains(t *testing.T) {
	runDomainLayouts(t, []int{1, 2, 3, 9}, 4, func(sim *simulation) {
		for _, s := range sim.listHolders() {
			s.crashProcess(time.Hour)
		}
		sim.expectNewBroadcast(sim.listOtherServers(sim.listHolders()...))
	})
}

func TestStreamOutlastsAPowerFailureFromWhichOneHolderDoesNotReturn(t *testing.T) {
	runDomainLayouts(t, []int{1, 3, 4, 9}, 4, func(sim *simulation) {
		lost := sim.listHolders()[0]
		lost.crashProcess(time.Hour)
		for _, s := range sim.listOtherServers(lost) {
			s.crashProcess(0)
		}
		sim.runFor(time.Second)
		sim.expectNewBroadcast(sim.listOtherServers(lost))
	})
}

func TestOneRestartedHolderOfThreeServersWaitsForTheRemovalOfTheOther(t *testing.T) {
	sim := newDomainSimulation(1, 1, 3, 3)
	sim.startBroadcastWithout(nil)
	lost, restarted := sim.listHolders()[0], sim.listHolders()[1]
	survivors := sim.listOtherServers(lost)
	lost.crashProcess(time.Hour)
	restarted.crashProcess(0)
	sim.runFor(time.Minute)
	problem := restarted.node.ExplainBlockedRecovery(streamName)
	if sim.reasonCounts[ownership.ReasonForcedFailover] > 0 || problem == nil ||
		!strings.Contains(problem.Detail, fmt.Sprintf("[%s]", lost.member.ID)) || !strings.Contains(problem.Detail, "bitlark remove") {
		t.Fatalf("problem = %v with record %+v, expected no forced failover, and the advice to remove %s", problem, sim.record, lost.member.ID)
	}
	sim.roster = cluster.NewRoster([]cluster.Member{survivors[0].member, survivors[1].member})
	sim.expectNewBroadcast(survivors)
	sim.requireNoViolation(t)
}

// The roster of the other servers precedes the registration of the holders.
func TestOutdatedRosterGivesNoSecondOwnerAfterAForcedFailover(t *testing.T) {
	sim := newSimulation(1, 1, 4)
	holders, others := sim.servers[:2], sim.servers[2:]
	sim.startBroadcastWithout(others)
	until := sim.now.Add(time.Hour)
	sim.cutLinks(holders, others, until)
	for _, s := range holders {
		s.metadataCutUntil = until
	}
	sim.runFor(15 * time.Second)
	for _, s := range others {
		s.roster, s.rosterFrozenUntil = cluster.NewRoster([]cluster.Member{others[0].member, others[1].member}), until
	}
	sim.startPinnedBroadcaster(others)
	sim.expectSaves(40 * time.Second)
	sim.requireNoViolation(t)
}

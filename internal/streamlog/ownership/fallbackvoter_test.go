package ownership_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestDuplicatesOfBothHoldersWaitForAServerWithoutALease(t *testing.T) {
	for name, wasHolder := range map[string]bool{"former voter": false, "former holder": true} {
		t.Run(name, func(t *testing.T) {
			sim := newDomainSimulation(1, 1, 3, 3)
			sim.startBroadcaster(0, false)
			sim.runFor(10 * time.Second)
			stopped := sim.listOtherServers(sim.listHolders()...)[0]
			if wasHolder {
				stopped = sim.listHolders()[1]
			}
			stopped.killProcess(time.Hour)
			sim.expectSaves(time.Minute)
			holders, partitioned := sim.listHolders(), slices.Clone(sim.servers)
			for _, s := range partitioned {
				s.metadataCutUntil = sim.now.Add(time.Hour)
			}
			sim.broadcasters[0].side = holders[:1]
			epoch := sim.record.Epoch
			for _, original := range holders {
				sim.startDuplicate(original, partitioned, maps.Clone(original.disk))
			}
			sim.startPinnedBroadcaster(sim.listOtherServers(partitioned...))
			sim.expectSaves(time.Minute)
			sim.requireNoViolation(t)
			problem := sim.listHolders()[0].node.ExplainBlockedRecovery(streamName)
			if sim.record.Epoch != epoch || problem == nil || !strings.Contains(problem.Detail, string(stopped.member.ID)) {
				t.Errorf("problem = %v with record %+v, expected no new epoch, and the advice to start or remove %s", problem, sim.record, stopped.member.ID)
			}
		})
	}
}

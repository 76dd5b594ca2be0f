package ownership_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// killProcess keeps the disk and the held streams. Deleted entries do not return, as after the removal of their files.
func (s *server) killProcess(downtime time.Duration) {
	s.heldStreams, s.sim.hasLostData = s.node.ListHeldStreams(), true
	clear(s.residue)
	s.crashProcess(downtime)
}

func TestExpiredSegmentsAreNotRepairedAfterTheLossOfBothHolders(t *testing.T) {
	for name, fail := range map[string]func(owner, backup *server){
		"restart": func(owner, backup *server) {
			owner.killProcess(time.Second)
			backup.killProcess(time.Second)
		},
		"restart with the owner's disk lost": func(owner, backup *server) {
			owner.killProcess(time.Second)
			backup.killProcess(time.Second)
			owner.disk, owner.heldStreams = disk{}, nil
		},
		"restart with an old disk of the owner": func(owner, backup *server) {
			owner.killProcess(time.Second)
			backup.killProcess(time.Second)
			owner.disk, owner.heldStreams = owner.snapshot, nil
		},
		"restart after the end of the broadcast": func(owner, backup *server) {
			owner.sim.stopped = true
			owner.sim.runFor(200 * time.Second)
			owner.killProcess(time.Second)
			backup.killProcess(time.Second)
		},
		"return of one holder after a forced failover": func(owner, backup *server) {
			owner.killProcess(25 * time.Second)
			backup.killProcess(time.Hour)
			owner.sim.runFor(25 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim := newSimulation(1, 3, 6)
			sim.startBroadcaster(0, false)
			sim.runFor(10 * time.Second)
			for _, s := range sim.servers {
				s.snapshot = maps.Clone(s.disk)
			}
			sim.runFor(3*ownership.Retention - 10*time.Second)
			expiredNumber := sim.newestNumber / 2
			fail(sim.findServer(sim.record.Owner.ID), sim.findServer(sim.record.Backup.ID))
			sim.runFor(20 * time.Second)
			for _, holder := range []*server{sim.findServer(sim.record.Owner.ID), sim.findServer(sim.record.Backup.ID)} {
				if actual := holder.node.GetSummary().UnrepairedCount; actual > 0 {
					t.Errorf("%s has %d unrepaired segments, expected 0", holder.member.ID, actual)
				}
				if actual := holder.lookUpSegment(expiredNumber).Status; actual != logpb.ReadStatus_READ_STATUS_EXPIRED {
					t.Errorf("status of number %d at %s = %v, expected it to have expired", expiredNumber, holder.member.ID, actual)
				}
			}
			if unrepaired := sim.findUnrepaired(); unrepaired != nil {
				t.Errorf("number %d is not on both holders", unrepaired.number)
			}
			if sim.hasReportedViolation() {
				t.Fatal(strings.Join(sim.trace, "\n"))
			}
		})
	}
}

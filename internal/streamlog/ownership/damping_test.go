package ownership_test

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/timing"
)

// runScenarios runs scenario for several seeds, on six servers in three regions with one steady
// broadcast and one-way delays of up to 125 ms.
func runScenarios(t *testing.T, scenario func(sim *simulation, owner, backup *server)) {
	for seed := range uint64(20) {
		sim := newSimulation(seed, 3, 6)
		sim.maxDelay = 125 * time.Millisecond
		sim.startBroadcaster(0, false)
		sim.runFor(5*time.Second + sim.drawDuration(time.Second))
		scenario(sim, sim.findServer(sim.record.Owner.ID), sim.findServer(sim.record.Backup.ID))
		sim.checkRecovery()
		if sim.hasReportedViolation() {
			t.Fatalf("seed %d:\n%s", seed, strings.Join(sim.trace, "\n"))
		}
	}
}

func (sim *simulation) expectFailoverCount(limit int) {
	if actual := sim.reasonCounts[ownership.ReasonFailover]; actual > limit {
		sim.reportViolation("%d failovers, expected at most %d", actual, limit)
	}
}

func TestBackupSucceedsAPausedOwner(t *testing.T) {
	runScenarios(t, func(sim *simulation, owner, backup *server) {
		owner.pausedUntil = sim.now.Add(10 * time.Second)
		if !sim.runUntil(2500*time.Millisecond, func() bool { return sim.record.Owner.ID == backup.member.ID }) {
			sim.reportViolation("record = %+v, expected the backup to own the stream", sim.record)
		}
		sim.runFor(20 * time.Second)
		sim.expectFailoverCount(1)
	})
}

func TestSecondFailoverIsAsPromptAsTheFirst(t *testing.T) {
	runScenarios(t, func(sim *simulation, _, _ *server) {
		for range 2 {
			backup := sim.findServer(sim.record.Backup.ID)
			backup.pausedUntil = sim.now.Add(15 * time.Second)
			if !sim.runUntil(2500*time.Millisecond, func() bool { return sim.record.Backup.ID != backup.member.ID }) {
				sim.reportViolation("record = %+v, expected another backup than %s", sim.record, backup.member.ID)
			}
			sim.runFor(5 * time.Second)
		}
		sim.runFor(15 * time.Second)
	})
}

func TestResumedBackupDoesNotDateAnOldAppendAsNew(t *testing.T) {
	runScenarios(t, func(sim *simulation, _, backup *server) {
		backup.pausedUntil = sim.now.Add(5 * time.Second)
		sim.runFor(10 * time.Second)
		if sim.maxSavedAtError > 0 {
			sim.reportViolation("a segment's SavedAt is %v after its first exposure", sim.maxSavedAtError)
		}
	})
}

func TestPauseOfAllServersStartsNoTakeover(t *testing.T) {
	runScenarios(t, func(sim *simulation, _, _ *server) {
		for _, s := range sim.servers {
			s.pausedUntil = sim.now.Add(10*time.Second + sim.drawDuration(100*time.Millisecond))
		}
		sim.runFor(20 * time.Second)
		sim.expectFailoverCount(0)
	})
}

func TestOverloadStartsNoTakeoverStorm(t *testing.T) {
	runScenarios(t, func(sim *simulation, _, _ *server) {
		for range 60 { // Every server stalls for a third of the time, for up to 1.2 s at once.
			for _, s := range sim.servers {
				sim.scheduleEvent(sim.drawDuration(2*time.Second), func() {
					s.pausedUntil = timing.GetLater(s.pausedUntil, sim.now.Add(sim.drawDuration(1200*time.Millisecond)))
				})
			}
			sim.runFor(2 * time.Second)
		}
		sim.expectFailoverCount(2)
	})
}

func TestCPUShortageStartsNoTakeover(t *testing.T) {
	runScenarios(t, func(sim *simulation, _, _ *server) {
		sim.queueDelay = 2 * time.Second
		sim.runFor(30 * time.Second)
		sim.queueDelay = 0
		sim.runFor(10 * time.Second)
		sim.expectFailoverCount(0)
	})
}

func TestFailedOwnerIsReplacedDuringACPUShortage(t *testing.T) {
	for isKilled, timeout := range map[bool]time.Duration{true: 3 * time.Second, false: leaseTTL + 3*time.Second} {
		runScenarios(t, func(sim *simulation, owner, backup *server) {
			sim.queueDelay, owner.pausedUntil = 400*time.Millisecond, sim.now.Add(20*time.Second)
			if isKilled {
				backup.scheduleCall(sim.maxDelay, func(node *ownership.Node) { node.HandleDisconnect(sim.now, owner.member.ID, true) })
			}
			if !sim.runUntil(timeout, func() bool { return sim.record.Owner.ID == backup.member.ID }) {
				sim.reportViolation("record = %+v after %v, expected the backup to own the stream", sim.record, timeout)
			}
		})
	}
}

func TestSlowLinksStartNoTakeoverStorm(t *testing.T) {
	runScenarios(t, func(sim *simulation, _, _ *server) {
		sim.maxDelay = 800 * time.Millisecond
		sim.runFor(2 * time.Minute)
		sim.expectFailoverCount(2)
	})
}

func TestCutOffBackupDoesNotTakeTheStream(t *testing.T) {
	runScenarios(t, func(sim *simulation, owner, backup *server) {
		sim.startPartition([]*server{backup}, sim.now.Add(20*time.Second))
		sim.runFor(30 * time.Second)
		if sim.record.Owner.ID != owner.member.ID {
			sim.reportViolation("record = %+v, expected %s to stay the owner", sim.record, owner.member.ID)
		}
		sim.expectFailoverCount(1)
	})
}

func TestSuspicionDuringAMetadataOutageStopsNothing(t *testing.T) {
	runScenarios(t, func(sim *simulation, _, backup *server) {
		sim.metadataDownUntil, backup.pausedUntil = sim.now.Add(time.Hour), sim.now.Add(10*time.Second)
		sim.runFor(time.Minute) // checkRecovery then requires saves and proofs while the outage lasts.
	})
}

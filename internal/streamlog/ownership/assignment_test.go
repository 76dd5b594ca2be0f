package ownership_test

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// crashRegions crashes every server in the regions of the given servers, with intact disks.
func (sim *simulation) crashRegions(downtime time.Duration, servers ...*server) {
	sim.hasLostData = true
	for _, s := range sim.servers {
		if slices.ContainsFunc(servers, func(other *server) bool { return other.member.Region == s.member.Region }) {
			s.crashProcess(downtime)
		}
	}
}

func TestUploadInFlightKeepsItsNumberAfterAForcedFailover(t *testing.T) {
	// The simulated publisher asks random servers, and waits 2 s for each crashed one.
	const downtime = 2 * time.Minute
	isWrittenBy := func(count int) func(*simulation, content) bool {
		return func(sim *simulation, upload content) bool { return len(sim.writers[upload]) >= count }
	}
	for name, isReached := range map[string]func(*simulation, content) bool{
		"before the owner's write": isWrittenBy(0), "after the owner's write": isWrittenBy(1), "after the backup's write": isWrittenBy(2),
	} {
		t.Run(name, func(t *testing.T) {
			runScenarios(t, func(sim *simulation, owner, backup *server) {
				sim.broadcasters[0].isPersistent = true
				previous := sim.startedWrite
				sim.runUntil(5*time.Second, func() bool { return sim.startedWrite.number > previous.number })
				upload, broadcastID := sim.startedWrite, sim.record.BroadcastID
				if !isReached(sim, upload) {
					sim.runUntil(5*time.Second, func() bool { return isReached(sim, upload) })
				}
				sim.crashRegions(downtime, owner, backup)
				returnAt := sim.now.Add(downtime)

				sim.runUntil(downtime/2, func() bool { return sim.acknowledgedNumbers[upload.body] != 0 })
				if actual := sim.acknowledgedNumbers[upload.body]; actual != upload.number {
					sim.reportViolation("record = %+v and upload %s has number %d, expected %d", sim.record, upload.body, actual, upload.number)
				}
				sim.broadcasters[0].startNewBroadcast()
				isLive := func() bool { return sim.record.BroadcastID != "" && sim.record.BroadcastID != broadcastID }
				if !sim.runUntil(returnAt.Sub(sim.now)-time.Second, isLive) {
					sim.reportViolation("record = %+v, expected a new broadcast before the holders return", sim.record)
				}
				sim.runFor(returnAt.Sub(sim.now))
			})
		})
	}
}

func TestOutdatedAssignmentReopensNoClosedNumberAfterAForcedFailover(t *testing.T) {
	runScenarios(t, func(sim *simulation, owner, backup *server) {
		bystanders := slices.DeleteFunc(slices.Clone(sim.servers), func(s *server) bool { return s == owner || s == backup })
		sim.stopped = true
		sim.runFor(time.Second)
		publisher := sim.broadcasters[0]
		outdatedIndex := sim.newestNumber - 1
		for _, s := range bystanders {
			s.receiveCutUntil = sim.now.Add(3 * time.Second)
		}
		for offset := range uint64(3) {
			publisher.submitUpload(owner, outdatedIndex+1+offset, 0, func(ownership.Outcome) {})
			sim.runFor(time.Second)
		}
		sim.hasLostData, owner.linkBusyUntil = true, sim.now.Add(40*time.Second) // The owner reports its tail, but repairs nothing.
		owner.crashProcess(20 * time.Second)
		backup.crashProcess(40 * time.Second)
		bystanders[0].node.InspectStream(sim.now, streamName)
		sim.runFor(30 * time.Second)

		publisher.submitUpload(sim.findServer(sim.record.Owner.ID), outdatedIndex, 0, func(ownership.Outcome) {})
		sim.runFor(15 * time.Second)
		sim.stopped = false
		publisher.scheduleUpload(0)
	})
}

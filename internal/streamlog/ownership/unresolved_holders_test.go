package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func TestWipedFormerHolderDoesNotCloseARangeAfterAnotherRestart(t *testing.T) {
	for name, test := range map[string]struct {
		// broadcastID and index select the upload after the loss of the disks. Without one, a former holder returns.
		broadcastID string
		index       uint64
	}{
		"entry of a later epoch":              {"b", 0},
		"entry from a retried upload":         {"a", 1},
		"entry repaired from a former holder": {},
	} {
		t.Run(name, func(t *testing.T) {
			sim := startIdleBroadcast(t)
			saveUpload := func(broadcastID string, index uint64) uint64 {
				outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest(broadcastID, index)))
				if outcome.Number == 0 {
					t.Fatalf("upload %s/%d = %+v, expected a number", broadcastID, index, outcome)
				}
				return outcome.Number
			}
			formerHolder := sim.listHolders()[1]
			formerHolder.crashProcess(time.Hour)
			sim.runFor(15 * time.Second)
			saveUpload("a", 1)
			sim.runFor(time.Second)
			unreportedHolders := sim.listHolders()
			sim.cutLinks(unreportedHolders, sim.listOtherServers(unreportedHolders...), sim.now.Add(2*time.Second)) // The last known assignment is index 1.
			lostNumber := saveUpload("a", 2)
			for _, formerHolder := range unreportedHolders {
				formerHolder.crashProcess(time.Second)
				formerHolder.disk, formerHolder.residue, formerHolder.heldStreams = disk{}, disk{}, nil
			}
			sim.runFor(3 * time.Second)
			unreportedHolders[0].node.InspectStream(sim.now, streamName)
			if sim.runFor(5 * time.Second); test.broadcastID == "" {
				formerHolder.startProcess()
			} else {
				sim.runFor(10 * time.Second) // Holders with empty disks wait that long for their voter.
				saveUpload(test.broadcastID, test.index)
			}
			if sim.runFor(10 * time.Second); len(unreportedHolders[0].disk) == 0 {
				t.Fatalf("unreported holder %s has no entry under record %+v", unreportedHolders[0].member.ID, sim.record)
			}
			unreportedHolders[0].crashProcess(time.Second)
			sim.runFor(15 * time.Second)
			owner := sim.listHolders()[0]
			status := owner.lookUpSegment(lostNumber).Status
			problem := sim.waitForOutcome(owner.submitRequest(newRequest("a", 2))).Problem
			if status != logpb.ReadStatus_READ_STATUS_UNKNOWN || problem == nil || problem.Type != api.ProblemBroadcastInterrupted {
				t.Errorf("status of saved number %d = %v and retry = %+v, expected 503 for both", lostNumber, status, problem)
			}
		})
	}
}

// A failed write may reappear after a restart, marked as saved. The backup's silence about it must not close the range.
func TestFormerHolderWithAFailedWriteDoesNotCloseARange(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.runFor(time.Second)
	holders := sim.listHolders()
	owner, backup := holders[0], holders[1]
	sim.cutLinks(holders, sim.listOtherServers(holders...), sim.now.Add(30*time.Second))
	backup.metadataCutUntil, backup.diskFailsUntil = sim.now.Add(30*time.Second), sim.now.Add(time.Second)
	owner.metadataCutUntil = backup.metadataCutUntil
	owner.submitRequest(newRequest("a", 1))
	sim.runFor(time.Second)
	owner.crashProcess(45 * time.Second)
	owner.disk, owner.residue, owner.heldStreams = disk{}, disk{}, nil
	for range 30 {
		sim.listOtherServers(holders...)[0].node.InspectStream(sim.now, streamName)
		sim.runFor(2 * time.Second)
	}
	if sim.reasonCounts[ownership.ReasonForcedFailover] != 1 || len(backup.residue) == 0 {
		t.Fatalf("epochs = %v and failed writes = %v, expected a forced failover and one write", sim.reasonCounts, backup.residue)
	}
	if actual := sim.listHolders()[0].lookUpSegment(2).Status; actual != logpb.ReadStatus_READ_STATUS_UNKNOWN {
		t.Errorf("status of the number of the failed write = %v, expected 503", actual)
	}
	sim.requireNoViolation(t)
}

func TestLostSegmentsOfAnEarlierBroadcastDoNotBlockTheAnswerToALaterOne(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.runFor(10 * time.Second)
	sim.isLossUnlimited = true
	sim.waitForOutcome(sim.listHolders()[0].submitRequest(ownership.Request{BroadcastID: "b", Kind: ownership.KindOpen}))
	sim.waitForOutcome(sim.listHolders()[0].submitRequest(ownership.Request{BroadcastID: "b", Kind: ownership.KindEnd}))
	for _, holder := range sim.listHolders() {
		holder.replaceDisk()
	}
	sim.servers[0].node.InspectStream(sim.now, streamName)
	sim.runFor(30 * time.Second)
	if actual := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("b", 0))).Problem; actual == nil || actual.Type != api.ProblemBroadcastEnded {
		t.Errorf("upload of the later broadcast = %+v, expected %s", actual, api.ProblemBroadcastEnded)
	}
}

package ownership_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// listServersWithNumber returns the running servers that serve number.
func (sim *simulation) listServersWithNumber(number uint64) []*server {
	return slices.DeleteFunc(slices.Clone(sim.servers), func(s *server) bool {
		return s.node == nil || s.lookUpSegment(number).Segment == nil
	})
}

// replaceDisk restarts s with an empty disk.
func (s *server) replaceDisk() {
	s.disk, s.residue, s.heldStreams = disk{}, disk{}, nil
	s.startProcess()
}

// The copies are made after a restore that lacks the record, and a second restore has it. No holder knows of them, and both holders are then lost.
func TestCopiesOutsideTheRestoredRecordStayOnTwoServers(t *testing.T) {
	for name, isClosed := range map[string]bool{"unresolved range": false, "closed range": true} {
		t.Run(name, func(t *testing.T) {
			sim := newSimulation(1, 1, 6)
			sim.runFor(15 * time.Second)
			sim.waitForOutcome(sim.servers[0].submitRequest(newRequest("a", 0)))
			if isClosed {
				sim.runFor(10 * time.Second)
				sim.waitForOutcome(sim.servers[0].submitRequest(newRequest("b", 0)))
			}
			holders := sim.listHolders()
			holders[1].killProcess(time.Hour)
			held, minNumber := sim.record, uint64(restoredNumberFloor)
			sim.restoreRecord(metadata.StreamRecord{Stream: streamName, Retired: true, Epoch: minNumber, ReservedLimit: minNumber, ExpiredThrough: minNumber, FirstNumber: minNumber + 1})
			sim.scheduleEvent(time.Second, sim.repairUnrecorded)
			sim.runFor(30 * time.Second)
			holders[0].killProcess(time.Hour)
			sim.restoreRecord(held)
			sim.runFor(time.Second)
			sim.listOtherServers(append(holders, sim.listServersWithNumber(1)...)...)[0].node.InspectStream(sim.now, streamName)
			for lossCount := range 4 {
				sim.runFor(time.Minute)
				storing := sim.listServersWithNumber(1)
				if len(storing) < 2 || sim.record.Epoch <= restoredNumberFloor {
					t.Fatalf("%d servers store number 1 in epoch %d after %d further lost disks, expected at least 2 in a new epoch", len(storing), sim.record.Epoch, lossCount)
				}
				storing[0].replaceDisk()
			}
		})
	}
}

func TestRestoreCopiesNoSegmentThatItsHoldersRepair(t *testing.T) {
	sim := startIdleBroadcast(t)
	formerOwner := sim.listHolders()[0]
	formerOwner.startDrain()
	sim.runFor(5 * time.Second)
	sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1)))
	sim.restoreRecord(sim.record)
	if sim.runUntil(time.Minute, func() bool {
		return slices.ContainsFunc(sim.servers, func(s *server) bool {
			return s.node != nil && len(s.node.ListUnrecorded(func(string, uint64) bool { return false })) > 0
		})
	}) {
		t.Error("a server lists a segment as unrecorded, expected none")
	}
	if sim.requireNoViolation(t); len(sim.listServersWithNumber(1)) != 3 {
		t.Errorf("%d servers store number 1, expected both holders and the former owner", len(sim.listServersWithNumber(1)))
	}
}

// The restored record leads the holders to the first part, and nobody to the last one.
func TestSegmentThatARestoredRecordDividesStaysWholeOnTwoServers(t *testing.T) {
	sim := newSimulation(1, 1, 8)
	sim.runFor(15 * time.Second)
	savePart := func(target *server, index int) {
		request := newRequest("a", 0)
		request.Body, request.Part = fmt.Appendf(nil, "a/0:%d.0;", index), &ownership.PartUpload{Index: index, IsLast: index == 1}
		request.Digest, request.Duration = sha256.Sum256(request.Body), partDuration
		if outcome := sim.waitForOutcome(target.submitRequest(request)); outcome.Number != 1 {
			t.Fatalf("part %d = %+v, expected number 1", index, outcome)
		}
	}
	replaceBackup := func() {
		sim.listHolders()[1].killProcess(time.Hour)
		sim.runFor(10 * time.Second)
	}
	savePart(sim.servers[0], 0)
	formerBackup := sim.listHolders()[1]
	replaceBackup()
	restored, lostHolders := sim.record, sim.listHolders()
	savePart(sim.servers[0], 1)
	formerBackup.startProcess()
	sim.runFor(15 * time.Second)
	replaceBackup()
	if sim.listHolders()[1] != formerBackup {
		t.Fatalf("record = %+v, expected the backup %s", sim.record, formerBackup.member.ID)
	}
	lostHolders[0].killProcess(time.Hour)
	sim.restoreRecord(restored)
	sim.scheduleEvent(time.Second, sim.repairUnrecorded)
	sim.runFor(time.Minute)
	if sim.requireNoViolation(t); len(sim.listServersWithNumber(1)) < 2 {
		t.Errorf("%d servers store the whole segment, expected at least 2", len(sim.listServersWithNumber(1)))
	}
}

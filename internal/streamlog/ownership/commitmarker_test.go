package ownership_test

import (
	"maps"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// readTakeoverTailAfterCrash crashes both holders at the acknowledgement of a takeover's tail, and restarts the one with holderIndex.
func readTakeoverTailAfterCrash(t *testing.T, holderIndex int, injectDiskFault func(backup *server, until time.Time)) logpb.ReadStatus {
	t.Helper()
	sim := startIdleBroadcast(t)
	sim.hasLostData = true // Keeps every disk intact.
	owner, epoch := sim.listHolders()[0], sim.record.Epoch
	sim.listHolders()[1].crashProcess(time.Hour)
	upload := owner.submitRequest(newRequest("a", 1))
	for deadline := sim.now.Add(10 * time.Second); sim.record.Epoch == epoch && sim.now.Before(deadline); {
		sim.runFor(100 * time.Microsecond)
	}
	if injectDiskFault != nil {
		injectDiskFault(sim.listHolders()[1], sim.now.Add(time.Second))
	}
	number := sim.waitForOutcome(upload).Number
	for attempt := 0; number == 0 && injectDiskFault != nil && attempt < 5; attempt++ {
		sim.runFor(2 * time.Second)
		number = sim.waitForOutcome(owner.submitRequest(newRequest("a", 1))).Number
	}
	if tail := sim.record.Tail; number != 2 || tail.Number != 2 || tail.Epoch != epoch {
		t.Fatalf("number = %d with record %+v, expected a takeover with the tail 2", number, sim.record)
	}
	sim.metadataDownUntil = sim.now.Add(time.Hour)
	holders := sim.listHolders()
	holders[1-holderIndex].crashProcess(time.Hour)
	holders[holderIndex].residue = disk{} // A power loss drops the unfinished writes.
	holders[holderIndex].crashProcess(0)
	sim.runFor(time.Second)
	return holders[holderIndex].lookUpSegment(number).Status
}

func TestRestartedOwnerServesTheSegmentOfATakeoverAlone(t *testing.T) {
	if actual := readTakeoverTailAfterCrash(t, 0, nil); actual != logpb.ReadStatus_READ_STATUS_STORED {
		t.Errorf("status of number 2 = %v, expected it to be stored", actual)
	}
}

// The backup has delivered number 2, and the owner has crashed before its commit marker.
func TestRestoreKeepsASegmentThatOnlyALostBackupHasDelivered(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.hasLostData = true
	owner, backup := sim.listHolders()[0], sim.listHolders()[1]
	sim.waitForOutcome(owner.submitRequest(newRequest("a", 1)))
	for _, entries := range []disk{owner.disk, owner.residue} {
		maps.DeleteFunc(entries, func(key segmentlog.Key, _ segmentlog.Entry) bool { return isCommitMarker(key) && key.Number == 2 })
	}
	backup.disk, backup.residue = disk{}, disk{}
	sim.restoreRecord(sim.record)
	sim.runFor(20 * time.Second)
	outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1)))
	sim.requireNoViolation(t)
	if outcome.Number != 2 && (outcome.Problem == nil || outcome.Problem.Type != api.ProblemBroadcastInterrupted) {
		t.Fatalf("retry has number %d and problem %v, expected 2 or 503 broadcast-interrupted", outcome.Number, outcome.Problem)
	}
	for _, holder := range sim.listHolders() {
		if actual := holder.lookUpSegment(1).Status; actual != logpb.ReadStatus_READ_STATUS_STORED {
			t.Fatalf("status of number 1 at %s = %v, expected it to be stored", holder.member.ID, actual)
		}
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual := owner.lookUpSegment(2).Status; actual != logpb.ReadStatus_READ_STATUS_STORED {
			t.Errorf("status of number 2 = %v, expected it to be stored", actual)
		}
	})
}

func TestRestartedBackupServesTheSegmentOfATakeoverAlone(t *testing.T) {
	if actual := readTakeoverTailAfterCrash(t, 1, nil); actual != logpb.ReadStatus_READ_STATUS_STORED {
		t.Errorf("status of number 2 = %v, expected it to be stored", actual)
	}
}

func TestRestartedBackupWithASlowDiskServesTheSegmentOfATakeoverAlone(t *testing.T) {
	actual := readTakeoverTailAfterCrash(t, 1, func(backup *server, until time.Time) { backup.diskHangsUntil = until })
	if actual != logpb.ReadStatus_READ_STATUS_STORED {
		t.Errorf("status of number 2 = %v, expected it to be stored", actual)
	}
}

// The outage of the metadata store prevents the handover that would replace the backup.
func TestRestartedBackupWhoseCommitMarkerHasFailedServesTheSegmentOfATakeoverAlone(t *testing.T) {
	actual := readTakeoverTailAfterCrash(t, 1, func(backup *server, until time.Time) {
		backup.diskFailsUntil, backup.sim.metadataDownUntil = until, until.Add(time.Hour)
	})
	if actual != logpb.ReadStatus_READ_STATUS_STORED {
		t.Errorf("status of number 2 = %v, expected it to be stored", actual)
	}
}

// The owner has a pending segment that its backup has never received.
func TestRestoreContinuesABroadcastWhoseBackupHasLostItsDisk(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.hasLostData = true
	owner, backup := sim.listHolders()[0], sim.listHolders()[1]
	sim.metadataDownUntil = sim.now.Add(5 * time.Second)
	backup.crashProcess(5 * time.Second)
	backup.disk, backup.residue = disk{}, disk{}
	owner.submitRequest(newRequest("a", 1))
	sim.runFor(4 * time.Second)
	sim.restoreRecord(sim.record)
	sim.runFor(20 * time.Second)
	outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1)))
	sim.requireNoViolation(t)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if outcome.Problem != nil {
			t.Errorf("retry has problem %v, expected it to be saved", outcome.Problem)
		}
	})
}

package ownership_test

import (
	"maps"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/ingest/segmentlog"
	"bitlark.example/bitlark/internal/knownissue"
)

func TestRestartedOwnerServesTheSegmentOfATakeoverAlone(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.hasLostData = true // Keeps every disk intact.
	owner, epoch := sim.listHolders()[0], sim.record.Epoch
	sim.listHolders()[1].crashProcess(time.Hour)
	number := sim.waitForOutcome(owner.submitRequest(newRequest("a", 1))).Number
	if tail := sim.record.Tail; number != 2 || tail.Number != 2 || tail.Epoch != epoch {
		t.Fatalf("number = %d with record %+v, expected a takeover with the tail 2", number, sim.record)
	}
	sim.metadataDownUntil = sim.now.Add(time.Hour)
	sim.listHolders()[1].crashProcess(time.Hour)
	owner.crashProcess(0)
	sim.runFor(time.Second)
	if actual := owner.node.LookUpSegment(sim.now, streamName, number).Status; actual != ingestpb.ReadStatus_READ_STATUS_STORED {
		t.Errorf("status of number %d = %v, expected it to be stored", number, actual)
	}
}

// The backup has delivered number 2, and the owner has crashed before its receipt.
func TestRestoreKeepsASegmentThatOnlyALostBackupHasDelivered(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.hasLostData = true
	owner, backup := sim.listHolders()[0], sim.listHolders()[1]
	sim.waitForOutcome(owner.submitRequest(newRequest("a", 1)))
	for _, entries := range []disk{owner.disk, owner.residue} {
		maps.DeleteFunc(entries, func(key segmentlog.Key, _ segmentlog.Entry) bool { return isReceipt(key) && key.Number == 2 })
	}
	backup.disk, backup.residue = disk{}, disk{}
	sim.restoreProvisionally(sim.record)
	sim.record.IsProvisional = false
	sim.runFor(20 * time.Second)
	outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1)))
	sim.requireNoViolation(t)
	if outcome.Number != 2 && (outcome.Problem == nil || outcome.Problem.Type != api.ProblemBroadcastInterrupted) {
		t.Fatalf("retry has number %d and problem %v, expected 2 or 503 broadcast-interrupted", outcome.Number, outcome.Problem)
	}
	for _, holder := range sim.listHolders() {
		if actual := holder.node.LookUpSegment(sim.now, streamName, 1).Status; actual != ingestpb.ReadStatus_READ_STATUS_STORED {
			t.Fatalf("status of number 1 at %s = %v, expected it to be stored", holder.member.ID, actual)
		}
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual := owner.node.LookUpSegment(sim.now, streamName, 2).Status; actual != ingestpb.ReadStatus_READ_STATUS_STORED {
			t.Errorf("status of number 2 = %v, expected it to be stored", actual)
		}
	})
}

package metadata_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/metadata"
)

// buildOutdatedRecord returns what a holder of liveRecord writes back after an hour without a confirmation.
func buildOutdatedRecord() metadata.StreamRecord {
	return ownership.HeldStream{Record: liveRecord, CurrentAt: time.Now().Add(-time.Hour)}.BuildRestoredRecord(time.Now())
}

// checkSuccessorContinues writes the next epoch of liveRecord back, as the server that has taken its broadcast over.
func checkSuccessorContinues(t *testing.T, client *metadata.Client) {
	t.Helper()
	current, successor := getRecord(t, client, "s"), liveRecord
	checkEnded(t, "the write-back of an outdated record", current, false)
	successor.Epoch, successor.Revision = liveRecord.Epoch+1, current.Revision
	swapRecord(t, client, successor)
	checkEnded(t, "the write-back of its successor", getRecord(t, client, "s"), false)
}

func TestOutdatedRecordThatIsRepublishedDoesNotEndItsSuccessor(t *testing.T) {
	t.Parallel()
	h := newReplayHarness(t)
	client, stop := h.startNode("a", metadata.Position{})
	stop()
	checkSuccessorContinues(t, restoreWith(t, h, client.GetPosition(), metadata.Backup{}, buildOutdatedRecord()))
}

func TestOutdatedRecordThatIsWrittenBackDoesNotEndItsSuccessor(t *testing.T) {
	t.Parallel()
	h := newReplayHarness(t)
	client, stop := h.startNode("a", metadata.Position{})
	stop()
	client = restoreWith(t, h, client.GetPosition(), metadata.Backup{})
	swapRecord(t, client, buildOutdatedRecord())
	backup, err := h.maintenance.CreateBackup(t.Context(), time.Now())
	requireSuccess(t, err)
	if backedUp, retained := backup.Histories["s"].EndedBroadcasts, client.GetRetainedHistory().Ends; len(backedUp)+len(retained) > 0 {
		t.Errorf("ends for the next restore = %v in a backup and %v on the server, expected none", backedUp, retained)
	}
	checkSuccessorContinues(t, client)
}

func TestTakedownOfAnOutdatedRecordEndsItsBroadcast(t *testing.T) {
	checkEnded(t, "the takedown", ownership.BuildTakedownRecord(buildOutdatedRecord()), true)
}

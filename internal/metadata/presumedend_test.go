package metadata_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// buildOutdatedRecord returns what a holder of liveRecord writes back after an hour without a confirmation.
func buildOutdatedRecord() metadata.StreamRecord {
	return ownership.HeldStream{Record: liveRecord, HeldProgress: ownership.HeldProgress{CurrentAt: time.Now().Add(-time.Hour)}}.BuildRestoredRecord(time.Now())
}

func TestOutdatedRecordDoesNotEndItsSuccessor(t *testing.T) {
	t.Parallel()
	etcd, successor := requestRestore(t, "a", "b"), liveRecord
	reportServer(t, etcd, "a", metadata.RetainedHistory{}, buildOutdatedRecord())
	successor.Epoch++
	actual := getRecord(t, returnServer(t, etcd, "b", metadata.RetainedHistory{}, successor), "s")
	if checkEnded(t, "the restore", actual, false); !actual.Live || actual.Epoch != successor.Epoch {
		t.Errorf("record = %+v, expected %+v", actual, successor)
	}
}

func TestPresumedEndIsNotKeptForTheNextRestore(t *testing.T) {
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
}

func TestTakedownOfAnOutdatedRecordEndsItsBroadcast(t *testing.T) {
	checkEnded(t, "the takedown", ownership.BuildTakedownRecord(buildOutdatedRecord()), true)
}

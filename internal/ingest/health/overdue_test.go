package health

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

func TestSaveIsOverdueUntilAnyOwnerSavesTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		former, current := NewTracker("former", slog.New(slog.DiscardHandler)), NewTracker("current", slog.New(slog.DiscardHandler))
		checkOverdue := func(expected bool) {
			t.Helper()
			merged := former.ListReports(Selection{IncludesTroubled: true})
			merged.MergeReports(current.ListReports(Selection{IncludesTroubled: true}))
			if actual := merged["show"].IsOverdue(); actual != expected {
				t.Errorf("IsOverdue of %+v = %t, expected %t", merged["show"], actual, expected)
			}
		}
		tail := newSegment("first", 0, 1)
		former.RecordSave("show", tail, metadata.EntryHeader{}, 0)
		time.Sleep(time.Minute)
		checkOverdue(true)
		for index := range uint64(200) {
			current.RecordSave("show", newSegment("first", 1+index, 2+index), tail, 0)
			time.Sleep(2 * time.Second)
			checkOverdue(false)
		}
	})
}

func TestIndexesBeforeTheFirstSaveAreDropped(t *testing.T) {
	for broadcastID, expected := range map[string]uint64{"run": 3, HLSBroadcastPrefix + "run": 0} {
		tracker, saved := NewTracker("self", slog.New(slog.DiscardHandler)), newSegment(broadcastID, 3, 1)
		for range 2 {
			tracker.RecordBroadcastStart("show", saved)
			tracker.RecordSave("show", saved, metadata.EntryHeader{}, 0)
		}
		if actual := tracker.ListReports(Selection{IncludesAll: true})["show"].DroppedUploadCount; actual != expected {
			t.Errorf("broadcast %q has %d dropped uploads, expected %d", broadcastID, actual, expected)
		}
	}
}

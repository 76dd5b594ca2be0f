package health

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

func newSegment(broadcastID string, index, number uint64) metadata.EntryHeader {
	return metadata.EntryHeader{Section: metadata.Section{BroadcastID: broadcastID, Index: index, Info: segment.Info{Number: number, Size: 500, Duration: 2 * time.Second}}}
}

func TestReportsOfSuccessiveOwnersMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		former, current := NewTracker("former", slog.New(slog.DiscardHandler)), NewTracker("current", slog.New(slog.DiscardHandler))
		tail := newSegment("first", 7, 2)
		former.RecordSave("show", newSegment("first", 5, 1), metadata.EntryHeader{}, 0)
		former.RecordSave("show", tail, metadata.EntryHeader{}, 0)
		time.Sleep(time.Minute)
		current.RecordSave("show", newSegment("first", 10, 3), tail, 0)
		current.RecordSave("show", newSegment("first", 10, 3), tail, 0)
		current.RecordSave("show", newSegment("second", 90, 4), tail, 0)
		time.Sleep(time.Second)
		for _, trackers := range [][]*Tracker{{former, current}, {current, former}} {
			merged := make(Reports)
			for _, tracker := range trackers {
				merged.MergeReports(tracker.ListReports(Selection{Names: []string{"show"}}))
			}
			if actual := merged["show"]; actual.DroppedUploadCount != 3 || *actual.LastSaveAgeSeconds != 1 || actual.BitrateBps != 2000 || actual.OverdueOwner != "" {
				t.Errorf("report = %+v, expected 3 drops, and a save at 2000 bit/s 1 s ago", actual)
			}
			if age := merged["show"].LastDropAgeSeconds; age == nil || *age != 1 {
				t.Errorf("report = %+v, expected the last drop 1 s ago", merged["show"])
			}
		}
	})
}

func TestUnusedIndexesAreNoDrops(t *testing.T) {
	tracker := NewTracker("self", slog.New(slog.DiscardHandler))
	tracker.RecordSave("show", newSegment("first", 18, 1), metadata.EntryHeader{}, 0)
	tracker.RecordSave("show", newSegment("first", 110, 2), metadata.EntryHeader{}, 90)
	if actual := tracker.ListReports(Selection{IncludesAll: true})["show"].DroppedUploadCount; actual != 1 {
		t.Errorf("dropped uploads = %d, expected only index 19", actual)
	}
}

func TestRejectionsHaveBoundedMemoryAndLogLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		tracker := NewTracker("self", slog.New(slog.NewTextHandler(&log, nil)))
		for index := range 2 * maxUnsavedStreams {
			request := httptest.NewRequest(http.MethodPut, "/", nil)
			request.SetPathValue("stream", fmt.Sprint("unknown-", index))
			tracker.RecordRejection(request, api.NewInvalidKeyProblem("unknown"))
		}
		tracker.RecordSave("show", newSegment("first", 0, 1), metadata.EntryHeader{}, 0)
		all := Selection{IncludesAll: true}
		if entryCount, lineCount := len(tracker.ListReports(all)), bytes.Count(log.Bytes(), []byte("\n")); entryCount != maxUnsavedStreams+1 || lineCount != maxLogBurst {
			t.Errorf("%d entries and %d log lines, expected %d and %d", entryCount, lineCount, maxUnsavedStreams+1, maxLogBurst)
		}
		time.Sleep(segment.WindowDuration + time.Second)
		if entryCount := len(tracker.ListReports(all)); entryCount != 0 {
			t.Errorf("%d entries after the window, expected 0", entryCount)
		}
	})
}

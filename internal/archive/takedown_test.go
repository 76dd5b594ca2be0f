package archive

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

func TestRecorderReportsListedSegmentsThatWereTakenDownBeforeTheirCopy(t *testing.T) {
	runTakedown := func(f *fixture, hasLaterBroadcast bool, expectedError string) {
		f.scheduleBroadcast(0, 0, 1, 2, media.ContentTypeMPEGTS)
		f.scheduleBroadcast(time.Minute, 2, 3, 3, media.ContentTypeMPEGTS)
		f.unavailableNumber = 3
		f.scheduleChange(80*time.Second, func() {
			if f.schedule = nil; hasLaterBroadcast {
				f.scheduleBroadcast(10*time.Second, 0, 101, 105, media.ContentTypeMPEGTS)
			}
		})
		f.runRecorder(2*time.Minute, expectedError)
	}
	runWithFixture(t, "last broadcast", func(f *fixture) { runTakedown(f, false, "may lack its last segments") })
	runWithFixture(t, "later broadcast", func(f *fixture) {
		runTakedown(f, true, "segments 3-100")
		f.checkArchive("1-2 gap:3-100 101-105")
	})
}

func TestClipThatLacksATakenDownBroadcastFails(t *testing.T) {
	runWithFixture(t, "later broadcast", func(f *fixture) {
		start := time.Now()
		f.scheduleBroadcast(0, 0, 1, 5, media.ContentTypeMPEGTS)
		time.Sleep(20 * time.Second)
		// A takedown deletes the window, and the next segment names no predecessor.
		f.schedule = nil
		f.scheduleBroadcast(0, 0, 101, 110, media.ContentTypeMPEGTS)
		time.Sleep(30 * time.Second)
		err := f.newRecorder().RecordClip(f.t.Context(), start, start.Add(26*time.Second))
		knownissue.ExpectFailure(f.t, func(t testing.TB) {
			if err == nil {
				t.Error("error = nil, expected one for the missing segments 1-5")
			}
		})
	})
}

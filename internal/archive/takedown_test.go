package archive

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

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

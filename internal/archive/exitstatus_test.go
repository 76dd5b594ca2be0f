package archive

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media"
)

func TestRecorderFailsIfSegmentsMayHaveExpiredBeforeItsRestart(t *testing.T) {
	runWithFixture(t, "empty window", func(f *fixture) {
		f.scheduleBroadcast(0, 0, 1, 10, media.ContentTypeMPEGTS)
		f.runRecorder(9*time.Second, "")
		time.Sleep(10 * time.Minute)
		f.runRecorder(time.Minute, "may lack its last segments")
		f.checkArchive("1-4")
	})
	runWithFixture(t, "window without content", func(f *fixture) {
		f.scheduleBroadcast(0, 0, 1, 400, media.ContentTypeMPEGTS)
		for index := 10; index < len(f.schedule); index++ {
			f.schedule[index].IsGap = true
		}
		f.runRecorder(9*time.Second, "")
		time.Sleep(315 * time.Second)
		f.runRecorder(time.Second, "may lack its last segments")
	})
}

func TestRecorderOfANewArchiveFailsOnlyIfSegmentsMayHaveExpired(t *testing.T) {
	runWithFixture(t, "no broadcast", func(f *fixture) { f.runRecorder(time.Hour, "") })
	runWithFixture(t, "late broadcast", func(f *fixture) {
		f.scheduleBroadcast(20*time.Minute, 0, 101, 110, media.ContentTypeMPEGTS)
		f.runRecorder(time.Hour, "")
		f.checkArchive("101-110")
	})
	runWithFixture(t, "pause across a broadcast", func(f *fixture) {
		f.scheduleBroadcast(time.Minute, 0, 1, 10, media.ContentTypeMPEGTS)
		f.scheduleChange(10*time.Second, func() { time.Sleep(10 * time.Minute) })
		f.runRecorder(time.Hour, "may lack its last segments")
	})
	runWithFixture(t, "pause across a start", func(f *fixture) {
		f.scheduleBroadcast(time.Minute, 0, 1, 400, media.ContentTypeMPEGTS)
		f.scheduleChange(10*time.Second, func() { time.Sleep(371 * time.Second) })
		f.runRecorder(time.Hour, "segments 1-10")
		f.checkArchive("gap:1-10 11-400")
	})
	runWithFixture(t, "failed fetches", func(f *fixture) {
		f.scheduleBroadcast(-4*time.Minute, 0, 1, 1, media.ContentTypeMPEGTS)
		f.unavailableNumber = 1
		f.runRecorder(time.Hour, "may lack its last segments")
	})
}

func TestRestartedRecorderOfAnArchiveWithoutEntriesFailsOnlyIfSegmentsMayHaveExpired(t *testing.T) {
	runWithFixture(t, "expired broadcast", func(f *fixture) {
		f.scheduleBroadcast(time.Minute, 0, 1, 10, media.ContentTypeMPEGTS)
		f.runRecorder(9*time.Second, "")
		time.Sleep(10 * time.Minute)
		f.runRecorder(time.Minute, "may lack its last segments")
	})
	runWithFixture(t, "expired start", func(f *fixture) {
		f.scheduleBroadcast(time.Minute, 0, 1, 400, media.ContentTypeMPEGTS)
		f.runRecorder(9*time.Second, "")
		time.Sleep(372 * time.Second)
		f.runRecorder(time.Hour, "segments 1-")
	})
	runWithFixture(t, "restart within the window", func(f *fixture) {
		f.scheduleBroadcast(21*time.Minute, 0, 101, 110, media.ContentTypeMPEGTS)
		f.runRecorder(20*time.Minute, "")
		time.Sleep(2 * time.Minute)
		f.runRecorder(time.Hour, "")
		f.checkArchive("101-110")
	})
}

func TestWaitingRecorderOutlastsARestartOfFourMinutes(t *testing.T) {
	for waitDuration := 8 * time.Second; waitDuration < 70*time.Second; waitDuration += 10 * time.Second {
		runWithFixture(t, waitDuration.String(), func(f *fixture) {
			f.runRecorder(waitDuration, "")
			time.Sleep(4 * time.Minute)
			f.runRecorder(time.Minute, "")
		})
	}
}

// After a restore or a takedown, the first segment names no predecessor, whether or not an earlier broadcast has expired.
func TestFirstSegmentWithoutAPredecessorProvesNoCompleteness(t *testing.T) {
	scheduleBroadcasts := func(f *fixture) {
		f.scheduleBroadcast(time.Minute, 0, 1, 5, media.ContentTypeMPEGTS)
		f.scheduleBroadcast(10*time.Minute, 0, 101, 110, media.ContentTypeMPEGTS)
	}
	runWithFixture(t, "restarted recorder", func(f *fixture) {
		scheduleBroadcasts(f)
		f.runRecorder(9*time.Second, "")
		time.Sleep(11 * time.Minute)
		f.runRecorder(time.Minute, "segments 1-100")
		f.checkArchive("gap:1-100 101-110")
	})
	for name, test := range map[string]struct{ startDelay, pause time.Duration }{
		"late clip":                    {startDelay: 10*time.Minute + 30*time.Second},
		"clip from an empty window":    {startDelay: 8 * time.Minute},
		"pause until an empty window":  {pause: 8 * time.Minute},
		"pause until the next segment": {pause: 11 * time.Minute},
	} {
		runWithFixture(t, name, func(f *fixture) {
			scheduleBroadcasts(f)
			start := time.Now()
			f.scheduleChange(10*time.Second, func() { time.Sleep(test.pause) })
			time.Sleep(test.startDelay)
			f.checkError(f.newRecorder().RecordClip(f.t.Context(), start, start.Add(10*time.Minute+6*time.Second)), "segments 1-100")
			f.checkArchive("gap:1-100 101-103")
		})
	}
}

func TestClipThatWaitsForItsFirstBroadcastIsComplete(t *testing.T) {
	for name, previousNumber := range map[string]uint64{"no predecessor": 0, "expired predecessor": 5} {
		runWithFixture(t, name, func(f *fixture) {
			f.scheduleBroadcast(20*time.Minute, previousNumber, 101, 110, media.ContentTypeMPEGTS)
			f.checkError(f.newRecorder().RecordClip(f.t.Context(), time.Now().Add(-time.Minute), time.Now().Add(20*time.Minute+6*time.Second)), "")
			f.checkArchive("101-103")
		})
	}
}

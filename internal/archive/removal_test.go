package archive

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media"
)

// removeRecording deletes the directory of the recording that begins with the segment firstNumber.
func (f *fixture) removeRecording(firstNumber int) {
	maps.DeleteFunc(f.files, func(name string, _ []byte) bool { return strings.Contains(name, fmt.Sprintf("Z-%d/", firstNumber)) })
}

func TestRecorderContinuesAfterTheRemovalOfItsNewestRecording(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Minute, 10 * time.Minute} {
		for _, isRestarted := range []bool{false, true} {
			runWithFixture(t, fmt.Sprint(delay, isRestarted), func(f *fixture) {
				f.scheduleBroadcast(0, 0, 1, 5, media.ContentTypeMPEGTS)
				startNextBroadcast := func() {
					f.removeRecording(1)
					f.scheduleBroadcast(delay, map[bool]uint64{true: 5}[delay <= time.Minute], 6, 10, media.ContentTypeMPEGTS)
				}
				if isRestarted {
					f.runRecorder(13*time.Second, "")
					startNextBroadcast()
					time.Sleep(delay)
				} else {
					f.scheduleChange(13*time.Second, startNextBroadcast)
				}
				f.runRecorder(time.Hour, "")
				f.checkArchive("6-10")
			})
		}
	}
}

func TestRemovalDuringABroadcastOmitsNoLaterSegment(t *testing.T) {
	runWithFixture(t, "after an earlier recording", func(f *fixture) {
		f.scheduleBroadcast(-time.Minute, 0, 1, 2, media.ContentTypeMP4)
		f.scheduleBroadcast(0, 2, 3, 20, media.ContentTypeMPEGTS)
		f.scheduleChange(11*time.Second, func() { f.removeRecording(3) })
		f.runRecorder(time.Hour, "")
		f.checkArchive("1-2 | 8-20")
	})
}

func TestGapAfterARemovedRecordingIsReported(t *testing.T) {
	runWithFixture(t, "expired broadcast", func(f *fixture) {
		f.scheduleBroadcast(0, 0, 1, 5, media.ContentTypeMPEGTS)
		f.runRecorder(time.Minute, "")
		f.scheduleBroadcast(time.Hour, 0, 6, 10, media.ContentTypeMPEGTS)
		f.scheduleBroadcast(2*time.Hour, 0, 11, 15, media.ContentTypeMPEGTS)
		f.removeRecording(1)
		time.Sleep(90 * time.Minute)
		f.runRecorder(time.Hour, "segments 6-10")
		f.checkArchive("gap:6-10 11-15")
	})
}

func TestRemovedClipIsRecordedAgain(t *testing.T) {
	runWithFixture(t, "in the window", func(f *fixture) {
		start := time.Now().Add(-time.Minute)
		f.scheduleBroadcast(-time.Minute, 0, 1, 10, media.ContentTypeMPEGTS)
		for range 2 {
			f.removeRecording(1)
			f.checkError(f.newRecorder().RecordClip(f.t.Context(), start, start.Add(10*time.Second)), "")
			f.checkArchive("1-5")
		}
	})
}

func TestRemovalAfterAStopDuringABroadcastCausesNoDuplicateOrGap(t *testing.T) {
	for _, lastStoredNumber := range []uint64{10, 170} { // The window has lost its first segments in the second case.
		runWithFixture(t, fmt.Sprint(lastStoredNumber), func(f *fixture) {
			f.scheduleBroadcast(0, 0, 1, 180, media.ContentTypeMPEGTS)
			f.runRecorder(time.Duration(2*lastStoredNumber+1)*time.Second, "")
			f.checkArchive(fmt.Sprintf("1-%d", lastStoredNumber))
			f.removeRecording(1)
			f.runRecorder(time.Hour, "")
			f.checkArchive(fmt.Sprintf("%d-180", lastStoredNumber+1))
		})
	}
}

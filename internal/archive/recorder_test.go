package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/media/vod"
	"bitlark.example/bitlark/internal/segment"
)

// fixture is the Window and the Store of a Recorder. Its schedule has all past and future segments.
type fixture struct {
	t        *testing.T
	schedule []client.WindowSegment
	// missingNumber is being repaired.
	missingNumber uint64
	// The fetch of unavailableNumber times out.
	unavailableNumber uint64
	// saveDelay is the lag of the dates behind the cluster's clock, which leads the recorder's by clockOffset.
	saveDelay, clockOffset time.Duration
	// change runs before the first listing from changeAt.
	change   func()
	changeAt time.Time
	// bodies replaces the content of segments.
	bodies    map[uint64][]byte
	rendition string
	files     map[string][]byte
	// A read of the file failingRead fails.
	failingRead string
	// failedWrites are the writes that have failed without an effect so far.
	failedWrites      []func() bool
	ignoresConditions bool
	// The write with the count failingWrite fails, after its effect if isFailureApplied.
	writeCount, failingWrite int
	isFailureApplied         bool
}

func runWithFixture(t *testing.T, name string, test func(f *fixture)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { test(&fixture{t: t, files: make(map[string][]byte)}) })
	})
}

// scheduleBroadcast adds segments of 2 s that are saved from delay on.
func (f *fixture) scheduleBroadcast(delay time.Duration, previousNumber, firstNumber, lastNumber uint64, contentType string) {
	for number, startsAt := firstNumber, time.Now().Add(delay); number <= lastNumber; number, startsAt = number+1, startsAt.Add(2*time.Second) {
		f.schedule = append(f.schedule, client.WindowSegment{
			Number: number, PreviousNumber: previousNumber, ProgramTime: startsAt, DurationSeconds: 2, Discontinuity: number == firstNumber, ContentType: contentType,
		})
		previousNumber = number
	}
}

func (f *fixture) scheduleChange(delay time.Duration, change func()) {
	f.changeAt, f.change = time.Now().Add(delay), change
}

func (f *fixture) ListSegments(context.Context) (client.WindowListing, error) {
	if f.change != nil && !time.Now().Before(f.changeAt) {
		f.change()
		f.change = nil
	}
	listing := client.WindowListing{IsComplete: f.missingNumber == 0, Time: time.Now().Add(f.clockOffset)}
	for _, listed := range f.schedule {
		age := listing.Time.Sub(listed.ProgramTime) - listed.GetDuration() - f.saveDelay
		if age >= 0 && age < segment.WindowDuration && listed.Number != f.missingNumber {
			listing.Segments = append(listing.Segments, listed)
		}
		listing.IsLive = listing.IsLive || age < 0 && !listed.Discontinuity
	}
	if listing.Segments == nil {
		return listing, client.ErrStreamOffline
	}
	return listing, nil
}

func (f *fixture) FetchSegment(_ context.Context, listed client.WindowSegment) ([]byte, error) {
	if listed.Number == f.unavailableNumber {
		time.Sleep(5 * time.Second)
		return nil, context.DeadlineExceeded
	}
	if body, found := f.bodies[listed.Number]; found {
		return body, nil
	}
	return fmt.Append(nil, listed.Number), nil
}

func (f *fixture) ReadFile(_ context.Context, name string) ([]byte, Version, error) {
	if name == f.failingRead {
		return nil, VersionAbsent, errors.New("injected failure")
	} else if content, found := f.files[name]; found {
		return content, computeVersion(content), nil
	}
	return nil, VersionAbsent, fs.ErrNotExist
}

func (f *fixture) WriteFile(ctx context.Context, name, _ string, content []byte, expected Version) (Version, error) {
	applyWrite := func() bool {
		_, actual, _ := f.ReadFile(ctx, name)
		isApplied := expected == VersionAny || expected == actual || f.ignoresConditions
		if isApplied {
			f.files[name] = content
		}
		return isApplied
	}
	if f.writeCount++; f.writeCount == f.failingWrite && !f.isFailureApplied {
		f.failedWrites = append(f.failedWrites, applyWrite)
	} else if applyWrite() && f.writeCount != f.failingWrite {
		return computeVersion(content), nil
	}
	return VersionAbsent, errors.New("injected failure")
}

func (f *fixture) newRecorder() *Recorder {
	return &Recorder{Window: f, Store: f, Root: "show", Rendition: f.rendition, Logger: slog.New(slog.DiscardHandler)}
}

// runRecorder stands for one process. It expects an error that contains expectedError, or none for "".
func (f *fixture) runRecorder(duration time.Duration, expectedError string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	f.checkError(f.newRecorder().RecordStream(ctx), expectedError)
}

func (f *fixture) checkError(err error, expected string) {
	f.t.Helper()
	if (err == nil) != (expected == "") || !strings.Contains(fmt.Sprint(err), expected) {
		f.t.Errorf("error = %v, expected %q", err, expected)
	}
}

// checkArchive compares the recordings, separated by " | ", as runs of continuous segments and gap markers.
func (f *fixture) checkArchive(expected string) {
	f.t.Helper()
	var recordings []string
	for _, name := range slices.Sorted(maps.Keys(f.files)) {
		entries, err := vod.ParsePlaylist(f.files[name])
		if err != nil {
			continue
		}
		var runs []string
		first, previous := 0, 0
		for index, entry := range entries {
			number := int(getNumber(entry))
			actual, found := f.files[path.Join(path.Dir(name), entry.URI)]
			if !found || string(actual) != fmt.Sprint(number) && !bytes.HasSuffix(f.bodies[uint64(number)], actual) {
				f.t.Fatalf("%s names %s, which has %.20q, expected that segment", name, entry.URI, actual)
			}
			if entry.Gap != "" {
				runs = append(runs, "gap:"+entry.Gap)
			}
			if index == 0 || entry.Discontinuity || number != previous+1 {
				first, runs = number, append(runs, "")
			}
			runs[len(runs)-1], previous = fmt.Sprintf("%d-%d", first, number), number
		}
		recordings = append(recordings, strings.Join(runs, " "))
	}
	if actual := strings.Join(recordings, " | "); actual != expected {
		f.t.Errorf("archive = %q, expected %q", actual, expected)
	}
}

func TestRecorderResumesOrMarksTheGap(t *testing.T) {
	for downtime, expected := range map[time.Duration]string{4 * time.Minute: "1-400", 10 * time.Minute: "1-10 gap:11-160 161-400"} {
		runWithFixture(t, downtime.String(), func(f *fixture) {
			f.scheduleBroadcast(0, 0, 1, 400, media.ContentTypeMPEGTS)
			f.runRecorder(21*time.Second, "")
			time.Sleep(downtime)
			f.runRecorder(time.Hour, map[bool]string{true: "segments 11-160"}[strings.Contains(expected, "gap")])
			f.checkArchive(expected)
		})
	}
}

func TestNoFailedWriteLosesOrRepeatsASegment(t *testing.T) {
	const writeCount = 12 + 3 + 2 + 2 + 1 // The segments of two recordings, their playlists, and the index.
	for index := range 2 * writeCount {
		runWithFixture(t, fmt.Sprint(index), func(f *fixture) {
			f.failingWrite, f.isFailureApplied = 1+index/2, index%2 == 0
			f.scheduleBroadcast(-time.Minute, 0, 1, 12, media.ContentTypeMPEGTS)
			f.scheduleBroadcast(-30*time.Second, 12, 13, 15, media.ContentTypeMP4)
			f.runRecorder(time.Minute, "")
			if f.checkArchive("1-12 | 13-15"); f.writeCount < f.failingWrite || !strings.HasSuffix(string(f.files["show/index.m3u8"]), "-13/index.m3u8\n") {
				f.t.Errorf("index = %q after %d writes, expected the second recording and at least %d writes", f.files["show/index.m3u8"], f.writeCount, f.failingWrite)
			}
		})
	}
}

func TestRecorderInsertsARepairedSegmentUnlessItHasExpired(t *testing.T) {
	for repairTime, expected := range map[time.Duration]string{3 * time.Minute: "1-20", time.Hour: "1-4 gap:5-5 6-20"} {
		runWithFixture(t, repairTime.String(), func(f *fixture) {
			f.scheduleBroadcast(0, 0, 1, 20, media.ContentTypeMPEGTS)
			f.missingNumber = 5
			f.runRecorder(repairTime, "segments 5-5")
			f.checkArchive("1-4 gap:5-5 6-20")
			f.missingNumber = 0
			f.runRecorder(time.Minute, map[bool]string{true: "segments 5-5"}[strings.Contains(expected, "gap")])
			f.checkArchive(expected)
		})
	}
}

func TestRecorderInsertsTheLastSegmentBeforeAJump(t *testing.T) {
	runWithFixture(t, "segment 100 names 4 as its predecessor", func(f *fixture) {
		f.scheduleBroadcast(0, 0, 1, 5, media.ContentTypeMPEGTS)
		f.scheduleBroadcast(30*time.Second, 4, 100, 105, media.ContentTypeMPEGTS)
		f.missingNumber = 5
		f.runRecorder(time.Minute, "segments 5-99")
		f.missingNumber, f.schedule[5].PreviousNumber = 0, 5
		f.runRecorder(time.Minute, "")
		f.checkArchive("1-5 100-105")
	})
}

func TestRecorderThatStartsDuringARepairKeepsTheOldestSegment(t *testing.T) {
	runWithFixture(t, "segment 1 is missing", func(f *fixture) {
		f.scheduleBroadcast(-time.Minute, 0, 1, 20, media.ContentTypeMPEGTS)
		f.missingNumber = 1
		f.runRecorder(time.Minute, "segments 1-1")
		f.missingNumber = 0
		f.runRecorder(time.Minute, "")
		f.checkArchive("1-20")
	})
}

func TestRecorderOmitsABroadcastThatLacksItsRendition(t *testing.T) {
	scheduleRenditions := func(f *fixture) {
		f.rendition = "720p"
		for index, name := range []string{"720p", "1080p", "", "720p"} {
			number := uint64(index + 1)
			f.scheduleBroadcast(time.Duration(index)*10*time.Second, number-1, number, number, media.ContentTypeMPEGTS)
			f.schedule[index].Rendition = name
		}
	}
	runWithFixture(t, "stream", func(f *fixture) {
		scheduleRenditions(f)
		f.runRecorder(time.Minute, "")
		f.checkArchive("1-1 gap:2-3 4-4")
	})
	runWithFixture(t, "clip", func(f *fixture) {
		scheduleRenditions(f)
		err := f.newRecorder().RecordClip(f.t.Context(), time.Now().Add(5*time.Second), time.Now().Add(25*time.Second))
		if f.checkArchive(""); err == nil || !strings.Contains(err.Error(), `rendition is "720p"`) {
			f.t.Errorf("RecordClip = %v, expected an error that names the rendition", err)
		}
	})
}

func TestRecorderFollowsLaterBroadcasts(t *testing.T) {
	runWithFixture(t, "one process", func(f *fixture) {
		f.scheduleBroadcast(0, 0, 1, 5, media.ContentTypeMPEGTS)
		f.scheduleBroadcast(time.Minute, 5, 100, 105, media.ContentTypeMPEGTS) // Unused numbers are no gap.
		f.schedule[8].IsGap = true
		f.scheduleBroadcast(time.Hour, 0, 900, 905, media.ContentTypeMPEGTS)
		f.scheduleBroadcast(2*time.Hour, 0, 1, 3, media.ContentTypeMPEGTS) // A new cluster.
		f.runRecorder(3*time.Hour, "")
		f.checkArchive("1-5 100-102 gap:103-103 104-105 | 900-905 | 1-3")
	})
}

func TestGapIsMarkedIfTheWholeWindowHasExpiredDuringAStop(t *testing.T) {
	runWithFixture(t, "the stream is offline at the restart", func(f *fixture) {
		f.scheduleBroadcast(0, 0, 1, 20, media.ContentTypeMPEGTS)
		f.scheduleBroadcast(2*time.Hour, 0, 100, 105, media.ContentTypeMPEGTS)
		f.runRecorder(21*time.Second, "")
		time.Sleep(time.Hour)
		f.runRecorder(2*time.Hour, "segments 11-99")
		f.checkArchive("1-10 | gap:11-99 100-105")
	})
}

func TestRecordClip(t *testing.T) {
	for _, test := range []struct {
		start, end time.Duration
		expected   string
	}{{-55 * time.Second, -50 * time.Second, "3-5"}, {-3 * time.Second, 7 * time.Second, "29-34"}, {15 * time.Second, time.Hour, "38-40"}, {-time.Hour, -time.Minute, ""}} {
		runWithFixture(t, test.start.String(), func(f *fixture) {
			f.scheduleBroadcast(-time.Minute, 0, 1, 40, media.ContentTypeMPEGTS)
			if err := f.newRecorder().RecordClip(f.t.Context(), time.Now().Add(test.start), time.Now().Add(test.end)); (err == nil) != (test.expected != "") {
				f.t.Errorf("RecordClip = %v, expected an error only without a segment", err)
			}
			f.checkArchive(test.expected)
		})
	}
}

func TestRecorderStoresTheSuccessorsOfAnUnavailableSegmentAtOnce(t *testing.T) {
	runWithFixture(t, "each fetch of segment 3 times out", func(f *fixture) {
		f.scheduleBroadcast(-20*time.Second, 0, 1, 12, media.ContentTypeMPEGTS)
		f.unavailableNumber = 3
		f.runRecorder(20*time.Second, "segments 3-3")
		f.checkArchive("1-2 gap:3-3 4-12")
		f.unavailableNumber = 0
		f.runRecorder(time.Second, "")
		f.checkArchive("1-12")
	})
}

func TestRestartedRecorderFillsAGapInAnyRecordingOfTheWindow(t *testing.T) {
	for missingNumber := range uint64(7) {
		runWithFixture(t, fmt.Sprint(missingNumber), func(f *fixture) {
			f.scheduleBroadcast(-time.Minute, 0, 1, 3, media.ContentTypeMPEGTS)
			f.scheduleBroadcast(-50*time.Second, 3, 4, 4, media.ContentTypeMP4)
			f.scheduleBroadcast(-40*time.Second, 4, 5, 7, media.ContentTypeMPEGTS)
			f.missingNumber = missingNumber + 1
			f.runRecorder(time.Minute, "may lack")
			f.missingNumber = 0
			f.runRecorder(time.Minute, "")
			if missingNumber+1 == 4 {
				f.checkArchive("1-3 5-7 | 4-4")
			} else {
				f.checkArchive("1-3 | 4-4 | 5-7")
			}
			if index := string(f.files["show/index.m3u8"]); strings.HasSuffix(index, "-4/index.m3u8\n") {
				f.t.Errorf("index = %q, expected the recording of segment 7", index)
			}
		})
	}
}

func TestLateWriteTruncatesNoRecording(t *testing.T) {
	for index := range 2 * 14 {
		runWithFixture(t, fmt.Sprint(index), func(f *fixture) {
			f.failingWrite, f.ignoresConditions = 1+index/2, index%2 == 0
			f.scheduleBroadcast(0, 0, 1, 3, media.ContentTypeMPEGTS)
			f.scheduleBroadcast(10*time.Second, 3, 4, 6, media.ContentTypeMP4)
			f.scheduleChange(time.Minute, func() {
				f.failedWrites[0]()
				if !f.ignoresConditions {
					f.checkArchive("1-3 | 4-6")
				}
			})
			f.runRecorder(2*time.Minute, "")
			f.checkArchive("1-3 | 4-6")
		})
	}
}

func TestRecorderDetectsANewClusterThatHasPassedItsLastNumber(t *testing.T) {
	for _, delay := range []time.Duration{-10 * time.Second, -2 * time.Minute} { // The second cluster's clock can be behind.
		runWithFixture(t, delay.String(), func(f *fixture) {
			f.scheduleBroadcast(-time.Minute, 0, 1, 5, media.ContentTypeMPEGTS)
			f.runRecorder(time.Minute, "")
			f.schedule = nil
			f.scheduleBroadcast(delay-30*time.Second, 0, 1, 10, media.ContentTypeMPEGTS)
			f.runRecorder(time.Minute, "")
			f.checkArchive(map[bool]string{true: "1-5 | 1-10", false: "1-10 | 1-5"}[delay > -time.Minute])
		})
	}
}

func TestOnlyAMalformedPlaylistAdvisesADeletion(t *testing.T) {
	runWithFixture(t, "one recording", func(f *fixture) {
		f.scheduleBroadcast(0, 0, 1, 2, media.ContentTypeMPEGTS)
		f.runRecorder(time.Minute, "")
		f.failingRead = "show/20000101T000000Z-1/index.m3u8"
		if err := f.newRecorder().RecordStream(f.t.Context()); err == nil || strings.Contains(err.Error(), "delete") {
			f.t.Errorf("error = %v, expected that of the store", err)
		}
		f.files[f.failingRead], f.failingRead = []byte("malformed"), ""
		f.runRecorder(time.Minute, "delete show/index.m3u8")
	})
}

func TestRecorderBeginsARecordingWhereTheTracksChangeOrMP4TimestampsRestart(t *testing.T) {
	for contentType, container := range map[string]string{
		media.ContentTypeMPEGTS: "-f mpegts", media.ContentTypeMP4: "-f mp4 -movflags frag_keyframe+delay_moov+frag_discont",
	} {
		encodeSegment := func(options string) []byte {
			return mediatest.RunFFmpeg(t, nil, strings.Fields(
				"-v error -f lavfi -i testsrc2=size=64x36 -f lavfi -i sine -t 0.2 -c:v libx264 "+options+" "+container+" -")...)
		}
		silent, full, later := encodeSegment("-an"), encodeSegment("-c:a aac"), encodeSegment("-c:a aac -output_ts_offset 9")
		runWithFixture(t, container, func(f *fixture) {
			f.bodies = map[uint64][]byte{1: silent, 2: silent, 3: full, 4: full, 5: later, 6: full, 7: silent}
			f.scheduleBroadcast(0, 0, 1, 4, contentType)
			f.scheduleBroadcast(10*time.Second, 4, 5, 5, contentType)
			f.scheduleBroadcast(20*time.Second, 5, 6, 6, contentType)
			f.scheduleBroadcast(24*time.Second, 6, 7, 7, contentType)
			for range 8 { // Each process reads the tracks from the store.
				f.runRecorder(4*time.Second, "")
			}
			if contentType == media.ContentTypeMP4 {
				f.checkArchive("1-2 | 3-4 5-5 | 6-6 | 7-7")
			} else {
				f.checkArchive("1-2 | 3-4 5-5 6-6 | 7-7")
			}
		})
	}
}

func TestRecordClipIsWholeOrFails(t *testing.T) {
	for name, test := range map[string]struct {
		change                  func(*fixture)
		start, end              time.Duration
		expected, expectedError string
	}{
		"dates lag":                {func(f *fixture) { f.saveDelay = 80 * time.Second }, -4 * time.Second, 4 * time.Second, "299-302", ""},
		"the local clock is ahead": {func(f *fixture) { f.clockOffset = -5 * time.Minute }, -4 * time.Second, 4 * time.Second, "299-302", ""},
		"the start has expired":    {func(*fixture) {}, -400 * time.Second, -290 * time.Second, "gap:1-150 151-155", "segments 1-150"},
		"a segment is lost":        {func(f *fixture) { f.missingNumber = 300 }, -4 * time.Second, 4 * time.Second, "299-299 gap:300-300 301-302", "300-300"},
		"the last segment is lost": {func(f *fixture) { f.missingNumber = 302 }, -4 * time.Second, 4 * time.Second, "299-301", "segment 301"},
		"the last one expires":     {func(f *fixture) { f.unavailableNumber = 302 }, -4 * time.Second, 4 * time.Second, "299-301", "segment 301"},
		"a repair elsewhere":       {func(f *fixture) { f.missingNumber = 290 }, -4 * time.Second, 4 * time.Second, "299-302", ""},
		"a repair in the range": {func(f *fixture) {
			f.missingNumber = 299
			f.scheduleChange(time.Minute, func() { f.missingNumber = 0 })
		}, -4 * time.Second, 4 * time.Second, "299-302", ""},
	} {
		runWithFixture(t, name, func(f *fixture) {
			f.scheduleBroadcast(-10*time.Minute, 0, 1, 400, media.ContentTypeMPEGTS)
			test.change(f)
			f.checkError(f.newRecorder().RecordClip(f.t.Context(), time.Now().Add(test.start), time.Now().Add(test.end)), test.expectedError)
			f.checkArchive(test.expected)
		})
	}
}

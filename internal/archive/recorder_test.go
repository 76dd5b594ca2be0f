package archive

import (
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
	"bitlark.example/bitlark/internal/media/vod"
	"bitlark.example/bitlark/internal/segment"
)

// fixture is the Window and the Store of a Recorder. Its schedule has all past and future segments.
type fixture struct {
	t        *testing.T
	schedule []client.WindowSegment
	// missingNumber is being repaired.
	missingNumber uint64
	rendition     string
	files         map[string][]byte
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

func (f *fixture) ListSegments(context.Context) (client.WindowListing, error) {
	listing := client.WindowListing{IsComplete: f.missingNumber == 0}
	for _, listed := range f.schedule {
		if age := time.Since(listed.ProgramTime) - listed.GetDuration(); age >= 0 && age < segment.WindowDuration && listed.Number != f.missingNumber {
			listing.Segments = append(listing.Segments, listed)
		}
	}
	if listing.Segments == nil {
		return listing, client.ErrStreamOffline
	}
	return listing, nil
}

func (f *fixture) FetchSegment(_ context.Context, listed client.WindowSegment) ([]byte, error) {
	return fmt.Append(nil, listed.Number), nil
}

func (f *fixture) ReadFile(_ context.Context, name string) ([]byte, error) {
	if content, found := f.files[name]; found {
		return content, nil
	}
	return nil, fs.ErrNotExist
}

func (f *fixture) WriteFile(_ context.Context, name, _ string, content []byte) error {
	if f.writeCount++; f.writeCount != f.failingWrite || f.isFailureApplied {
		f.files[name] = content
	}
	if f.writeCount == f.failingWrite {
		return errors.New("injected failure")
	}
	return nil
}

func (f *fixture) newRecorder() *Recorder {
	return &Recorder{Window: f, Store: f, Root: "show", Rendition: f.rendition, Logger: slog.New(slog.DiscardHandler)}
}

// runRecorder stands for one process.
func (f *fixture) runRecorder(duration time.Duration) {
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	if err := f.newRecorder().RecordStream(ctx); err != nil {
		f.t.Fatal(err)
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
			var number int
			if _, err := fmt.Sscan(string(f.files[path.Join(path.Dir(name), entry.URI)]), &number); err != nil {
				f.t.Fatalf("%s names %s, which is not stored: %v", name, entry.URI, err)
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
			f.runRecorder(21 * time.Second)
			time.Sleep(downtime)
			f.runRecorder(time.Hour)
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
			f.runRecorder(time.Minute)
			if f.checkArchive("1-12 | 13-15"); f.writeCount < f.failingWrite || !strings.HasSuffix(string(f.files["show/index.m3u8"]), "-13/index.m3u8\n") {
				f.t.Errorf("index = %q after %d writes, expected the second recording and at least %d writes", f.files["show/index.m3u8"], f.writeCount, f.failingWrite)
			}
		})
	}
}

func TestRecorderWaitsForARepairUntilTheSuccessorsWouldExpire(t *testing.T) {
	for repairTime, expected := range map[time.Duration]string{3 * time.Minute: "1-20", time.Hour: "1-4 gap:5-5 6-20"} {
		runWithFixture(t, repairTime.String(), func(f *fixture) {
			f.scheduleBroadcast(0, 0, 1, 20, media.ContentTypeMPEGTS)
			f.missingNumber = 5
			f.runRecorder(repairTime)
			f.missingNumber = 0
			f.runRecorder(time.Minute)
			f.checkArchive(expected)
		})
	}
}

func TestRecorderWaitsForTheLastSegmentBeforeAJump(t *testing.T) {
	runWithFixture(t, "segment 100 names 4 as its predecessor", func(f *fixture) {
		f.scheduleBroadcast(0, 0, 1, 5, media.ContentTypeMPEGTS)
		f.scheduleBroadcast(30*time.Second, 4, 100, 105, media.ContentTypeMPEGTS)
		f.missingNumber = 5
		f.runRecorder(time.Minute)
		f.missingNumber, f.schedule[5].PreviousNumber = 0, 5
		f.runRecorder(time.Minute)
		f.checkArchive("1-5 100-105")
	})
}

func TestRecorderThatStartsDuringARepairKeepsTheOldestSegment(t *testing.T) {
	runWithFixture(t, "segment 1 is missing", func(f *fixture) {
		f.scheduleBroadcast(-time.Minute, 0, 1, 20, media.ContentTypeMPEGTS)
		f.missingNumber = 1
		f.runRecorder(time.Minute)
		f.missingNumber = 0
		f.runRecorder(time.Minute)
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
		f.runRecorder(time.Minute)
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
		f.runRecorder(3 * time.Hour)
		f.checkArchive("1-5 100-102 gap:103-103 104-105 | 900-905 | 1-3")
	})
}

func TestGapIsMarkedIfTheWholeWindowHasExpiredDuringAStop(t *testing.T) {
	runWithFixture(t, "the stream is offline at the restart", func(f *fixture) {
		f.scheduleBroadcast(0, 0, 1, 20, media.ContentTypeMPEGTS)
		f.scheduleBroadcast(2*time.Hour, 0, 100, 105, media.ContentTypeMPEGTS)
		f.runRecorder(21 * time.Second)
		time.Sleep(time.Hour)
		f.runRecorder(2 * time.Hour)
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

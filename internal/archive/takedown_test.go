package archive

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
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

// readOnlyStore fails each write from start to end.
type readOnlyStore struct {
	*fixture
	start, end time.Time
}

func (s readOnlyStore) WriteFile(ctx context.Context, name, contentType string, content []byte, expected Version) (Version, error) {
	if now := time.Now(); now.After(s.start) && now.Before(s.end) {
		return VersionAbsent, errors.New("injected failure")
	}
	return s.fixture.WriteFile(ctx, name, contentType, content, expected)
}

func TestRecorderFailsIfAndOnlyIfAListedSegmentIsNotCopied(t *testing.T) {
	for name, test := range map[string]struct {
		isClip, hasNoEarlierBroadcast bool
		// laterRenditions has the listed rendition of each broadcast after the takedown.
		laterRenditions []string
	}{
		"clip":                              {isClip: true},
		"clip without entries":              {isClip: true, hasNoEarlierBroadcast: true},
		"clip with a later broadcast":       {isClip: true, laterRenditions: []string{"low"}},
		"clip with only a later broadcast":  {isClip: true, hasNoEarlierBroadcast: true, laterRenditions: []string{"low"}},
		"stream that omits the rendition":   {laterRenditions: []string{"high"}},
		"stream that resumes the rendition": {laterRenditions: []string{"high", "low"}},
	} {
		for isTakenDown, expectedError := range map[bool]string{true: "range 5-8 were not copied; their count is 4", false: ""} {
			runWithFixture(t, fmt.Sprint(name, " ", isTakenDown), func(f *fixture) {
				start, previousNumber := time.Now(), uint64(0)
				scheduleRendition := func(startOffset time.Duration, firstNumber uint64, rendition string) {
					f.scheduleBroadcast(time.Until(start.Add(startOffset)), previousNumber, firstNumber, firstNumber+3, media.ContentTypeMPEGTS)
					for index := len(f.schedule) - 4; index < len(f.schedule); index++ {
						f.schedule[index].Rendition = rendition
					}
					previousNumber = firstNumber + 3
				}
				if f.rendition = "low"; !test.hasNoEarlierBroadcast {
					scheduleRendition(0, 1, "low")
				}
				scheduleRendition(time.Minute, 5, "low")
				f.scheduleChange(71*time.Second, func() {
					if isTakenDown {
						f.schedule, previousNumber = nil, 0
					}
					for index, rendition := range test.laterRenditions {
						scheduleRendition(time.Duration(80+10*index)*time.Second, uint64(101+4*index), rendition)
					}
				})
				recorder := f.newRecorder()
				recorder.Store = readOnlyStore{f, start.Add(59 * time.Second), start.Add(75 * time.Second)}
				if test.isClip {
					f.checkError(recorder.RecordClip(f.t.Context(), start, start.Add(2*time.Minute)), expectedError)
					return
				}
				ctx, cancel := context.WithTimeout(f.t.Context(), 121*time.Second)
				defer cancel()
				f.checkError(recorder.RecordStream(ctx), expectedError)
			})
		}
	}
}

// expiringWindow removes the oldest segment between the first listing and its fetch.
type expiringWindow struct{ *fixture }

func (w expiringWindow) FetchSegment(ctx context.Context, listed client.WindowSegment) ([]byte, error) {
	if listed.Number == 1 {
		w.schedule = w.schedule[1:]
		return nil, client.ErrSegmentExpired
	}
	return w.fixture.FetchSegment(ctx, listed)
}

func TestNewArchiveNeedsNoSegmentThatExpiresInItsFirstPoll(t *testing.T) {
	runWithFixture(t, "oldest segment", func(f *fixture) {
		f.scheduleBroadcast(-time.Minute, 0, 1, 5, media.ContentTypeMPEGTS)
		recorder := f.newRecorder()
		recorder.Window = expiringWindow{f}
		ctx, cancel := context.WithTimeout(f.t.Context(), 9*time.Second)
		defer cancel()
		f.checkError(recorder.RecordStream(ctx), "")
		f.checkArchive("2-5")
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

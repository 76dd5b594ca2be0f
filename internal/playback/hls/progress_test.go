package hls

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
)

func setDuration(duration time.Duration) func(*segment.Segment) {
	return func(next *segment.Segment) { next.Duration = duration }
}

// restartServer discards all that the service of f remembers.
func (f *fixture) restartServer() { f.service.catalog = newCatalog(f, f.service.options.Logger) }

func (f *fixture) joinOtherPlayer(t *testing.T) {
	snapshot, _ := f.WaitUntilCurrent(t.Context())
	f.service.catalog.listInitialSegments(t.Context(), "show", fetchInitialSegments(t.Context(), f.FetchSegment, snapshot))
}

// listingFaults keep a server from learning the descriptions of all but the last of 20 segments.
var listingFaults = map[string]func(*fixture){
	"unreadable window":   func(f *fixture) { f.listErr = errors.New("no holder") },
	"holder under repair": func(f *fixture) { f.unlistedCount = 19 },
}

func TestPlaylistWaitsForAWholeListing(t *testing.T) {
	for name, injectFault := range listingFaults {
		for firstNumber, expectedStart := range map[uint64]int{0: 1, 1: 6} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := newFixture(t)
					f.saveSegments(20, nil)
					injectFault(f)
					target := f.buildPath(firstNumber, playlistFile)
					if response := f.sendGet(target); response.Code != http.StatusServiceUnavailable {
						t.Fatalf("response without a listing = %d %s, expected 503", response.Code, response.Body)
					}
					time.AfterFunc(3*time.Second, func() { f.changeState(func() { f.listErr, f.unlistedCount = nil, 0 }) })
					f.expectListed(t, target, expectedStart, 20)
				})
			})
		}
	}
}

func TestRewindPlaylistKeepsItsStartThroughAListingFault(t *testing.T) {
	for name, injectFault := range listingFaults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.saveSegments(20, nil)
				target := f.buildPath(0, playlistFile)
				f.expectListed(t, target, 1, 20)
				injectFault(f)
				time.Sleep(2 * maxListAge)
				f.saveSegments(1, nil)
				f.expectListed(t, target, 1, 21)
			})
		})
	}
}

func TestListedInitializationIsNeverMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(2, func(next *segment.Segment) {
			next.ContentType, next.Body = media.ContentTypeMP4, []byte("\x00\x00\x00\x08moov")
		})
		f.saveSegments(2, markDiscontinuity)
		for _, step := range []struct {
			listErr  error
			expected int
		}{{errors.New("no holder"), http.StatusServiceUnavailable}, {nil, http.StatusOK}} {
			if f.listErr = step.listErr; f.sendGet(f.buildPath(1, "init-0.mp4")).Code != step.expected {
				t.Errorf("with the listing error %v, init-0.mp4 does not get status %d", step.listErr, step.expected)
			}
		}
	})
}

func TestOnlyAPlayerFromAnotherServerWaitsForALaggingReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startedAt := newFixture(t), time.Now()
		f.saveSegments(20, nil)
		f.proofAge = time.Hour
		if f.expectListed(t, f.joinStream(t, "index.m3u8"), 18, 20); time.Since(startedAt) > 0 {
			t.Errorf("a new session waited for %v, expected no wait", time.Since(startedAt))
		}
		f.restartServer()
		time.AfterFunc(time.Second, func() {
			f.saveSegments(1, nil)
			f.changeState(func() { f.proofAge = 0 })
		})
		f.expectListed(t, f.buildPath(1, playlistFile), 7, 21)
	})
}

func TestPlayerThatReturnsFromAnotherServerGetsNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, other := newFixture(t), newFixture(t)
		target := f.buildPath(1, playlistFile)
		f.saveSegments(5, nil)
		f.expectListed(t, target, 1, 5)
		time.Sleep(10 * time.Second)
		f.saveSegments(20, nil)
		other.saveSegments(25, nil)
		other.expectListed(t, target, 11, 25)
		f.admittedAt = time.Now()
		f.expectListed(t, target, 11, 25)
	})
}

func TestBacklogOfAnyLengthIsListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(3, setDuration(500*time.Millisecond))
		target := f.buildPath(1, playlistFile)
		f.expectListed(t, target, 1, 3)
		f.saveSegments(100, nil)
		f.expectListed(t, target, 4, 103)
		f.expectListed(t, target, 44, 103)
	})
}

// Between two saves, the holders keep every listed segment.
func TestRewindListsNoSegmentThatWasAboutToExpireAtTheLatestSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for index := range 175 {
			if time.Sleep(2 * time.Second); index < 100 || index >= 120 {
				f.saveSegments(1, nil)
			}
			if index%10 == 0 {
				f.restartServer()
			}
			first := f.fetchPlaylist(t, f.buildPath(0, playlistFile)).MediaSequence
			if age := f.saved[len(f.saved)-1].SavedAt.Sub(f.saved[first-1].SavedAt); age > retention-10*time.Second {
				t.Fatalf("the playlist lists segment %d at the age %v", first, age)
			}
		}
	})
}

// A holder that has restarted does not know the age of its segments, and states the highest possible one.
func TestSegmentOfUnknownAgeStaysListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.ageError = segment.WindowDuration + time.Second
		for newest := 1; newest <= 3; newest++ {
			f.saveSegments(1, nil)
			f.expectListed(t, f.buildPath(1, playlistFile), 1, newest)
		}
	})
}

func (f *fixture) fetchPlaylist(t *testing.T, target string) *playlist.Media {
	t.Helper()
	var listed playlist.Media
	if response := f.sendGet(target); listed.Unmarshal(response.Body.Bytes()) != nil {
		t.Fatalf("response = %d %s, expected a playlist", response.Code, response.Body)
	}
	return &listed
}

// The player follows RFC 8216, 6.3.4, and keeps its first URL. Its server restarts at random, and has other players.
func TestEachPlaylistContinuesThePreviousOne(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			usualDuration := []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second}[seed%3]
			f.saveSegments(3, setDuration(usualDuration))
			target := f.buildPath(1, playlistFile)
			previous, startedAt := f.fetchPlaylist(t, target), time.Now()
			for mediaEnd := startedAt; time.Since(startedAt) < 4*time.Minute; {
				time.Sleep(time.Duration(previous.TargetDuration) * time.Second)
				for isStalled := random.IntN(3) == 0 && previous.TargetDuration < 5; !isStalled && mediaEnd.Before(time.Now()); {
					duration := usualDuration
					if random.IntN(80) == 0 {
						duration = time.Duration(5+random.IntN(30)) * time.Second
					}
					f.saveSegments(1, setDuration(duration))
					mediaEnd = mediaEnd.Add(duration)
				}
				if random.IntN(5) == 0 {
					f.restartServer()
					f.joinOtherPlayer(t)
				}
				next := f.fetchPlaylist(t, target)
				if next.MediaSequence < previous.MediaSequence || next.MediaSequence > previous.MediaSequence+len(previous.Segments) || next.TargetDuration < previous.TargetDuration {
					t.Fatalf("seed %d: %d segments from %d with the target duration %d are followed by segments from %d with %d", seed,
						len(previous.Segments), previous.MediaSequence, previous.TargetDuration, next.MediaSequence, next.TargetDuration)
				}
				previous = next
			}
		})
	}
}

func TestTargetDurationIsRecoveredAtAServerWithOtherPlayers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(1, setDuration(5*time.Second))
		f.saveSegments(9, setDuration(2*time.Second))
		for range 20 {
			f.saveSegments(1, nil)
			f.joinOtherPlayer(t)
		}
		if actual := f.expectListed(t, f.buildPath(1, playlistFile), 16, 30).TargetDuration; actual != 5 {
			t.Errorf("target duration = %d, expected 5", actual)
		}
	})
}

func TestSegmentAfterAJumpFromAnUnknownTailHasATag(t *testing.T) {
	f := newFixture(t)
	f.saveSegments(1, func(next *segment.Segment) { next.Number, next.Discontinuity = 2002, true })
	if body := f.sendGet(f.buildPath(1, playlistFile)).Body.String(); !strings.Contains(body, "#EXT-X-DISCONTINUITY\n") {
		t.Errorf("playlist = %q, expected EXT-X-DISCONTINUITY", body)
	}
}

func TestSlotOutlastsTheWaitsThatTheServerCauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(3, setDuration(4*time.Second))
		request := httptest.NewRequest(http.MethodGet, f.buildPath(1, playlistFile), nil)
		request.Header.Set("Range", "bytes=0-")
		f.mux.ServeHTTP(httptest.NewRecorder(), request)
		time.Sleep(time.Second)
		heldAt := time.Now()
		f.mux.ServeHTTP(httptest.NewRecorder(), request)
		if actual := f.slotExpiresAt.Sub(heldAt); time.Since(heldAt) == 0 || actual != timeouts.SlotLease {
			t.Errorf("a request that was held for %v has renewed the slot for %v, expected %v", time.Since(heldAt), actual, timeouts.SlotLease)
		}
		f.saveSegments(1, setDuration(12*time.Second))
		f.expectListed(t, f.buildPath(1, playlistFile), 1, 4)
		if actual := time.Until(f.slotExpiresAt); actual != 24*time.Second {
			t.Errorf("a playlist with the target duration 12 keeps the slot for %v, expected 24s", actual)
		}
	})
}

package hls

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/segment"
)

func TestTargetDurationNeverFallsInASession(t *testing.T) {
	first, moveTarget, backup, other := newFixture(t), newFixture(t), newFixture(t), newFixture(t)
	saveSegments := func(count int, duration time.Duration) {
		for _, server := range []*fixture{first, moveTarget, backup, other} {
			server.saveSegments(count, func(next *segment.Segment) { next.Duration = duration })
		}
	}
	expectTargetDuration := func(step string, server *fixture, target string, firstNumber, lastNumber, expected int) {
		t.Helper()
		if actual := server.expectListed(t, target, firstNumber, lastNumber).TargetDuration; actual != expected {
			t.Errorf("target duration %s = %d, expected %d", step, actual, expected)
		}
	}
	target := first.buildPath(1, playlistFile)
	saveSegments(3, 2400*time.Millisecond)
	expectTargetDuration("at the start", first, target, 1, 3, 2)
	saveSegments(1, 10*time.Second)
	expectTargetDuration("with a segment of 10 s", first, target, 1, 4, 10)
	for newest := 5; newest <= 30; newest++ {
		saveSegments(1, 2*time.Second)
		expectTargetDuration("after that segment", first, target, max(newest-14, 1), newest, 10)
	}
	expectTargetDuration("after a failover", backup, target, 16, 30, 10)
	first.openErrors = []error{&delivery.Redirect{Target: first.members[1], Token: first.SignToken(), Moved: true}}
	expectTargetDuration("after a move", moveTarget, first.sendGet(target).Header().Get("Location"), 16, 30, 10)
	expectTargetDuration("of a later session", other, other.buildPath(28, playlistFile), 28, 30, 2)
}

func TestTargetDurationOutlastsTheExpiryOfItsSegmentAndTheLossOfTheServer(t *testing.T) {
	for firstNumber, expected := range map[uint64]int{1: 9, 2: 2} {
		synctest.Test(t, func(t *testing.T) {
			backup := newFixture(t)
			backup.saveSegments(1, func(next *segment.Segment) { next.Duration = 9 * time.Second })
			for range 200 {
				time.Sleep(2 * time.Second)
				backup.saveSegments(1, func(next *segment.Segment) { next.Duration = 2 * time.Second })
			}
			if actual := backup.expectListed(t, backup.buildPath(firstNumber, playlistFile), 187, 201).TargetDuration; actual != expected {
				t.Errorf("target duration of a session from segment %d = %d, expected %d", firstNumber, actual, expected)
			}
		})
	}
}

func TestRewindSessionKeepsItsTargetDurationOnABackupPathway(t *testing.T) {
	for name, test := range map[string]struct{ countBeforeEntry, expected int }{
		"long segment in the session":       {100, 9},
		"long segment only in the listing":  {148, 2},
		"long segment expired before entry": {200, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				first, backup := newFixture(t), newFixture(t)
				saveSegments := func(count int, duration time.Duration) {
					for range count {
						time.Sleep(duration)
						for _, server := range []*fixture{first, backup} {
							server.saveSegments(1, func(next *segment.Segment) { next.Duration = duration })
						}
					}
				}
				expectTargetDuration := func(server *fixture, target string) {
					t.Helper()
					if playlist := server.sendGet(target).Body.String(); !strings.Contains(playlist, fmt.Sprintf("TARGETDURATION:%d\n", test.expected)) {
						t.Errorf("%s starts with %.60q, expected a target duration of %d", target, playlist, test.expected)
					}
				}
				saveSegments(1, 9*time.Second)
				saveSegments(test.countBeforeEntry, 2*time.Second)
				entry := first.sendGet("/hls/show/rewind.m3u8").Body.String()
				lines := strings.Fields(entry)
				playlistURL, steeringURL := lines[len(lines)-1], strings.Split(entry, `"`)[1]
				expectTargetDuration(first, playlistURL)
				var manifest steeringManifest
				for range 2 { // The second is the reload from a directory node.
					if err := json.Unmarshal(first.sendGet(steeringURL).Body.Bytes(), &manifest); err != nil {
						t.Fatal(err)
					}
					steeringURL = manifest.ReloadURI
				}
				saveSegments(200, 2*time.Second)
				expectTargetDuration(backup, manifest.PathwayClones[0].URIReplacement.PerVariantURIs["source"])
				first.service.catalog.removeIdleState(time.Now())
				expectTargetDuration(first, playlistURL)
			})
		})
	}
}

func TestMovedSessionRecoversALaterRiseOfItsTargetDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(1, func(next *segment.Segment) { next.Duration = 9 * time.Second })
		for range 200 {
			time.Sleep(2 * time.Second)
			f.saveSegments(1, func(next *segment.Segment) { next.Duration = 2 * time.Second })
		}
		if actual := f.expectListed(t, f.buildPath(1, playlistFile)+"?target_duration=2", 187, 201).TargetDuration; actual != 9 {
			t.Errorf("target duration = %d, expected 9", actual)
		}
	})
}

func TestTargetDurationCountsASegmentBeforeTheIndex(t *testing.T) {
	for firstNumber, expected := range map[uint64]int{1: 9, 2: 1} {
		synctest.Test(t, func(t *testing.T) {
			backup := newFixture(t)
			backup.saveSegments(1, func(next *segment.Segment) { next.Duration = 9 * time.Second })
			backup.saveSegments(1100, func(next *segment.Segment) { next.Duration = 100 * time.Millisecond })
			if actual := backup.expectListed(t, backup.buildPath(firstNumber, playlistFile), 802, 1101).TargetDuration; actual != expected {
				t.Errorf("target duration of a session from segment %d = %d, expected %d", firstNumber, actual, expected)
			}
		})
	}
}

// The viewer enters again with its token, and may still use the URL of its earlier session.
func TestSessionsOfOneViewerKeepTheirOwnTargetDurations(t *testing.T) {
	for _, entryFile := range []string{"index.m3u8", "rewind.m3u8"} {
		for _, order := range [][]int{{0, 1, 0}, {1, 0, 1}} {
			synctest.Test(t, func(t *testing.T) {
				first, backup := newFixture(t), newFixture(t)
				saveSegments := func(count int, duration time.Duration) {
					for range count {
						time.Sleep(duration)
						for _, server := range []*fixture{first, backup} {
							server.saveSegments(1, func(next *segment.Segment) { next.Duration = duration })
						}
					}
				}
				expectTargetDuration := func(server *fixture, target string, expected int) {
					t.Helper()
					if playlist := server.sendGet(target).Body.String(); !strings.Contains(playlist, fmt.Sprintf("TARGETDURATION:%d\n", expected)) {
						t.Errorf("%s, order %v: %s starts with %.60q, expected a target duration of %d", entryFile, order, target, playlist, expected)
					}
				}
				saveSegments(3, 2*time.Second)
				earlierURL := first.joinStream(t, entryFile)
				saveSegments(1, 9*time.Second)
				for range 20 {
					saveSegments(10, 2*time.Second)
					expectTargetDuration(first, earlierURL, 9)
				}
				urls, expected := []string{earlierURL, first.joinStream(t, entryFile)}, []int{9, 2}
				for _, index := range order {
					first.openErrors = []error{&delivery.Redirect{Target: first.members[1], Token: first.SignToken(), Moved: true}}
					expectTargetDuration(backup, first.sendGet(urls[index]).Header().Get("Location"), expected[index])
					expectTargetDuration(first, urls[index], expected[index])
				}
			})
		}
	}
}

// A long segment is lost with both holders before the record has its duration. A redirect still carries the value.
// Without one, the playlist shares no segment with the previous one, and is valid by itself.
func TestPlaylistStartsAfreshAfterTheLossOfAnUnrecordedDuration(t *testing.T) {
	for query, expected := range map[string]int{"": 2, "?target_duration=9": 9} {
		f := newFixture(t)
		f.saveSegments(1, func(next *segment.Segment) { next.Number, next.Discontinuity = 2002, true })
		if listed := f.expectListed(t, f.buildPath(1, playlistFile)+query, 2002, 2002); listed.TargetDuration != expected || !listed.Segments[0].Discontinuity {
			t.Errorf("target duration = %d and first segment = %+v, expected %d and a discontinuity", listed.TargetDuration, listed.Segments[0], expected)
		}
	}
}

func TestTargetDurationOutlastsAnIncompleteListing(t *testing.T) {
	f := newFixture(t)
	f.saveSegments(1, setDuration(9*time.Second))
	f.saveSegments(29, setDuration(2*time.Second))
	f.unlistedCount = 1
	if actual := f.expectListed(t, f.buildPath(1, playlistFile), 16, 30).TargetDuration; actual != 9 {
		t.Errorf("target duration = %d with a listing that lacks segment 1, expected 9", actual)
	}
}

package hls

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/segment"
)

func TestPlayerCountsAsReturningUntilItsLastRedirectIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		if f.service.HasReturningPlayers() {
			t.Error("a player is returning before any redirect, expected none")
		}
		for reloadCount := range 60 {
			f.openErrors = []error{&delivery.Redirect{Target: f.members[1], Token: "T", Hops: 1, Moved: true}}
			if status := f.sendGet(f.buildPath(7, playlistFile)).Code; status != http.StatusMovedPermanently {
				t.Fatalf("the reload got status %d, expected 301", status)
			}
			if time.Sleep(2 * time.Second); !f.service.HasReturningPlayers() {
				t.Fatalf("no player is returning after reload %d, expected one", reloadCount)
			}
		}
		if time.Sleep(lingerQuietTime); f.service.HasReturningPlayers() {
			t.Errorf("a player is returning after %v without a request, expected none", lingerQuietTime)
		}
	})
}

func TestPlayerOfLongSegmentsCountsAsReturningBetweenItsReloads(t *testing.T) {
	const targetDuration = 12 * time.Second
	for name, testCase := range map[string]struct {
		risesAfterMove bool
		listErr        error
	}{
		"long segment before the move": {false, nil},
		"no holder answers":            {false, errors.New("no holder answers")},
		"long segment after the move":  {true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				saveLongSegment := func() { f.saveSegments(1, func(next *segment.Segment) { next.Duration = targetDuration }) }
				if f.saveSegments(3, nil); !testCase.risesAfterMove {
					saveLongSegment()
				}
				if status := f.sendGet(f.buildPath(1, playlistFile)).Code; status != http.StatusOK {
					t.Fatalf("the first playlist got status %d, expected 200", status)
				}
				if f.listErr = testCase.listErr; f.listErr != nil {
					f.unlistedCount = len(f.saved)
				}
				// The reloads outlast the session's progress on this server.
				for reloadCount := range 10 {
					f.openErrors = []error{&delivery.Redirect{Target: f.members[1], Token: "T", Hops: 1, Moved: true}}
					if status := f.sendGet(f.buildPath(1, playlistFile)).Code; status != http.StatusMovedPermanently {
						t.Fatalf("the reload got status %d, expected 301", status)
					}
					if testCase.risesAfterMove {
						saveLongSegment()
					}
					for elapsed := time.Second; elapsed < 2*targetDuration; elapsed += time.Second {
						time.Sleep(time.Second)
						if f.service.catalog.removeIdleState(time.Now()); !f.service.HasReturningPlayers() {
							t.Fatalf("no player is returning %v after reload %d with a target duration of %v, expected one", elapsed, reloadCount, targetDuration)
						}
					}
				}
				if time.Sleep(time.Second); f.service.HasReturningPlayers() {
					t.Error("a player is returning after two target durations without a request, expected none")
				}
			})
		})
	}
}

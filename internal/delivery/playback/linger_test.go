package playback

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/knownissue"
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
	synctest.Test(t, func(t *testing.T) {
		const targetDuration = 12 * time.Second
		f := newFixture(t)
		f.saveSegments(3, func(first *segment.Segment) { first.Duration = targetDuration })
		if status := f.sendGet(f.buildPath(1, playlistFile)).Code; status != http.StatusOK {
			t.Fatalf("the first playlist got status %d, expected 200", status)
		}
		f.openErrors = []error{&delivery.Redirect{Target: f.members[1], Token: "T", Hops: 1, Moved: true}}
		if status := f.sendGet(f.buildPath(1, playlistFile)).Code; status != http.StatusMovedPermanently {
			t.Fatalf("the reload got status %d, expected 301", status)
		}
		time.Sleep(targetDuration)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if !f.service.HasReturningPlayers() {
				t.Errorf("no player is returning after its target duration of %v, expected one", targetDuration)
			}
		})
	})
}

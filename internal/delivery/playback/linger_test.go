package playback

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/knownissue"
)

// ffmpeg and VLC send every playlist request to their first server, and stop if that has exited.
func TestDrainOutlastsPlayersThatReturnToTheirFirstServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		reloadPlaylist := func() {
			f.openErrors = []error{&delivery.Redirect{Target: f.members[1], Token: "T", Hops: 1, Moved: true}}
			if status := f.sendGet(f.buildPath(7, playlistFile)).Code; status != http.StatusMovedPermanently {
				t.Fatalf("the reload got status %d, expected 301", status)
			}
		}
		reloadPlaylist()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		exited := make(chan error, 1)
		go func() { exited <- f.service.WaitForMovedPlayers(ctx) }()
		for range 30 {
			time.Sleep(2 * time.Second)
			reloadPlaylist()
		}
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if len(exited) > 0 {
				t.Error("the drain has ended while a player asks every 2s, expected it to wait")
			}
		})
	})
}

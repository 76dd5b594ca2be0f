package playback

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/token"
)

func TestReloadOfAnEndedPlaylistDoesNotBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, hasBlocked := newFixture(t), false
		f.service.blockReload = func(_ context.Context, writer http.ResponseWriter, _ token.Claims, _ uint64, respond delivery.ReloadHandler) {
			hasBlocked = true
			respond(writer, false)
		}
		f.saveSegments(3, nil)
		f.changeState(func() { f.hasEnded = true })
		for _, isClosed := range []bool{false, false, true} { // The broadcaster may return while the playlist is open.
			hasBlocked = false
			playlist := f.sendGet(f.buildPath(1, playlistFile) + "?_HLS_msn=4").Body.String()
			if strings.Contains(playlist, "#EXT-X-ENDLIST") != isClosed || hasBlocked == isClosed {
				t.Errorf("the reload has blocked = %v with playlist %q, expected %v", hasBlocked, playlist, !isClosed)
			}
			time.Sleep(segment.EndListDelay * 2 / 3)
		}
	})
}

func TestBlockedReloadEndsThePlaylistOnlyWithAProofFromAfterTheDelay(t *testing.T) {
	for proofAge, expected := range map[time.Duration]bool{500 * time.Millisecond: true, 1500 * time.Millisecond: false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.saveSegments(3, nil)
			f.changeState(func() { f.hasEnded = true })
			requestedAt := time.Now().Add(segment.EndListDelay - time.Second)
			f.expectListed(t, f.buildPath(1, playlistFile), 1, 3)
			f.changeState(func() { f.proofAge = proofAge })
			f.service.blockReload = func(_ context.Context, writer http.ResponseWriter, _ token.Claims, _ uint64, respond delivery.ReloadHandler) {
				time.Sleep(2 * time.Second)
				respond(writer, false)
			}
			f.service.openSession = func(request *http.Request, viewer delivery.SessionRequest) (Session, error) {
				if !viewer.BlockedAt.Equal(requestedAt) {
					t.Errorf("BlockedAt = %v, expected %v", viewer.BlockedAt, requestedAt)
				}
				return f.openSession(request, viewer)
			}
			time.Sleep(time.Until(requestedAt))
			if listed := f.expectListed(t, f.buildPath(1, playlistFile)+"?_HLS_msn=4", 1, 3); listed.Endlist != expected {
				t.Errorf("EXT-X-ENDLIST = %v with proofAge %v, expected %v", listed.Endlist, proofAge, expected)
			}
		})
	}
}

// A holder that has restarted takes each stored segment for one of the window's age.
func TestPlaylistStaysOpenForItsBroadcasterAfterTheRestartOfAHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(3, nil)
		f.changeState(func() { f.hasEnded, f.ageError = true, segment.WindowDuration })
		time.Sleep(time.Second)
		for reloadIndex, expected := range []bool{false, false, true} {
			if listed := f.expectListed(t, f.buildPath(1, playlistFile), 1, 3); listed.Endlist != expected {
				t.Errorf("playlist %d has EXT-X-ENDLIST = %v, expected %v", reloadIndex, listed.Endlist, expected)
			}
			time.Sleep(segment.EndListDelay * 2 / 3)
		}
	})
}

// restartAfterEndList returns a server that has sent EXT-X-ENDLIST at path, and a new process after the restart of both holders.
func restartAfterEndList(t *testing.T) (f, restarted *fixture, path string) {
	f = newFixture(t)
	f.saveSegments(3, nil)
	f.endBroadcast()
	path = f.buildPath(1, playlistFile)
	time.Sleep(segment.EndListDelay + time.Second)
	if !f.expectListed(t, path, 1, 3).Endlist {
		t.Fatal("the playlist lacks EXT-X-ENDLIST before the restart")
	}
	restarted = newFixture(t) // Its listing counts each expiry from the restart.
	restarted.saveSegments(3, nil)
	restarted.changeState(func() { restarted.hasEnded, restarted.ageError = true, segment.WindowDuration })
	return f, restarted, path
}

func TestPlaylistKeepsItsEndAfterTheRestartOfBothHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, restarted, path := restartAfterEndList(t)
		restarted.service.catalog = newCatalog(restarted, f.service.ListEndedPlaylists(), f.service.options.Logger)
		if !restarted.expectListed(t, path, 1, 3).Endlist {
			t.Error("the playlist has lost EXT-X-ENDLIST at the restart")
		}
		restarted.saveSegments(1, nil)
		if restarted.expectListed(t, path, 1, 4).Endlist {
			t.Errorf("the playlist has EXT-X-ENDLIST at the end of the next broadcast, expected it after %v", segment.EndListDelay)
		}
		restarted.service.catalog.removeIdleState(time.Now().Add(endedPlaylistRetention + time.Second))
		if ended := restarted.service.ListEndedPlaylists(); len(ended) != 0 {
			t.Errorf("ListEndedPlaylists = %v after %v, expected none", ended, endedPlaylistRetention)
		}
	})
}

// endBroadcast ends the broadcast at holders that keep the time of the end.
func (f *fixture) endBroadcast() {
	f.changeState(func() {
		last := f.saved[len(f.saved)-1]
		f.hasEnded, f.listedEnd = true, segment.BroadcastEnd{LastNumber: last.Number, ReturnDeadline: segment.ComputeReturnDeadline(last.SavedAt, time.Now())}
	})
}

func TestPlaylistKeepsItsEndAtAServerWithoutItsRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, restarted, path := restartAfterEndList(t)
		restarted.changeState(func() { restarted.listedEnd = f.listedEnd })
		if !restarted.expectListed(t, path, 1, 3).Endlist {
			t.Error("the playlist has lost EXT-X-ENDLIST at a server without EndedPlaylists")
		}
	})
}

func TestPlaylistKeepsItsEndAtAServerThatLastSawTheBroadcastLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(3, nil)
		f.joinOtherPlayer(t)
		f.endBroadcast()
		time.Sleep(segment.EndListDelay + time.Second)
		path := f.buildPath(1, playlistFile)
		f.changeState(func() { f.listErr = errors.New("no holder") })
		time.AfterFunc(2*time.Second, func() { f.changeState(func() { f.listErr = nil }) })
		if !f.expectListed(t, path, 1, 3).Endlist {
			t.Error("the first playlist of a moved session lacks EXT-X-ENDLIST")
		}
		f.saveSegments(1, nil)
		time.Sleep(segment.EndListDelay + time.Second)
		if f.expectListed(t, path, 1, 4).Endlist {
			t.Errorf("the playlist has EXT-X-ENDLIST at the end of the next broadcast, expected it after %v", segment.RestartDelay)
		}
	})
}

// The holders restart between the last save and the end, so only the session's first server knows the segment's age.
func TestPlaylistKeepsItsEndIfBothHoldersRestartBeforeTheyStoreIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, restarted, path := restartAfterEndList(t)
		restarted.endBroadcast()
		listed := restarted.expectListed(t, path, 1, 3)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if !listed.Endlist {
				t.Error("the playlist has lost EXT-X-ENDLIST at a server without EndedPlaylists")
			}
		})
	})
}

func TestServerThatHasNotSeenASilentBroadcastEndLeavesTimeForItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(3, nil)
		time.Sleep(segment.EndListDelay + time.Second)
		f.endBroadcast()
		for _, expected := range []bool{false, false, true} {
			if actual := f.expectListed(t, f.buildPath(1, playlistFile), 1, 3).Endlist; actual != expected {
				t.Errorf("EXT-X-ENDLIST = %v at %v before the return deadline, expected %v", actual, time.Until(f.listedEnd.ReturnDeadline), expected)
			}
			time.Sleep(segment.RestartDelay * 2 / 3)
		}
	})
}

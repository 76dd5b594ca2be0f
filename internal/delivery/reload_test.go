package delivery

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/timeouts"
)

func (f *fixture) joinPlayer(t *testing.T, stream string) (session *Session, newestNumber uint64) {
	t.Helper()
	session, err := f.servers["a"].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), SessionRequest{Stream: stream, Policy: playerPolicy})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(session.Close)
	snapshot, err := session.WaitUntilCurrent(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return session, snapshot.GetNewest().Number
}

func measureReload(t *testing.T, session *Session, number uint64) (elapsed time.Duration) {
	startedAt := time.Now()
	session.service.BlockReload(t.Context(), httptest.NewRecorder(), token.Claims{ViewerID: session.slot.viewerID, Stream: session.Stream}, PlaylistPosition{MediaSequence: number}, startedAt.Add(time.Minute),
		func(http.ResponseWriter, bool) { elapsed = time.Since(startedAt) })
	return elapsed
}

func TestBlockedReloadEndsWithTheHoldTimeOrTheProof(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		session, number := f.joinPlayer(t, testStream)
		for awaited, expected := range map[uint64]time.Duration{number: 0, number + 1: timeouts.HoldTime, number + 2: timeouts.HoldTime, number + 3: 0} {
			if actual := measureReload(t, session, awaited); actual != expected {
				t.Errorf("the wait for segment %d after %d took %v, expected %v", awaited, number, actual, expected)
			}
		}
		f.servers["a"].isPartitioned.Store(true)
		time.Sleep(timeouts.MinEvacuationAge - time.Second)
		if actual := measureReload(t, session, number+1); actual > time.Second {
			t.Errorf("the wait without proofs took %v, expected at most 1s", actual)
		}
	})
}

func TestLeaveOutdatesABlockedReload(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		session, number := f.joinPlayer(t, testStream)
		claims := token.Claims{ViewerID: session.slot.viewerID, Stream: testStream, Server: "a"}
		time.AfterFunc(timeouts.HoldTime*3/2, func() { session.service.ReleaseSlot(claims) })
		var actual []bool
		for range 2 {
			session.service.BlockReload(t.Context(), httptest.NewRecorder(), claims, PlaylistPosition{MediaSequence: number + 1}, time.Now().Add(time.Minute), func(_ http.ResponseWriter, isOutdated bool) { actual = append(actual, isOutdated) })
		}
		if expected := []bool{false, true}; !slices.Equal(actual, expected) {
			t.Errorf("isOutdated = %v, expected %v", actual, expected)
		}
	})
}

func TestAwaitedSegmentIsPacedOnlyBeforeItsPlaylist(t *testing.T) {
	const playerCount = 20
	runScenarioWithCapacity(t, 1000*shapedBitrateBps, func(t *testing.T, f *fixture) {
		saveSegment := func() { f.saveSegmentOfSize(shapedStream, shapedBitrateBps, segmentDuration, shapedSegmentSize) }
		saveSegment()
		var players sync.WaitGroup
		waitTimes := make([]time.Duration, playerCount)
		for index := range playerCount {
			session, number := f.joinPlayer(t, shapedStream)
			players.Go(func() {
				waitTimes[index] = measureReload(t, session, number+1)
				listedAt, newest := time.Now(), session.slot.audience.replica.GetSnapshot().GetNewest()
				if err := session.WriteSegment(t.Context(), httptest.NewRecorder(), newest); err != nil || newest.Number != number+1 || time.Since(listedAt) > 0 {
					t.Errorf("segment %d waited %v with error %v, expected segment %d at once", newest.Number, time.Since(listedAt), err, number+1)
				}
			})
		}
		time.AfterFunc(time.Second, saveSegment)
		players.Wait()
		linkTime := playerCount * segmentDuration / 1000
		if spread := slices.Max(waitTimes) - slices.Min(waitTimes); spread < linkTime/2 || spread > 3*linkTime/2 {
			t.Errorf("the playlists left within %v, expected about the segments' link time, %v", spread, linkTime)
		}
	})
}

func TestBlockedReloadOfAnEndedBroadcastEndsWithTheHoldTime(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		joined, number := f.joinPlayer(t, testStream)
		viewer := SessionRequest{Stream: testStream, Token: joined.SignToken(), Policy: playerPolicy}
		f.endBroadcast()
		time.Sleep(time.Millisecond)
		startedAt := time.Now()
		viewer.BlockedAt = startedAt
		measureReload(t, joined, number+1)
		session, err := joined.service.OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), viewer)
		if err != nil {
			t.Fatal(err)
		}
		defer session.Close()
		if snapshot, err := session.WaitUntilCurrent(t.Context()); err != nil || !snapshot.Ended || snapshot.IsEndUnconfirmed(startedAt) {
			t.Fatalf("WaitUntilCurrent = %+v, %v, expected a confirmed end", snapshot, err)
		}
		if elapsed := time.Since(startedAt); elapsed != timeouts.HoldTime {
			t.Errorf("the reload took %v, expected %v", elapsed, timeouts.HoldTime)
		}
	})
}

// The watch page gives a playlist 3 s, redirects included. A wait here would leave too little for the target.
func TestPlayerIsMovedBeforeTheWaitOfAReload(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		_, signed := f.requestAsPlayer("")
		source := f.servers["a"]
		claims, _ := source.options.Signer.VerifyToken(signed, time.Now())
		isMoved := func(blockedAt time.Time) bool {
			session, err := source.OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), SessionRequest{Stream: testStream, Policy: playerPolicy, Token: signed, BlockedAt: blockedAt})
			if err == nil {
				session.Close()
			}
			redirect, _ := errors.AsType[*Redirect](err)
			return redirect != nil && redirect.Moved
		}
		reloadPlaylist := func() (isRedirected bool, elapsed time.Duration) {
			startedAt := time.Now()
			awaited := PlaylistPosition{MediaSequence: source.slots.getSlot(claims.ViewerID).audience.replica.GetSnapshot().GetNewest().Number + 1}
			source.BlockReload(t.Context(), httptest.NewRecorder(), claims, awaited, startedAt.Add(time.Minute), func(http.ResponseWriter, bool) { isRedirected = isMoved(startedAt) })
			return isRedirected, time.Since(startedAt)
		}
		f.setRouteTarget("b")
		source.options.Hub.SetDraining(testStream, true)
		if isRedirected, elapsed := reloadPlaylist(); isRedirected {
			t.Fatalf("the reload is moved after %v, expected a playlist", elapsed)
		}
		if isMoved(time.Time{}) {
			t.Fatal("the segment of that playlist is moved, which costs a second redirect for the next playlist")
		}
		if isRedirected, elapsed := reloadPlaylist(); !isRedirected || elapsed != 0 {
			t.Errorf("the next reload is moved = %t after %v, expected true at once", isRedirected, elapsed)
		}
	})
}

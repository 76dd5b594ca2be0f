package delivery

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

// measurePlayerRecovery stalls a broadcast for stallDuration, and then saves its backlog at once. playerCount HLS players
// of one server request every segment in order. The result is the time from the stall's end to the last late segment.
func measurePlayerRecovery(t *testing.T, playerCount int, stallDuration, repairDuration time.Duration) time.Duration {
	recoveryTimes := make([]time.Duration, playerCount)
	runScenario(t, func(t *testing.T, f *fixture) {
		const lastNumber = 60
		var savedCount atomic.Uint64
		savedCount.Store(1)
		server, stallEndsAt := f.servers["a"], time.Now().Add(10*time.Second+stallDuration)
		var players sync.WaitGroup
		for index := range playerCount {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
			session, err := server.OpenSession(request, SessionRequest{Stream: testStream, Policy: playerPolicy})
			if err != nil {
				t.Fatal(err)
			}
			session.CommitSlot()
			players.Go(func() {
				defer session.Close()
				for number := uint64(1); number <= lastNumber; number++ {
					for savedCount.Load() < number {
						time.Sleep(100 * time.Millisecond)
					}
					session.grantedBytes = 0 // Each real request has a new Session.
					requested, err := f.ReadSegment(t.Context(), testStream, number)
					if err = cmp.Or(err, session.WriteSegment(t.Context(), httptest.NewRecorder(), requested)); err != nil {
						t.Errorf("segment %d: %v", number, err)
						return
					}
					if time.Since(requested.SavedAt) > timeouts.FreshnessBound {
						recoveryTimes[index] = time.Since(stallEndsAt)
					}
				}
			})
		}
		players.Go(func() {
			time.Sleep(time.Until(stallEndsAt))
			sendRepair(t, server, repairDuration)
		})
		for dueAt := time.Now(); savedCount.Load() < lastNumber; savedCount.Add(1) {
			if dueAt = dueAt.Add(segmentDuration); dueAt.After(stallEndsAt.Add(-stallDuration)) {
				time.Sleep(time.Until(stallEndsAt))
			}
			time.Sleep(time.Until(dueAt))
			f.saveSegment(testStream, testBitrateBps)
		}
		players.Wait()
	})
	return slices.Max(recoveryTimes)
}

func TestPlayersOfAFullServerCatchUpInTimeAfterAStall(t *testing.T) {
	for name, test := range map[string]struct {
		playerCount                   int
		stallDuration, repairDuration time.Duration
		isKnownIssue                  bool
	}{
		"spare capacity":          {70, 6 * time.Second, 48 * time.Second, false},
		"short stall":             {88, 6 * time.Second, 0, false},
		"short stall with repair": {88, 6 * time.Second, 48 * time.Second, false},
		"long stall":              {88, 8 * time.Second, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			recoveryTime := measurePlayerRecovery(t, test.playerCount, test.stallDuration, test.repairDuration)
			assertPromise := func(t testing.TB) {
				if recoveryTime != 0 {
					t.Errorf("a segment was over %v old %v after the stall, expected none", timeouts.FreshnessBound, recoveryTime)
				}
			}
			if test.isKnownIssue {
				knownissue.ExpectFailure(t, assertPromise)
			} else {
				assertPromise(t)
			}
		})
	}
}

// backlogPlayer is an HLS player that has a Session for each request, and follows redirects.
type backlogPlayer struct {
	server cluster.NodeID
	token  string
}

// fetchSegment returns the segment's age at its last byte.
func (p *backlogPlayer) fetchSegment(f *fixture, number uint64) (age time.Duration, err error) {
	age, err = p.sendRequest(f, number)
	if redirect, isRedirect := errors.AsType[*Redirect](err); isRedirect {
		p.server, p.token = redirect.Target.ID, redirect.Token
		return p.fetchSegment(f, number)
	}
	return age, err
}

func (p *backlogPlayer) sendRequest(f *fixture, number uint64) (age time.Duration, err error) {
	ctx := f.t.Context()
	viewer := SessionRequest{Stream: testStream, Token: p.token, Policy: playerPolicy}
	session, err := f.servers[p.server].OpenSession(httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil), viewer)
	if err != nil {
		return 0, err
	}
	defer session.Close()
	if session.CommitSlot(); p.token == "" {
		p.token = session.SignToken()
	}
	requested, err := f.ReadSegment(ctx, testStream, number)
	if err != nil || number == 1 {
		return 0, err
	}
	err = session.WriteSegment(ctx, httptest.NewRecorder(), requested)
	return time.Since(requested.SavedAt), err
}

func TestFullServerMovesThePlayersThatABacklogWouldMakeLate(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The race detector crashes if two threads run the timers of one bubble.
	for name, test := range map[string]struct {
		playerCount, backlogCount, repairPercent, maxMovedCount int
	}{
		"no backlog":                {88, 1, 0, 0},
		"spare capacity":            {50, 4, 0, 0},
		"stall of 6 s, with repair": {88, 3, 7, 22},
		"stall of 8 s":              {88, 4, 0, 35},
		"stall of 8 s, 70 players":  {70, 4, 0, 17},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				const stallNumber, lastNumber = 6, 20
				var savedCount, movedCount, lateCount atomic.Int64
				savedCount.Store(1)
				var players sync.WaitGroup
				for range test.playerCount {
					player := &backlogPlayer{server: "a"}
					if _, err := player.fetchSegment(f, 1); err != nil {
						t.Fatal(err)
					}
					players.Go(func() {
						for number := int64(2); number <= lastNumber; number++ {
							for waitCount := 1; savedCount.Load() < number; waitCount++ {
								if time.Sleep(100 * time.Millisecond); waitCount%20 == 0 {
									_, _ = player.fetchSegment(f, 1) // It stands for a reload of the playlist.
								}
							}
							if age, err := player.fetchSegment(f, uint64(number)); err != nil || age > timeouts.FreshnessBound {
								lateCount.Add(1)
							}
						}
						if player.server != "a" {
							movedCount.Add(1)
						}
					})
				}
				f.setRouteTarget("b")
				for number := 2; number <= lastNumber; number++ {
					if number == stallNumber {
						time.Sleep(time.Duration(test.backlogCount) * segmentDuration)
						f.servers["a"].repairBps.Store(int64(test.repairPercent) * testBitrateBps)
						players.Go(func() { sendRepair(t, f.servers["a"], time.Duration(test.repairPercent)*4*time.Second) })
					} else if number < stallNumber || number >= stallNumber+test.backlogCount {
						time.Sleep(segmentDuration)
					}
					f.saveSegment(testStream, testBitrateBps)
					savedCount.Add(1)
				}
				players.Wait()
				if lateCount.Load() > 0 || int(movedCount.Load()) > test.maxMovedCount {
					t.Errorf("%d segments were late or refused and %d players moved, expected none and at most %d",
						lateCount.Load(), movedCount.Load(), test.maxMovedCount)
				}
			})
		})
	}
}

// sendRepair takes every grant of egress.ClassRepair for duration.
func sendRepair(t *testing.T, server *testServer, duration time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	for ctx.Err() == nil {
		_ = server.options.Scheduler.AcquireGrant(ctx, egress.ClassRepair, segmentSize, time.Now().Add(time.Minute)) // It fails when ctx ends.
	}
}
